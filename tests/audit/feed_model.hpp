// The audit's market: the update at any feed sequence, and any instrument's true state there, as pure functions.

#pragma once

#include <furlong/book.hpp>
#include <furlong/instrument_state.hpp>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace audit {

struct Workload {
  std::uint64_t seed = 1;
  std::uint32_t instrument_count = 40'000;
  double rate = 2e6;             // Updates/s in the first 900 ms of each second.
  double burst_rate = 10e6;      // Updates/s in the last 100 ms.
  std::uint32_t book_depth = 0;  // 0, or at least 2.
  char symbol_root = 'A';        // The first byte of every symbol. Each partition is a market with another one.
};

[[nodiscard]] inline std::uint64_t mix_hash(std::uint64_t hash, std::uint64_t word) noexcept {
  hash = (hash ^ word) * 0x9E3779B97F4A7C15ULL;
  return hash ^ (hash >> 29);
}

[[nodiscard]] std::string make_symbol(char symbol_root, std::uint32_t symbol_index);

// Each reader subscribes to the symbol indexes that are multiples of its stride.
[[nodiscard]] inline std::uint32_t count_subscribed(const Workload& workload, std::uint32_t stride) noexcept {
  return (workload.instrument_count + stride - 1) / stride;
}

// A session opens with a definition, a status, a quote and a trade for each symbol. A seeded cycle of (symbol, kind)
// then repeats, with new prices each time and one refresh of every symbol. Each session has other instrument ids.
//
// With a book_depth, the opening and the refresh also state a book, as one event. A book's levels are numbered, and
// have pseudo-random prices. Each of its other events replaces the oldest level of both sides, and resizes one bid.
class FeedModel {
 public:
  explicit FeedModel(const Workload& workload);

  [[nodiscard]] std::uint32_t get_symbol_index(std::uint64_t sequence) const noexcept {
    return find_slot(sequence).symbol_index;
  }
  [[nodiscard]] furlong::Update make_update(std::uint64_t session_id, std::uint64_t sequence) const noexcept;
  // The state after every update below next_sequence. valid_fields has the fields that the feed has stated.
  [[nodiscard]] furlong::InstrumentState get_state(std::uint64_t session_id, std::uint32_t symbol_index,
                                                   std::uint64_t next_sequence) const noexcept;
  // Likewise. Inside one of the symbol's events, it has that event's updates so far.
  [[nodiscard]] furlong::Book get_book(std::uint64_t session_id, std::uint32_t symbol_index,
                                       std::uint64_t next_sequence) const noexcept;
  // Whether the updates below next_sequence include a part, but not all, of an event of the symbol.
  [[nodiscard]] bool is_inside_event(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept {
    const Slot slot = find_slot(next_sequence);
    return slot.event_offset != 0 && slot.symbol_index == symbol_index;
  }
  // From the start of the session.
  [[nodiscard]] std::int64_t get_scheduled_time_ns(std::uint64_t sequence) const noexcept;

 private:
  struct Slot {
    std::uint32_t symbol_index;
    furlong::UpdateKind kind;  // kBookReset throughout a statement of a book, and kBidLevel throughout a change.
    bool is_refresh : 1;
    std::uint8_t event_offset : 7;
    std::uint16_t trade_size;
  };
  struct History {
    // Cycle offsets of quotes, trades, statuses and the ends of a book's changes.
    std::array<std::vector<std::uint32_t>, 4> offsets_by_kind;
    std::vector<std::uint64_t> volume_prefix{0};  // Volume of the first n trades of a cycle.
  };

  [[nodiscard]] Slot find_slot(std::uint64_t sequence) const noexcept;
  // 0 if the symbol has no such update below next_sequence.
  [[nodiscard]] std::uint64_t find_last_sequence(std::uint32_t symbol_index, furlong::UpdateKind kind,
                                                 std::uint64_t next_sequence) const noexcept;
  [[nodiscard]] std::uint64_t get_volume(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept;
  [[nodiscard]] furlong::Update make_event(std::uint64_t session_id, std::uint64_t sequence) const noexcept;
  [[nodiscard]] std::uint64_t count_book_changes(std::uint32_t symbol_index,
                                                 std::uint64_t next_sequence) const noexcept;
  [[nodiscard]] furlong::BookLevel make_level(std::uint64_t session_id, std::uint32_t symbol_index, bool is_bid,
                                              std::uint64_t level_number, std::uint64_t change_count) const noexcept;
  [[nodiscard]] std::int64_t get_book_time_ns(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept;
  [[nodiscard]] furlong::Update make_book_update(std::uint64_t session_id, std::uint64_t sequence) const noexcept;
  [[nodiscard]] std::uint32_t get_instrument_id(std::uint64_t session_id, std::uint32_t symbol_index) const noexcept {
    return static_cast<std::uint32_t>((symbol_index + session_id * 7919) % workload_.instrument_count);
  }

  Workload workload_;
  std::uint64_t opening_size_;  // The updates of one symbol in the opening, and in a refresh.
  std::uint64_t first_cycle_sequence_;
  std::uint64_t base_count_;  // Updates of a second outside its burst.
  std::uint64_t count_per_second_;
  std::vector<Slot> cycle_;
  std::vector<History> histories_;
  std::vector<furlong::Symbol> symbols_;
};

}  // namespace audit
