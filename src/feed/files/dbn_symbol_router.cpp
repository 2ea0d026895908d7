#include "feed/files/dbn_symbol_router.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace furlong {
namespace {

struct ConsolidatedPublisher {
  std::uint16_t id;
  std::string_view dataset;
};
constexpr auto kConsolidatedPublishers = std::to_array<ConsolidatedPublisher>({{30, "OPRA.PILLAR"},
                                                                               {59, "DBEQ.BASIC"},
                                                                               {60, "EQUS.PLUS"},
                                                                               {90, "EQUS.SUMMARY"},
                                                                               {93, "XNAS.BASIC"},
                                                                               {94, "EQUS.ALL"},
                                                                               {95, "EQUS.MINI"},
                                                                               {96, "XNYS.TRADES"},
                                                                               {134, "EQUS.SIP"},
                                                                               {135, "EQUS.SIP"}});

}  // namespace

bool DbnContract::route_record(std::uint16_t publisher_id, bool is_consolidated, Content content,
                               std::uint64_t gap_count) {
  Publisher& publisher = publishers_[publisher_id];
  if (content == Content::kBook && book_owner_id_ != publisher_id && !publisher.is_separate)
    assign_book(publisher_id, is_consolidated, gap_count);
  if (content == Content::kBook || content == Content::kOther) return !publisher.is_separate;
  std::optional<std::uint16_t>& owner_id = content == Content::kStatus ? status_owner_id_ : imbalance_owner_id_;
  if (book_owner_id_ == publisher_id || (!owner_id && (!book_owner_id_ || is_book_consolidated_)))
    owner_id = publisher_id;
  const bool is_plain = !publisher.is_separate && (owner_id == publisher_id || is_consolidated);
  const std::uint8_t field = content == Content::kStatus ? kStatusValid : kUserValuesValid;
  if (is_plain) {
    invalidate_suffixed_fields(publisher_id, field);
  } else {
    publisher.suffixed_fields |= field;
  }
  return is_plain;
}

void DbnContract::assign_book(std::uint16_t publisher_id, bool is_consolidated, std::uint64_t gap_count) {
  if (book_owner_id_ && (is_book_consolidated_ || !is_consolidated)) return separate_publisher(publisher_id, gap_count);
  if (book_owner_id_) separate_publisher(*book_owner_id_, gap_count);
  book_owner_id_ = publisher_id;
  is_book_consolidated_ = is_consolidated;
  invalidate_suffixed_fields(publisher_id, kStatusValid | kUserValuesValid);
  const Publisher& publisher = publishers_[publisher_id];
  if (publisher.status && std::exchange(status_owner_id_, publisher_id) != publisher_id)
    restate_status(publisher, std::nullopt, gap_count);
  // Only the former book of another venue kept such a status from the symbol.
  for (const auto& [other_id, other] : publishers_) {
    if (!is_consolidated || status_owner_id_ || !other.status || other.is_separate) continue;
    status_owner_id_ = other_id;
    invalidate_suffixed_fields(other_id, kStatusValid);
    restate_status(other, std::nullopt, gap_count);
  }
}

// For fields whose later values go to the plain symbol.
void DbnContract::invalidate_suffixed_fields(std::uint16_t publisher_id, std::uint8_t fields) {
  std::uint8_t& suffixed_fields = publishers_[publisher_id].suffixed_fields;
  if ((suffixed_fields & fields) != 0) corrections_.push_back({publisher_id, make_invalidation(0, 0, fields)});
  suffixed_fields &= static_cast<std::uint8_t>(~fields);
}

