#pragma once

#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "simulation/feed_model.hpp"

namespace furlong::simulation {

// What all readers of a run are checked against.
struct Truth {
  // For a missed deadline or a missing value, as opposed to a wrong answer, which is always thrown.
  void report_liveness_violation(const std::string& violation) {
    if (!defers_liveness_violations) throw std::runtime_error(violation);
    if (liveness_violation.empty()) liveness_violation = violation;
  }

  const FeedModel& feed;
  std::int64_t max_age_ns = 0;
  bool allows_feed_gaps = true;
  bool defers_liveness_violations = false;  // The run then continues, so that they cannot hide a wrong answer.
  std::string liveness_violation;           // The first one.
  std::map<Epoch, std::uint32_t> epoch_hosts;
  std::map<Epoch, std::uint64_t> first_sequences;  // Of each continuation.
  // By host index and update index: when the update reached that publisher's host, or would have if not lost.
  std::vector<std::vector<std::int64_t>> arrivals_ns;
  // By run index: the latest arrival of a message that was sent after the run was superseded.
  std::map<std::uint32_t, std::int64_t> superseded_arrivals_ns;
  // By epoch and sequence: the feed position that follows it, as the first reader there saw it.
  std::map<Epoch, std::map<std::uint64_t, FeedPosition>> numbering;
  // A standby that mirrors is a publisher too. One that is cut off cannot know that its feed has just become late.
  bool has_standby_mirror = false;
  std::uint64_t digest = 0;  // Of every event that any reader saw.
  std::uint64_t fresh_answer_count = 0;
};

}  // namespace furlong::simulation
