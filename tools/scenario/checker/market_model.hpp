#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "furlong/book.hpp"
#include "furlong/instrument_state.hpp"
#include "scenario/records/feed_schedule.hpp"

namespace furlong::scenario {

// The true state of every instrument after a prefix of the trace, none of it lost. It is written from the documented
// meaning of each update, and uses only the data types of the product.
class MarketModel {
 public:
  struct alignas(64) Instrument {
    DeliveryTotals totals;                // Over the updates that a subscriber of it receives.
    std::uint64_t change_feed_count = 0;  // The last update that changed its state.
    InstrumentState state;
    // By the index of a validity bit: the last update that gave that field an absolute value.
    std::array<std::uint64_t, 6> restatement_feed_counts{};

    // The fields that have a value and were restated after feed_count, which are valid whatever was lost before.
    [[nodiscard]] std::uint8_t get_fields_restated_after(std::uint64_t feed_count) const noexcept;
  };

  MarketModel(const FeedSchedule& schedule, std::int64_t start_time_ns)
      : cursor_(schedule, start_time_ns, 0), instruments_(schedule.get_instruments().size()) {}

  // feed_count must not decrease.
  void advance_to(std::uint64_t feed_count);

  // Indexed by instrument_id.
  [[nodiscard]] std::span<const Instrument> get_instruments() const noexcept { return instruments_; }
  // hash_book, or 0 unless `fields` has kBookValid and the instrument has a book.
  [[nodiscard]] std::uint64_t hash_book(std::uint32_t handle_index, std::uint32_t instrument_id,
                                        std::uint8_t fields) const noexcept;
  // Whether the instrument has a book that includes no part of an unfinished feed event.
  [[nodiscard]] bool has_whole_book(std::uint32_t instrument_id) const noexcept;
  [[nodiscard]] const DeliveryTotals& get_totals() const noexcept { return totals_; }
  [[nodiscard]] std::uint32_t get_defined_count() const noexcept { return defined_count_; }

 private:
  // Returns whether the state changed.
  bool apply(const Update& update, InstrumentState& state);
  void apply_level(const Update& update);

  FeedSchedule::Cursor cursor_;
  std::vector<Instrument> instruments_;
  std::vector<Book> books_;                 // Indexed by instrument_id. Empty before the first one.
  std::uint64_t event_end_feed_count_ = 0;  // The last update that ended a feed event.
  DeliveryTotals totals_;
  std::uint32_t defined_count_ = 0;
};

}  // namespace furlong::scenario