void DbnContract::separate_publisher(std::uint16_t publisher_id, std::uint64_t gap_count) {
  Publisher& publisher = publishers_[publisher_id];
  publisher.is_separate = true;
  if (publisher.value_fields != 0 && (book_owner_id_ == publisher_id || imbalance_owner_id_ == publisher_id))
    corrections_.push_back({std::nullopt, make_invalidation(0, 0, publisher.value_fields)});
  if (imbalance_owner_id_ == publisher_id) imbalance_owner_id_.reset();
  restate_status(publisher, publisher_id, gap_count);
  if (publisher.last_trade.price == kNoPrice) return;
  if (gap_count != 0)
    return corrections_.push_back({std::nullopt, make_invalidation(0, 0, kTradeValid)});  // No volume is valid.
  Publisher rest;
  for (const auto& [other_id, other] : publishers_) {
    if (other.is_separate || other.last_trade.price == kNoPrice) continue;
    rest.volume += other.volume;
    if (other.trade_time_ns < rest.trade_time_ns) continue;
    rest.last_trade = other.last_trade;
    rest.trade_time_ns = other.trade_time_ns;
  }
  const auto make_summary = [](const Publisher& source) {
    return make_trade_summary(0, source.trade_time_ns, {source.last_trade, source.volume});
  };
  corrections_.push_back({std::nullopt, make_summary(rest)});
  corrections_.push_back({publisher_id, make_summary(publisher)});
}

void DbnContract::restate_status(const Publisher& publisher, std::optional<std::uint16_t> target_id,
                                 std::uint64_t gap_count) {
  if (!publisher.status) return;
  corrections_.push_back({target_id, publisher.status_gap_count == gap_count ? make_status(0, 0, *publisher.status)
                                                                             : make_invalidation(0, 0, kStatusValid)});
}

void DbnContract::record_update(std::uint16_t publisher_id, const Update& update, std::uint64_t gap_count) {
  Publisher& publisher = publishers_[publisher_id];
  if (update.kind == UpdateKind::kStatus) {
    publisher.status = update.status;
    publisher.status_gap_count = gap_count;
  } else if (is_user_kind(update.kind)) {
    publisher.value_fields |= kUserValuesValid;
  } else if (update.kind == UpdateKind::kBookReset) {
    publisher.value_fields |= kBookValid;
  } else {
    publisher.volume += update.trade.size;
    publisher.last_trade = update.trade;
    publisher.trade_time_ns = update.source_time_ns;
  }
}

bool DbnContract::has_foreign_book(std::uint16_t publisher_id) {
  return book_owner_id_.value_or(publisher_id) != publisher_id && !publishers_[publisher_id].is_separate;
}

bool DbnContract::shares_status(std::uint16_t publisher_id) {
  return status_owner_id_ == publisher_id && publishers_[publisher_id].is_separate;
}

Symbol DbnContract::make_symbol(std::optional<std::uint16_t> publisher_id) const {
  const std::string suffix = publisher_id ? fmt::format("@{}", *publisher_id) : "";
  return Symbol::parse(name + suffix).value_or(Symbol::parse(short_name + suffix).value_or(Symbol{}));
}

DbnContract& DbnSymbolRouter::get_contract(const std::string& name, std::uint32_t instrument_id) {
  DbnContract& contract = contracts_[name];
  if (contract.short_name.empty()) {
    contract.index = static_cast<std::uint32_t>(contracts_.size());
    contract.name = name;
    const std::uint32_t count = ++contract_counts_[instrument_id];
    contract.short_name = count == 1 ? std::to_string(instrument_id) : fmt::format("{}#{}", instrument_id, count);
  }
  return contract;
}

bool is_consolidated_publisher(std::uint16_t publisher_id) noexcept {
  return std::ranges::count(kConsolidatedPublishers, publisher_id, &ConsolidatedPublisher::id) != 0;
}

std::uint16_t find_consolidated_publisher(std::string_view dataset, std::uint16_t publisher_id) noexcept {
  const auto* const publisher = std::ranges::find(kConsolidatedPublishers, dataset, &ConsolidatedPublisher::dataset);
  if (publisher != kConsolidatedPublishers.end()) return publisher->id;
  return is_consolidated_publisher(publisher_id) ? publisher_id : 0;
}

}  // namespace furlong
