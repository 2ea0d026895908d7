#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

namespace furlong {

// Accepts each (run id, counter) of authenticated datagrams at most once.
//
// Invariant: every counter that was accepted for a run is below its min_counter or in its recent_counters. A run is
// forgotten only with its host, so replays of other runs cannot make room for one. Only a holder of the key can add a
// run.
class ReplayFilter {
 public:
  // A datagram is accepted unless more than this many later ones of its run have been.
  static constexpr std::size_t kMaxReorderCount = 32;

  // It allocates once more than expected_run_count runs have been seen.
  explicit ReplayFilter(std::size_t expected_run_count) { runs_.reserve(expected_run_count); }

  // Counters start at 1.
  [[nodiscard]] bool accept_counter(std::uint64_t run_id, std::uint32_t counter,
                                    std::uint32_t host_address = 0) noexcept {
    auto run = std::ranges::lower_bound(runs_, run_id, {}, &Run::id);
    if (run == runs_.end() || run->id != run_id) run = runs_.insert(run, {run_id, host_address});
    if (counter < run->min_counter || std::ranges::count(run->recent_counters, counter) != 0) return false;
    std::uint32_t& lowest = *std::ranges::min_element(run->recent_counters);
    run->min_counter = std::min(lowest, counter) + 1;
    lowest = std::max(lowest, counter);
    return true;
  }

  // The caller must refuse the datagrams of a host for which has_departed(address) holds.
  template <typename HasDeparted>
  void forget_hosts(HasDeparted has_departed) noexcept {
    std::erase_if(runs_, [&](const Run& run) { return has_departed(run.host_address); });
  }
  [[nodiscard]] std::size_t get_run_count() const noexcept { return runs_.size(); }

 private:
  struct Run {
    std::uint64_t id;
    std::uint32_t host_address;
    std::uint32_t min_counter = 1;
    std::array<std::uint32_t, kMaxReorderCount> recent_counters{};  // The highest that were accepted.
  };

  std::vector<Run> runs_;  // Sorted.
};

}  // namespace furlong
