#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "scenario/checker/reader_history.hpp"

namespace furlong::scenario {

struct ReaderTiming {
  // Indexed by kBurstBit. For an untargeted reader they include the updates that snapshots covered.
  std::array<Histogram, 2> latencies;
  std::int64_t max_fresh_age_ns = 0;
  std::int64_t blind_ns = 0;
  std::optional<double> live_fraction;  // Of the workload's time in which the reader was neither paused nor dead.
  std::uint64_t undelivered_update_count = 0;  // For an untargeted reader: covered by a snapshot after its first.
  std::vector<std::int64_t> recovery_times_ns;
  // Indexed like RunDescription::faults: from the fault's start to live in a higher epoch.
  std::vector<std::optional<std::int64_t>> failover_times_ns;

  [[nodiscard]] Histogram get_total_latency() const noexcept {
    Histogram total = latencies[0];
    total.add(latencies[1]);
    return total;
  }
};

// Checks freshness and the deadlines for recovery, blindness and failover. Adds to the reader's violations.
[[nodiscard]] ReaderTiming check_timing(ReaderHistory& reader, const RunDescription& run, const FeedHistory& feed);

}  // namespace furlong::scenario
