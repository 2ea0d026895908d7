#include "feed/files/dbn_symbol_router.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace furlong {

bool DbnContract::route_record(std::uint16_t publisher_id, bool is_consolidated, Content content) {
  has_status_ |= content == Content::kStatus;
  if (is_consolidated && content == Content::kBook && !has_consolidated_book_) {
    if (owner_id_ && has_owner_book_) separate_ids_.push_back(*owner_id_);
    if (has_owner_book_) owner_id_.reset();
    has_consolidated_book_ = true;
  }
  if (is_consolidated) return true;
  if (is_separate(publisher_id)) return false;
  if (content == Content::kOther) return true;
  const bool is_book = content == Content::kBook;
  if (owner_id_.value_or(publisher_id) != publisher_id || (is_book && has_consolidated_book_)) {
    if (is_book) separate_ids_.push_back(publisher_id);
    return false;
  }
  owner_id_ = publisher_id;
  has_owner_book_ |= is_book;
  return true;
}

bool DbnContract::has_foreign_book(std::uint16_t publisher_id, bool is_consolidated) const noexcept {
  if (is_consolidated) return has_owner_book_ && !has_consolidated_book_;
  return !is_separate(publisher_id) && (has_consolidated_book_ || (has_owner_book_ && owner_id_ != publisher_id));
}

bool DbnContract::is_separate(std::uint16_t publisher_id) const noexcept {
  return std::ranges::find(separate_ids_, publisher_id) != separate_ids_.end();
}

DbnContract& DbnSymbolRouter::get_contract(const std::string& name, std::uint32_t instrument_id) {
  DbnContract& contract = contracts_[name];
  if (contract.short_name.empty()) {
    const std::uint32_t count = ++contract_counts_[instrument_id];
    contract.short_name = count == 1 ? std::to_string(instrument_id) : fmt::format("{}#{}", instrument_id, count);
  }
  return contract;
}

bool is_consolidated_publisher(std::uint16_t publisher_id) noexcept {
  constexpr std::array<std::uint16_t, 10> kIds{30, 59, 60, 90, 93, 94, 95, 96, 134, 135};
  return std::ranges::binary_search(kIds, publisher_id);
}

}  // namespace furlong
