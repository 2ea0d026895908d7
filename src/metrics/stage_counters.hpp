#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "furlong/clock.hpp"
#include "metrics/shared_value.hpp"

namespace furlong {

// The stages of an update before a reader, in their order.
enum class DataStage : std::uint8_t { kFeed, kPublication, kSending, kForwarding, kReceipt };
inline constexpr std::size_t kStageCount = 5;
[[nodiscard]] std::string_view get_name(DataStage stage) noexcept;

// kFollower is a standby's receiving, which shares the sender's thread.
enum class DaemonThread : std::uint8_t { kPublisher, kSender, kMirror, kFollower, kReceiver, kRelay, kRecovery };
inline constexpr std::size_t kDaemonThreadCount = 7;
[[nodiscard]] std::string_view get_name(DaemonThread thread) noexcept;

// Samples of the oldest update of a batch. The first batch after a pause is always sampled (journal/stage-ages.md).
struct alignas(64) StageCounters {
  static constexpr std::int64_t kMinSampleIntervalNs = 50 * kMicrosecondNs;

  SharedValue next_sample_ns;
  SharedValue late_count;  // Samples whose delay was over half of max_age.
  DurationHistogram ages;
  DurationHistogram delays;  // The part of the age that this stage added.

  [[nodiscard]] bool is_sample_due(std::int64_t now_ns) const noexcept {
    return now_ns >= static_cast<std::int64_t>(next_sample_ns.get());
  }
  void record_sample(std::int64_t age_ns, std::int64_t delay_ns, std::int64_t max_age_ns,
                     std::int64_t now_ns) noexcept {
    next_sample_ns.set(static_cast<std::uint64_t>(now_ns + kMinSampleIntervalNs));
    delay_ns = std::min(delay_ns, age_ns);
    ages[get_duration_bucket(age_ns)].add();
    delays[get_duration_bucket(delay_ns)].add();
    if (delay_ns > max_age_ns / 2) late_count.add();
  }
  [[nodiscard]] bool has_samples() const noexcept { return next_sample_ns.get() != 0; }
};

// A receiver's bound of its clock minus the publisher's, for the samples of its forwarding thread.
struct alignas(64) PublisherClockOffset {
  SharedValue epoch_counter;
  SharedValue offset_ns;
};

}  // namespace furlong
