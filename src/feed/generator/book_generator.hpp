#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "furlong/detail/book_rows.hpp"

namespace furlong {

inline constexpr Price kGeneratedTick = kPriceScale / 100;
inline constexpr std::uint32_t kGeneratedLotSize = 100;

// The books of the synthetic market. Each side is full, none is crossed, and most changes are near the best price. An
// event that changes a best level ends with the quote.
class BookGenerator {
 public:
  // With a `depth` of 0 it takes no memory, and cannot be used.
  BookGenerator(std::uint32_t instrument_count, std::uint32_t depth);

  // Both start an event, whose updates replace those of the last one.
  void open_book(std::uint32_t instrument_id, std::int64_t time_ns, const Quote& quote,
                 std::uint64_t random_bits) noexcept;
  void change_book(std::uint32_t instrument_id, std::int64_t time_ns, bool has_trade,
                   std::uint64_t random_bits) noexcept;

  [[nodiscard]] std::size_t get_pending_count() const noexcept { return updates_.size() - taken_count_; }
  // Removes up to max_count updates of the event.
  [[nodiscard]] std::span<const Update> take_updates(std::size_t max_count) noexcept;

 private:
  void begin_event(std::uint32_t instrument_id, std::int64_t time_ns) noexcept;
  void append_update(Update update) noexcept;
  void set_level(bool is_ask, const BookLevel& level) noexcept;
  // The next level enters the depth. It uses bits 0 to 10 of random_bits.
  void remove_level(bool is_ask, std::size_t index, std::uint64_t random_bits) noexcept;
  [[nodiscard]] const BookLevel& get_level(bool is_ask, std::size_t index) const noexcept {
    return row_[1 + (is_ask ? depth_ : 0) + index];
  }
  [[nodiscard]] Quote get_quote() const noexcept;

  std::uint32_t depth_;
  detail::BookTable books_;
  // Of the current event.
  std::uint32_t instrument_id_ = 0;
  std::int64_t time_ns_ = 0;
  std::span<BookLevel> row_;
  std::vector<Update> updates_;
  std::size_t taken_count_ = 0;
};

}  // namespace furlong
