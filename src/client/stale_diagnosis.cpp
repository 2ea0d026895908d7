#include "client/stale_diagnosis.hpp"

namespace furlong {

StaleReason StaleDiagnosis::get_reason() const noexcept {
  if (gap_cause_ == GapCause::kLapped || gap_cause_ == GapCause::kLate) return StaleReason::kSlowReader;
  if (gap_cause_) return StaleReason::kNoSnapshot;
  const StreamState& state = reader_.get_state();
  if ((state.flags & kInLossFlag) != 0) return StaleReason::kPacketLoss;
  if (!state.clock_bound.is_known()) return StaleReason::kNoClockBound;
  return reader_.has_new_records() ? StaleReason::kSlowReader : StaleReason::kNoData;
}

std::string StaleDiagnosis::describe_reason(std::int64_t max_age_ns) const {
  if (std::string problem = segment_.describe_problem(); !problem.empty()) return problem;
  if (gap_cause_) return "waiting for a snapshot of the host's segment";
  const StaleReason reason = get_reason();
  if (reason == StaleReason::kPacketLoss) return "the host is recovering lost updates";
  if (reason == StaleReason::kNoClockBound) return "the host has no bound on the publisher's clock";
  if (reader_.measure_lag().duration_ns > max_age_ns) return "the subscriber is behind the host's writer";
  return "no update or heartbeat within max_age_ns=" + std::to_string(max_age_ns);
}

}  // namespace furlong
