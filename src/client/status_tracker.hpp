#pragma once

#include <cstdint>

#include "client/stale_diagnosis.hpp"

namespace furlong {

// Derives a subscriber's status from its deadline, keeps the reported one in batch.status, and counts its changes.
class StatusTracker {
 public:
  StatusTracker(detail::PollBatch& batch, const SegmentAttachment& segment, const BatchReader& reader,
                const StaleDiagnosis& diagnosis) noexcept
      : batch_(batch), segment_(segment), reader_(reader), diagnosis_(diagnosis) {}

  // The first poll starts the timeout from stale to blind.
  void record_poll(std::int64_t now_ns) noexcept {
    if (stale_since_ns_ == kNoTimeNs) stale_since_ns_ = stale_counted_until_ns_ = now_ns;
  }
  // Ends a poll. True if it changed batch.status, which the program must then be told.
  [[nodiscard]] bool update_status(std::int64_t now_ns) noexcept {
    return (batch_.status != Status::kLive || now_ns > batch_.fresh_until_ns) && update_status_not_live(now_ns);
  }
  void set_status(Status status, std::int64_t now_ns) noexcept;

  [[nodiscard]] Status get_status(std::int64_t now_ns) const noexcept;
  // When a poll first found the subscriber not live.
  [[nodiscard]] std::int64_t get_stale_since_ns() const noexcept { return stale_since_ns_; }

 private:
  [[nodiscard]] bool update_status_not_live(std::int64_t now_ns) noexcept;
  void publish_stale_reason() noexcept;

  detail::PollBatch& batch_;
  const SegmentAttachment& segment_;
  const BatchReader& reader_;
  const StaleDiagnosis& diagnosis_;
  std::int64_t stale_since_ns_ = kNoTimeNs;
  std::int64_t stale_counted_until_ns_ = kNoTimeNs;
};

}  // namespace furlong
