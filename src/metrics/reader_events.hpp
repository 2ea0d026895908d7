#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace furlong {

// A stale period or a gap of one reader. A long stale period is a series of events of about a second each.
struct ReaderEvent {
  enum class Kind : std::uint8_t { kStale, kGap };

  std::int64_t start_ns = 0;  // On get_time_ns().
  std::int64_t duration_ns = 0;
  std::uint64_t skipped_count = 0;  // A gap's updates of subscribed instruments. It may be an estimate.
  Kind kind = Kind::kStale;
  std::uint8_t cause = 0;                 // A StaleReason or a GapCause.
  std::uint8_t is_continuation = 0;       // 1 if it extends the last stale event, which has the same cause.
  std::uint32_t earlier_duration_ms = 0;  // Of the events that it extends, which the ring may have overwritten.
};

// The newest events, in the reader's statistics file. The reader never waits: the host's writer collects them ten
// times a second, and loses those that were overwritten meanwhile.
struct ReaderEventRing {
  static constexpr std::uint64_t kCapacity = 256;

  void append(const ReaderEvent& event) noexcept {
    const std::uint64_t index = count.load(std::memory_order_relaxed);
    events[index % kCapacity] = event;
    // Pairs with the fence in StatisticsMirror::read_events.
    count.store(index + 1, std::memory_order_release);
  }

  alignas(64) std::atomic<std::uint64_t> count{0};
  std::array<ReaderEvent, kCapacity> events;
};

}  // namespace furlong
