#pragma once

#include <bitset>
#include <utility>

#include "protocol/cluster_config.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Decides from the hosts' loss reports how many earlier sends each live send repeats (journal/fast-repair.md).
//
// Each copy costs every host the stream's bandwidth again. So one is added only if most hosts lose data without a
// queue, and all are dropped if a queue then forms or the loss does not fall.
class RedundancyPolicy {
 public:
  static constexpr std::size_t kMaxCopyCount = 2;

  explicit RedundancyPolicy(const ClusterConfig& config) noexcept : config_(config) {}

  void on_report(std::uint32_t host_index, const ProbeMessage& report, std::int64_t now_ns) noexcept {
    // The rotation has parity, and a mirror is a copy already.
    if (config_.transport != TransportKind::kMulticast || config_.mirror_group != 0 || now_ns < next_vote_ns_) return;
    const std::size_t copy_count = get_copy_count(now_ns);
    if (report.purpose == ProbePurpose::kCongestionReport) {
      if (copy_count != 0) on_congestion(now_ns);
      return;
    }
    if (copy_count != 0 && now_ns < omission_end_ns_) return;
    if (copy_count != 0 && report.loss_percent > 3 * initial_loss_percent_) return back_off(now_ns);
    if (now_ns >= vote_end_ns_) {
      vote_end_ns_ = now_ns + 3 * kLossReportIntervalNs;
      reporters_.reset();
      loss_percent_sum_ = 0;
    }
    if (reporters_[host_index]) return;
    reporters_[host_index] = true;
    loss_percent_sum_ += report.loss_percent;
    const auto other_host_count = std::ranges::count(config_.hosts, false, &HostConfig::is_removed) - 1;
    if (2 * reporters_.count() <= static_cast<std::size_t>(other_host_count)) return;

    const std::size_t loss_percent = loss_percent_sum_ / reporters_.count();
    if (copy_count == 0) {
      initial_loss_percent_ = loss_percent;
      if (copy_count_ != 0) {  // The last copies ended without congestion.
        backoff_ns_ = kMinBackoffNs;
        has_retried_ = false;
      }
    } else if (3 * loss_percent > 2 * initial_loss_percent_) {
      return back_off(now_ns);
    }
    // The remaining loss does not prolong the copies, because they may be its cause.
    if (copy_count < kMaxCopyCount) {
      increase_ns_ = now_ns;
      copy_count_ = copy_count + 1;
      copies_end_ns_ = now_ns + kCopyDurationNs;
    }
    next_vote_ns_ = vote_end_ns_ = now_ns + 2 * kLossReportIntervalNs;  // Earlier reports include older loss.
  }

  // Live data waits in a queue. If every link has carried the copies for a while, the cause is probably a passing one.
  void on_congestion(std::int64_t now_ns) noexcept {
    if (now_ns - increase_ns_ < kMinCarriedNs || std::exchange(has_retried_, true)) return back_off(now_ns);
    copy_count_ = 0;
    next_vote_ns_ = now_ns + kRetryDelayNs;
  }
  // The sender was too far behind to repeat a send, so the next loss reports say nothing about the copies.
  void on_omitted_copy(std::int64_t now_ns) noexcept { omission_end_ns_ = now_ns + 3 * kLossReportIntervalNs; }

  [[nodiscard]] std::size_t get_copy_count(std::int64_t now_ns) const noexcept {
    return now_ns < copies_end_ns_ ? copy_count_ : 0;
  }

 private:
  // Copies hide the loss from the hosts, so only their end shows whether it persists.
  static constexpr std::int64_t kCopyDurationNs = 2 * kSecondNs;
  static constexpr std::int64_t kMinCarriedNs = 80 * kMillisecondNs;
  static constexpr std::int64_t kRetryDelayNs = 50 * kMillisecondNs;
  static constexpr std::int64_t kMinBackoffNs = 500 * kMillisecondNs;
  static constexpr std::int64_t kMaxBackoffNs = 60 * kSecondNs;

  // A link does not carry the copies.
  void back_off(std::int64_t now_ns) noexcept {
    copy_count_ = 0;
    next_vote_ns_ = now_ns + backoff_ns_;
    backoff_ns_ = std::min(4 * backoff_ns_, kMaxBackoffNs);
  }

  const ClusterConfig& config_;
  std::bitset<ClusterConfig::kMaxHostCount> reporters_;  // In the current vote.
  std::size_t loss_percent_sum_ = 0;
  std::size_t initial_loss_percent_ = 0;  // The reporters' mean without copies.
  std::size_t copy_count_ = 0;
  std::int64_t backoff_ns_ = kMinBackoffNs;
  std::int64_t vote_end_ns_ = kNoTimeNs;
  std::int64_t next_vote_ns_ = kNoTimeNs;
  std::int64_t copies_end_ns_ = kNoTimeNs;
  std::int64_t omission_end_ns_ = kNoTimeNs;
  std::int64_t increase_ns_ = kNoTimeNs;  // Of copy_count_.
  bool has_retried_ = false;
};

}  // namespace furlong
