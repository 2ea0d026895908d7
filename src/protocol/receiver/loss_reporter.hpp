#pragma once

#include <algorithm>
#include <optional>

#include "protocol/host_context.hpp"

namespace furlong {

// Tells the active publisher's sender about frequent loss of live data, for its RedundancyPolicy.
class LossReporter {
 public:
  explicit LossReporter(const HostContext& context) noexcept : context_(context) {}

  void on_repeated_updates() noexcept { has_copies_ = true; }
  void on_hole(std::uint64_t update_count) noexcept {
    ++hole_count_;
    missed_count_ += update_count;
    max_hole_size_ = std::max(max_hole_size_, update_count);
  }

  // next_sequence follows the highest one seen in live data. is_queued: that data waited in a queue.
  void poll(const Epoch& epoch, std::optional<std::uint32_t> root, std::uint64_t next_sequence, bool is_queued,
            std::int64_t now_ns) noexcept {
    if (!is_queued) queued_interval_count_ = 0;
    if (now_ns < interval_end_ns_) return;
    ProbeMessage report{.purpose = ProbePurpose::kLossReport};
    report.header.epoch = epoch;
    const std::uint64_t update_count = next_sequence - std::min(next_sequence, first_sequence_);
    // The size of an outage, which copies do not bridge, would falsify the comparison of the loss with and without
    // them.
    const bool is_frequent = hole_count_ >= kMinHoleCount && 2 * max_hole_size_ <= missed_count_;
    if (root && queued_interval_count_ >= kMinQueuedIntervalCount) {
      report.purpose = ProbePurpose::kCongestionReport;
      if (has_copies_) context_.send_message(*root, Port::kSender, report);
    } else if (root && is_frequent && update_count != 0 && update_count >= missed_count_ &&
               1000 * missed_count_ >= kMinLossPermille * update_count) {
      report.loss_percent = static_cast<std::uint8_t>((100 * missed_count_ + update_count / 2) / update_count);
      context_.send_message(*root, Port::kSender, report);
    }
    interval_end_ns_ = now_ns + kLossReportIntervalNs;
    first_sequence_ = next_sequence;
    hole_count_ = missed_count_ = max_hole_size_ = 0;
    has_copies_ = false;
    ++queued_interval_count_;
  }

 private:
  static constexpr std::uint64_t kMinHoleCount = 8;            // Fewer are outages, which redundancy does not bridge.
  static constexpr std::uint64_t kMinLossPermille = 25;        // Repairs alone keep a host live below it.
  static constexpr std::uint64_t kMinQueuedIntervalCount = 2;  // A shorter queue may be a preemption.

  HostContext context_;
  std::int64_t interval_end_ns_ = kNoTimeNs;
  std::uint64_t first_sequence_ = 0;
  std::uint64_t hole_count_ = 0;
  std::uint64_t missed_count_ = 0;
  std::uint64_t max_hole_size_ = 0;
  std::uint64_t queued_interval_count_ = 0;  // Begun since the queue was last empty.
  bool has_copies_ = false;
};

}  // namespace furlong
