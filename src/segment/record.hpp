#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/feed_event.hpp"
#include "furlong/update.hpp"
#include "segment/feed_order.hpp"
#include "segment/line_group.hpp"

namespace furlong {

// The content of a slot.
struct Record {
  Update update;
  std::uint64_t sequence = 0;       // For a control record, the sequence of the next update.
  std::int64_t origin_time_ns = 0;  // On the publisher's clock. A control record repeats the newest one.
};

// A Record that a vector copy of its slot can fill.
struct alignas(64) RecordLine : Record {};

struct TimedUpdate {
  Update update;
  std::int64_t origin_time_ns = 0;
};
// Stands for a TimedUpdate without a copy of its update.
struct TimedUpdateView {
  const Update& update;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)
  std::int64_t origin_time_ns;
};

// Kinds of host-local records, which take a ring position but no sequence. Their instrument_id and feed step are 0, and
// a reader skips those of later releases.
inline constexpr UpdateKind kHeartbeatRecord{128};   // Only advances the origin time.
inline constexpr UpdateKind kClockBoundRecord{129};  // The payload is a ClockBound.
inline constexpr UpdateKind kFlagsRecord{130};       // The payload's first word is StreamState::flags.
inline constexpr UpdateKind kInterruptRecord{131};   // What follows does not continue what precedes.
// Starts an epoch that continues the numbering and the table. Origin times are on its publisher's clock from this
// record on, so it has the new clock offset as its source time. The payload is the Epoch, then valid_until_ns.
inline constexpr UpdateKind kEpochRecord{132};
inline constexpr UpdateKind kContinuationRecord{133};  // The payload is continuations[flags].
inline constexpr UpdateKind kEpochTimesRecord{134};    // The payload is an EpochTimes, then the feed generation.
inline constexpr UpdateKind kFeedMarkRecord{135};      // Sets the FeedMark.

using detail::continues_message;
using detail::get_feed_step;
using detail::kFinalStep;
using detail::kPartialStep;
using detail::set_feed_step;

// Compares every byte, the feed step included.
[[nodiscard]] inline bool is_identical(const Update& left, const Update& right) noexcept {
  using Words = std::array<std::uint64_t, sizeof(Update) / 8>;
  const auto left_words = std::bit_cast<Words>(left);
  const auto right_words = std::bit_cast<Words>(right);
  std::uint64_t difference = 0;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < left_words.size(); ++index) difference |= left_words[index] ^ right_words[index];
  return difference == 0;
}

[[nodiscard]] inline Update make_gap_update(std::uint64_t first_missing_sequence, std::uint64_t next_sequence,
                                            const StatedLoss& stated_loss = {}) noexcept {
  Update update{.kind = UpdateKind::kFeedGap, .source_time_ns = static_cast<std::int64_t>(stated_loss.count)};
  update.payload_words = {first_missing_sequence, next_sequence, stated_loss.sequence};
  return update;
}
[[nodiscard]] inline StatedLoss get_stated_loss(const Update& gap_update) noexcept {
  return {gap_update.payload_words[2], static_cast<std::uint64_t>(gap_update.source_time_ns)};
}

[[nodiscard]] inline bool is_control(UpdateKind kind) noexcept { return kind >= kHeartbeatRecord; }

// True for the kinds that change nothing but one existing instrument.
[[nodiscard]] constexpr bool is_plain(UpdateKind kind) noexcept {
  return kind < UpdateKind::kDefinition || kind == UpdateKind::kTradeSummary || kind == UpdateKind::kLastTrade ||
         is_book_kind(kind) || is_user_kind(kind);
}

#if defined(FURLONG_HAS_LINE_GROUPS)
// The fields in the first word of each update of a group.
struct HeaderColumns {
  WordOctet instrument_ids;
  WordOctet kinds;
  WordOctet feed_steps;

  [[FURLONG_AVX512]] explicit HeaderColumns(WordOctet headers) noexcept
      : instrument_ids(headers & UINT32_MAX),
        kinds(headers >> 8 * offsetof(Update, kind) & UINT8_MAX),
        feed_steps(headers >> 8 * offsetof(Update, reserved)) {}

  [[nodiscard, FURLONG_AVX512]] static HeaderColumns load_headers(
      std::span<const Update, kGroupSize> updates) noexcept {
    constexpr std::size_t kWordCount = sizeof(Update) / 8;
    WordOctet headers{};
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kGroupSize; ++index)
      headers = load_lanes(headers, 1U << index, std::as_bytes(updates).data() + 8 * index * (kWordCount - 1));
    return HeaderColumns(headers);
  }

  // True if every kind is_plain, and every id is below instrument_count.
  [[nodiscard, FURLONG_AVX512]] bool are_plain(std::uint64_t instrument_count) const noexcept {
    constexpr std::uint64_t kPlainBits = [] {  // The top bit is that of kind 0.
      std::uint64_t bits = 0;
      for (unsigned kind = 0; kind < 64; ++kind) bits = bits << 1U | (is_plain(static_cast<UpdateKind>(kind)) ? 1 : 0);
      return bits;
    }();
    return get_top_bits(kPlainBits << (kinds & 63U) & (kinds - 32) & (instrument_ids - instrument_count)) == UINT8_MAX;
  }
};
#endif

// True if the update is applied to the entry of its instrument_id.
[[nodiscard]] inline bool has_instrument(const Update& update) noexcept {
  return !is_control(update.kind) && update.kind != UpdateKind::kFeedGap && !detail::is_placeholder(update);
}

// True for the placeholder of a message without updates, which changes nothing.
[[nodiscard]] inline bool is_empty_message(const Update& update) noexcept {
  return detail::is_placeholder(update) && (update.flags & detail::kBySymbolFlag) == 0;
}

// True for a definition that also ends the entry of another id.
[[nodiscard]] inline bool moves_symbol(const Update& update) noexcept {
  return update.kind == UpdateKind::kDefinition && (update.flags & detail::kMovedSymbolFlag) != 0;
}

}  // namespace furlong
