#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "furlong/instrument_state.hpp"

namespace furlong {

// Decides which of a contract's publishers (venues) share its symbol. Books are never merged, and trades are not split
// unless their books are.
class DbnContract {
 public:
  enum class Content : std::uint8_t { kBook, kStatus, kImbalance, kOther };

  // An update without an id, for SYMBOL@PUBLISHER_ID or else for the plain symbol.
  struct Correction {
    std::optional<std::uint16_t> publisher_id;
    Update update;
  };

  // gap_count is the number of feed gaps so far.

  // True if the record belongs to the plain symbol, and false if to SYMBOL@PUBLISHER_ID.
  [[nodiscard]] bool route_record(std::uint16_t publisher_id, bool is_consolidated, Content content,
                                  std::uint64_t gap_count);
  // A publisher's first book can show that its earlier trades and status went to the wrong symbol. These move them.
  [[nodiscard]] std::vector<Correction> take_corrections() noexcept { return std::exchange(corrections_, {}); }
  // For each trade, status, user value and book reset.
  void record_update(std::uint16_t publisher_id, const Update& update, std::uint64_t gap_count);
  // True if an empty book of this publisher would replace another publisher's.
  [[nodiscard]] bool has_foreign_book(std::uint16_t publisher_id);
  // True if this publisher's statuses belong to the plain symbol as well as to its own.
  [[nodiscard]] bool shares_status(std::uint16_t publisher_id);
  [[nodiscard]] Symbol make_symbol(std::optional<std::uint16_t> publisher_id) const;

  std::uint32_t index = 0;  // Unique in the router.
  std::string name;
  // What replaces a name that is too long for a symbol.
  std::string short_name;

 private:
  struct Publisher {
    bool is_separate = false;          // Its book is under a suffix.
    std::uint8_t value_fields = 0;     // kUserValuesValid and kBookValid, if it has had those.
    std::uint8_t suffixed_fields = 0;  // Those that a status or an imbalance has set under the suffix.
    std::uint64_t volume = 0;
    Trade last_trade{kNoPrice, 0};
    std::int64_t trade_time_ns = 0;
    std::optional<TradingStatus> status;
    std::uint64_t status_gap_count = 0;
  };

  void assign_book(std::uint16_t publisher_id, bool is_consolidated, std::uint64_t gap_count);
  void separate_publisher(std::uint16_t publisher_id, std::uint64_t gap_count);
  void invalidate_suffixed_fields(std::uint16_t publisher_id, std::uint8_t fields);
  void restate_status(const Publisher& publisher, std::optional<std::uint16_t> target_id, std::uint64_t gap_count);

  std::map<std::uint16_t, Publisher> publishers_;
  std::vector<Correction> corrections_;
  // Whose records the plain symbol has.
  std::optional<std::uint16_t> book_owner_id_;
  std::optional<std::uint16_t> status_owner_id_;
  std::optional<std::uint16_t> imbalance_owner_id_;
  bool is_book_consolidated_ = false;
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
// The publisher of a consolidated record's book, given the publisher_id in its header. 0 if neither argument is known.
[[nodiscard]] std::uint16_t find_consolidated_publisher(std::string_view dataset, std::uint16_t publisher_id) noexcept;

}  // namespace furlong
