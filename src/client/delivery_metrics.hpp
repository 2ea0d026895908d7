#pragma once

#include <cstdint>
#include <span>

#include "client/batch_reader.hpp"
#include "client/segment_attachment.hpp"

namespace furlong {

// Counts what a subscriber delivers or skips, and the age of each such update. A poll with callbacks costs one more
// reading of the clock, after them (journal/stale-causes.md).
class DeliveryMetrics {
 public:
  DeliveryMetrics(const detail::PollBatch& batch, const SegmentAttachment& segment) noexcept
      : batch_(batch), segment_(segment) {}

  // Follows the callbacks of `updates`, a nonempty part of batch.updates. Their poll began at poll_ns, and reads at
  // most poll_update_limit updates.
  void record_batch(std::span<const detail::PendingUpdate> updates, detail::DeadlineRule rule, std::int64_t poll_ns,
                    std::uint64_t poll_update_limit) noexcept;
  // Precedes any callback but on_update.
  void record_callback() noexcept { has_other_callbacks_ = true; }
  void finish_poll() noexcept {
    if (!has_other_callbacks_) return;
    has_other_callbacks_ = false;
    callbacks_end_ns_ = batch_.clock();
  }
  void record_callbacks_end(std::int64_t now_ns) noexcept { callbacks_end_ns_ = now_ns; }
  [[nodiscard]] std::int64_t get_callbacks_end_ns() const noexcept { return callbacks_end_ns_; }

  // Follows the first snapshot.
  void start_sample(const StreamState& state, std::int64_t now_ns) noexcept;
  // These precede the callback of batch.gap. The second is for a gap that ends with the snapshot of `state`.
  void record_gap(std::int64_t now_ns, std::int64_t duration_ns = 0, std::uint64_t skipped_count = 0) noexcept;
  void record_skipped_updates(const StreamState& previous, const StreamState& state, bool is_filtered,
                              std::int64_t now_ns) noexcept;

 private:
  // What passed between gaps, to estimate what a gap skipped.
  struct Sample {
    double delivered_count = 0;
    double sequence_count = 0;
    double duration_ns = 0;
  };

  const detail::PollBatch& batch_;
  const SegmentAttachment& segment_;
  std::int64_t callbacks_end_ns_ = kNoTimeNs;
  bool has_other_callbacks_ = false;

  std::uint64_t delivered_count_ = 0;  // Since the last snapshot, which the next two describe.
  std::uint64_t snapshot_sequence_ = 0;
  std::int64_t snapshot_ns_ = 0;
  Sample sample_;
};

}  // namespace furlong
