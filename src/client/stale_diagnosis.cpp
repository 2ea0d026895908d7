#include "client/stale_diagnosis.hpp"

#include "segment/stream_diagnosis.hpp"

namespace furlong {

StaleReason StaleDiagnosis::diagnose(std::int64_t now_ns) const noexcept {
  const std::optional<SegmentView>& view = segment_.get_view();
  if (!view) return StaleReason::kNoSnapshot;
  std::optional<StreamState> head = is_behind() ? view->read_head() : reader_.get_state();
  // The host's records behind a held event say why its end is missing.
  if (const auto newest = head && reader_.is_holding_event() ? view->read_head() : std::nullopt) {
    head->flags = newest->flags;
    head->feed_mark = newest->feed_mark;
  }
  const bool is_slow = !gap_cause_ || gap_cause_ == GapCause::kLapped || gap_cause_ == GapCause::kLate;
  if (!head) return is_slow ? StaleReason::kNoData : StaleReason::kNoSnapshot;
  const std::int64_t age_ns = get_age_ns(*head, now_ns);
  if (age_ns <= get_allowed_age_ns(batch_.max_age_ns))
    return is_slow ? StaleReason::kSlowReader : StaleReason::kNoSnapshot;
  return diagnose_stream(*head, view->get_geometry().max_age_ns, now_ns);
}

std::string StaleDiagnosis::format_reason(StaleReason reason) const {
  if (std::string problem = segment_.describe_problem(); !problem.empty()) return problem;
  if (gap_cause_ && segment_.get_view() && segment_.get_view()->read_head() && segment_.is_behind_earlier_segments()) {
    return "the host's new segment is behind the feed position that this reader has had; if that position was wrong, "
           "run `furlong reset-feed`, or restart the reader: reason=" +
           std::string(get_name(reason));
  }
  return std::string(describe_reason(reason)) + ": reason=" + std::string(get_name(reason)) +
         " max_age_ns=" + std::to_string(batch_.max_age_ns);
}

}  // namespace furlong
