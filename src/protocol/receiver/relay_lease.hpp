#pragma once

#include <optional>
#include <vector>

#include "protocol/host_context.hpp"

namespace furlong {

// Holds a lease on one relay. While that is silent, slow or lossy, or is not the host's own, it compares another one
// with it for one measurement window at a time, and keeps the better. Does nothing on a host that needs no relay.
class RelayLease {
 public:
  explicit RelayLease(const HostContext& context);

  // is_late: the datagram was already older than max_age.
  void on_live_data(std::uint32_t host_index, const Range& range, std::int64_t origin_time_ns, bool is_late,
                    std::int64_t now_ns) noexcept;
  void on_unverified(std::uint32_t host_index, std::uint64_t cookie) noexcept;
  void poll(std::int64_t request_timeout_ns, std::int64_t now_ns) noexcept;

 private:
  struct Path {
    std::uint32_t host_index = 0;
    std::uint64_t cookie = 0;
    // In the current window. A heartbeat counts as one update.
    std::uint64_t next_sequence = 0;
    std::uint64_t timely_count = 0;
    std::uint64_t total_count = 0;
    std::int64_t origin_time_ns = kNoTimeNs;  // The newest.
    // The intervals between consecutive origin times, and those of them that exceeded max_age. A lost heartbeat leaves
    // no hole in the sequence.
    std::int64_t total_interval_ns = 0;
    std::int64_t expired_interval_ns = 0;
    std::int64_t max_interval_ns = 0;

    // The share of updates that were lost or late, or of the time that had none; 1 for a silent relay.
    [[nodiscard]] double get_failure_rate() const noexcept {
      if (total_count == 0) return 1;
      return std::max(1 - static_cast<double>(timely_count) / static_cast<double>(total_count),
                      static_cast<double>(expired_interval_ns) / static_cast<double>(total_interval_ns + 1));
    }
  };

  void begin_trial(bool is_current_impaired) noexcept;
  void end_trial(std::size_t trial_index, std::int64_t window_ns, std::int64_t now_ns) noexcept;
  void send_probe(std::size_t index, ProbePurpose purpose) noexcept;

  HostContext context_;
  std::vector<Path> relays_;  // In the order of trial. The first is the host's own.
  PathCounters* own_path_ = nullptr;
  std::size_t current_index_ = 0;
  std::size_t last_trial_index_ = 0;
  std::optional<std::size_t> trial_index_;
  std::int64_t last_data_ns_ = kNoTimeNs;  // From any relay.
  std::int64_t window_start_ns_ = kNoTimeNs;
  std::int64_t trial_interval_ns_ = 0;
  std::int64_t next_trial_ns_ = kNoTimeNs;
  std::int64_t next_renewal_ns_ = kNoTimeNs;
};

}  // namespace furlong
