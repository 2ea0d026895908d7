#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

namespace furlong {

// Decides which of a contract's publishers (venues) share its symbol. Books are never merged, and trades are not split
// unless their books are.
class DbnContract {
 public:
  enum class Content : std::uint8_t { kBook, kStatus, kImbalance, kOther };

  // True if the record belongs to the plain symbol, and false if to SYMBOL@PUBLISHER_ID.
  [[nodiscard]] bool route_record(std::uint16_t publisher_id, bool is_consolidated, Content content);
  // True if an empty book of this publisher would replace another publisher's.
  [[nodiscard]] bool has_foreign_book(std::uint16_t publisher_id, bool is_consolidated) const noexcept;
  [[nodiscard]] bool has_status() const noexcept { return has_status_; }

  // What replaces a name that is too long for a symbol.
  std::string short_name;

 private:
  [[nodiscard]] bool is_separate(std::uint16_t publisher_id) const noexcept;

  std::optional<std::uint16_t> owner_id_;  // The venue whose book or status the plain symbol has.
  bool has_status_ = false;
  bool has_owner_book_ = false;
  bool has_consolidated_book_ = false;
  std::vector<std::uint16_t> separate_ids_;  // Venues with a book under a suffix.
};

// The contracts of all DBN files of one trace, so that daily files agree.
class DbnSymbolRouter {
 public:
  // The result lives as long as the router.
  [[nodiscard]] DbnContract& get_contract(const std::string& name, std::uint32_t instrument_id);

 private:
  std::unordered_map<std::string, DbnContract> contracts_;
  std::unordered_map<std::uint32_t, std::uint32_t> contract_counts_;  // By the id that a contract had first.
};

// True for the publishers that stand for all venues of a dataset, such as OPRA.PILLAR.OPRA.
[[nodiscard]] bool is_consolidated_publisher(std::uint16_t publisher_id) noexcept;

}  // namespace furlong
