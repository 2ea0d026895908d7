// What the feeder and the readers record. The files live only as long as one audit, so they carry no version.

#pragma once

#include <furlong/events.hpp>
#include <furlong/instrument_state.hpp>

#include <bit>
#include <cstdint>

#include "feed_model.hpp"

namespace audit {

// A reader whose next feed sequence is at least min_next_sequence may have processed a message that was sent by
// time_ns. Entries are in the order of sending.
struct FeedRecord {
  std::uint64_t session_id;
  std::uint64_t min_next_sequence;
  std::int64_t time_ns;
};

enum class RecordType : std::uint64_t { kSample = 1, kGap, kSnapshot, kState, kStatus, kContinuation, kAddition };

// One byte for each symbol of the reader's stride: its valid_fields and kDefinedBit, or kUnsubscribed.
inline constexpr std::uint8_t kDefinedBit = 64;
inline constexpr std::uint8_t kUnsubscribed = 128;
inline constexpr std::uint64_t kBooksUnavailable = 1;  // As the code of a state, whose books then count as invalid.

[[nodiscard]] inline std::uint8_t get_complete_fields(const Workload& workload) noexcept {
  return kDefinedBit | 31 | (workload.book_depth != 0 ? furlong::kBookValid : 0);
}

// Two answers of one subscriber that cannot both be true. Each is a bit index, and kContradictionRules has its rule.
enum class Contradiction : std::uint8_t { kCombinedStatus, kCombinedCallback, kWrongPartition, kStateAfterRemoval };
inline constexpr std::array kContradictionRules{"combined_status", "combined_status_callback", "wrong_partition",
                                                "state_after_removal"};

// test_audit.py has the same layout. A snapshot or state is followed by validity_size bytes; 0 means all complete.
struct ReaderRecord {
  RecordType type{};
  std::int64_t time_ns = 0;  // On the reader's clock, read before every query of this record.
  furlong::Epoch epoch;
  std::uint64_t sequence = 0;  // Of a gap: the first sequence.
  // These three accumulate over the reader's lifetime.
  std::uint64_t update_count = 0;
  std::uint64_t update_digest = 0;
  std::uint64_t disorder_count = 0;  // Updates whose epoch or sequence did not follow the previous event's.
  // Of the updates since the previous record, the one that stayed fresh longest after its scheduled time.
  std::uint64_t claim_sequence = 0;
  std::int64_t claim_fresh_until_ns = furlong::kNeverFreshNs;
  std::uint64_t code = 0;           // Status, or GapCause.
  std::uint64_t symbol_index = 0;   // The symbol of the fresh queries.
  std::uint64_t fresh_fields = 0;   // Validity bits of the queries that returned a value.
  std::uint64_t value_digest = 0;   // Of those values; in a snapshot or state, of every valid field.
  std::uint64_t last_sequence = 0;  // Of a gap.
  std::uint64_t feed_session_id = 0;
  std::uint64_t feed_first_missing_sequence = 0;
  std::uint64_t feed_next_sequence = 0;
  // Symbols whose state differs from a copy that the reader maintains from updates and changed_instruments alone.
  std::uint64_t unreported_change_count = 0;
  std::int64_t latency_ns = 0;  // From the origin time to the callback, of a recent update. Or an addition's time.
  std::uint64_t contradiction_bits = 0;  // Accumulated.
  std::uint64_t validity_size = 0;
};

[[nodiscard]] inline std::uint64_t hash_update(furlong::Update update, std::uint64_t sequence,
                                               std::uint32_t symbol_index) noexcept {
  // The writer adds flags to a definition. The checks of each field's validity cover their effect.
  if (update.kind == furlong::UpdateKind::kDefinition) update.flags &= furlong::kEndOfEventFlag | furlong::kRefreshFlag;
  std::uint64_t hash = mix_hash(sequence, std::uint64_t{symbol_index} << 40);
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 5>>(update)) hash = mix_hash(hash, word);
  return hash;
}

// Covers only the values that `fields` selects.
[[nodiscard]] inline std::uint64_t hash_values(const furlong::InstrumentState& state, std::uint8_t fields) noexcept {
  std::uint64_t hash = mix_hash(1, fields);
  const auto add_words = [&](std::uint8_t field, auto... words) {
    if ((fields & field) != 0) ((hash = mix_hash(hash, static_cast<std::uint64_t>(words))), ...);
  };
  add_words(furlong::kStatusValid, state.status);
  add_words(furlong::kQuoteValid, state.quote.bid_price, state.quote.ask_price, state.quote.bid_size,
            state.quote.ask_size);
  add_words(furlong::kTradeValid, state.last_trade.price, state.last_trade.size);
  add_words(furlong::kVolumeValid, state.volume);
  return hash;
}

[[nodiscard]] inline std::uint64_t hash_book(const furlong::Book& book) noexcept {
  std::uint64_t hash = mix_hash(mix_hash(book.depth, book.source_time_ns), book.bid_count);
  for (const auto side : {book.get_bids(), book.get_asks()}) {
    for (const furlong::BookLevel& level : side) {
      hash = mix_hash(mix_hash(mix_hash(hash, level.price), level.size), level.order_count);
    }
  }
  return hash;
}

// hash_values, with the symbol and the source times.
[[nodiscard]] inline std::uint64_t hash_state(const furlong::InstrumentState& state, std::uint8_t fields) noexcept {
  std::uint64_t hash = hash_values(state, fields);
  if ((fields & furlong::kQuoteValid) != 0) hash = mix_hash(hash, state.quote_time_ns);
  if ((fields & furlong::kTradeValid) != 0) hash = mix_hash(hash, state.trade_time_ns);
  if ((fields & furlong::kDefinitionValid) != 0) {
    for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, 3>>(state.symbol)) {
      hash = mix_hash(hash, word);
    }
  }
  return hash;
}

}  // namespace audit
