#pragma once

#include <cstdint>
#include <utility>

#include "client/stale_diagnosis.hpp"
#include "client/stale_period.hpp"

namespace furlong {

// Short of one second, so that a subscriber that polls every few milliseconds reports blind by that deadline.
inline constexpr std::int64_t kBlindTimeoutNs = 980 * kMillisecondNs;

// Derives a subscriber's status from its deadline, keeps the reported one in batch.status, and accounts for the time in
// which it is not live.
class StatusTracker {
 public:
  StatusTracker(detail::PollBatch& batch, const SegmentAttachment& segment, const BatchReader& reader,
                const StaleDiagnosis& diagnosis) noexcept
      : batch_(batch), segment_(segment), reader_(reader), diagnosis_(diagnosis) {}
  StatusTracker(const StatusTracker&) = delete;
  StatusTracker& operator=(const StatusTracker&) = delete;
  ~StatusTracker();

  // Starts a poll. `callbacks_end_ns` is when the last poll that had callbacks finished them.
  void record_poll(std::int64_t now_ns, std::int64_t callbacks_end_ns) noexcept {
    previous_poll_ns_ = std::exchange(poll_ns_, now_ns);
    callbacks_end_ns_ = callbacks_end_ns;
    if (batch_.status == Status::kLive) [[likely]] {
      last_deadline_ns_ = batch_.fresh_until_ns;
    } else {
      record_stale_poll(now_ns);
    }
  }
  // Ends a poll. True if it changed batch.status, which the program must then be told.
  [[nodiscard]] bool update_status(std::int64_t now_ns) noexcept {
    return (batch_.status != Status::kLive || now_ns > batch_.fresh_until_ns) && update_status_not_live(now_ns);
  }
  void set_status(Status status, std::int64_t now_ns) noexcept;
  // For a kStale that no expiry caused: the next update_status reports kLive if the subscriber is fresh at all.
  void skip_hysteresis() noexcept { is_hysteresis_skipped_ = true; }

  // True if the subscriber has a backlog and is not live, except where stale would become blind.
  [[nodiscard]] bool is_catching_up(std::int64_t now_ns) const noexcept;
  [[nodiscard]] Status get_status(std::int64_t now_ns) const noexcept;
  // While the reported status is kStale.
  [[nodiscard]] std::int64_t get_time_until_blind_ns(std::int64_t now_ns) const noexcept;
  // Before the first poll: the subscriber that this one replaces has not been live since since_ns, or kNoTimeNs.
  void continue_stale_period(std::int64_t since_ns) noexcept { earlier_stale_since_ns_ = since_ns; }
  // When a poll first found the subscriber not live.
  [[nodiscard]] std::int64_t get_stale_since_ns() const noexcept { return stale_since_ns_; }
  // Why the subscriber is not live at now_ns.
  [[nodiscard]] StaleReason get_reason(std::int64_t now_ns) const noexcept;
  [[nodiscard]] StaleReason get_period_cause() const noexcept { return period_.get_cause(); }

 private:
  [[nodiscard]] bool update_status_not_live(std::int64_t now_ns) noexcept;
  void begin_period(std::int64_t start_ns) noexcept;
  void end_period() noexcept;
  void record_stale_poll(std::int64_t now_ns) noexcept;
  void account_until(std::int64_t now_ns) noexcept;
  [[nodiscard]] bool was_absent() const noexcept { return poll_ns_ - previous_poll_ns_ > batch_.max_age_ns / 2; }

  detail::PollBatch& batch_;
  const SegmentAttachment& segment_;
  const BatchReader& reader_;
  const StaleDiagnosis& diagnosis_;
  std::int64_t poll_ns_ = kNoTimeNs;
  std::int64_t previous_poll_ns_ = kNoTimeNs;
  std::int64_t callbacks_end_ns_ = kNoTimeNs;
  bool is_hysteresis_skipped_ = false;
  std::int64_t last_deadline_ns_ = kNoTimeNs;  // At the start of the last live poll.
  std::int64_t stale_since_ns_ = kNoTimeNs;
  std::int64_t earlier_stale_since_ns_ = kNoTimeNs;
  std::optional<std::uint64_t> known_generation_;  // As of the last change to live, or the last reset.
  std::int64_t reset_ns_ = kNoTimeNs;              // When a poll found the last reset of the feed.

  // While not live:
  StalePeriod period_;
  std::int64_t fresh_since_ns_ = kNoTimeNs;  // Every poll since then has ended with a fresh state.
  Epoch period_epoch_;
  std::uint64_t period_generation_ = 0;  // Of period_epoch_.
  std::int64_t accounted_until_ns_ = kNoTimeNs;
  StaleReason reason_ = StaleReason::kNone;  // The last diagnosis.
  std::int64_t diagnosis_ns_ = kNoTimeNs;
  std::uint64_t diagnosed_flags_ = 0;
  std::uint64_t ring_position_ = 0;
  std::int64_t last_record_ns_ = kNoTimeNs;  // When a diagnosis last found another ring_position_.
};

}  // namespace furlong
