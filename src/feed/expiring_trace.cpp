#include "feed/expiring_trace.hpp"

#include <algorithm>
#include <utility>

namespace furlong {

bool ExpiringTrace::decode_next() {
  const bool has_input = input_.has_entry();
  for (; input_.has_buffered_entry(); input_.advance()) buffer_entry(input_.get_time_ns(), input_.get_entry());
  if (!has_input && pending_stale_ns_) limit_arrival_times(*pending_stale_ns_ - max_age_ns_);
  for (; !entries_.empty(); entries_.pop_front()) {
    const Entry& entry = entries_.front();
    const bool may_need_limit = has_input && entry.time_ns >= entries_.back().time_ns - max_age_ns_;
    if (may_need_limit && entries_.size() <= max_buffered_count_) break;
    last_output_ns_ = entry.time_ns;
    append_entry(std::min(entry.time_ns + delay_ns_, kMaxScheduledTimeNs), entry.update);
  }
  return has_input;
}

void ExpiringTrace::buffer_entry(std::int64_t time_ns, Update entry) {
  if (pending_stale_ns_ && time_ns > *pending_stale_ns_) limit_arrival_times(*pending_stale_ns_ - max_age_ns_);
  if (entry.kind == kStaleMarker && is_live_) pending_stale_ns_ = time_ns;
  if (entry.kind == kLiveMarker) {
    set_arrival_lag(entry, 0);
    pending_stale_ns_.reset();
    if (!std::exchange(is_live_, true)) live_since_ns_ = time_ns;
  }
  entries_.push_back({time_ns, entry});
}

// Ends the live period. Its arrival times stay below limit_ns.
void ExpiringTrace::limit_arrival_times(std::int64_t limit_ns) {
  pending_stale_ns_.reset();
  is_live_ = false;
  const bool is_limit_passed = last_output_ns_ >= std::max(limit_ns, live_since_ns_);
  if (is_limit_passed) delay_ns_ += std::exchange(last_output_ns_, limit_ns) - limit_ns + 1;
  auto first = std::ranges::lower_bound(entries_, std::max(limit_ns, live_since_ns_), {}, &Entry::time_ns);
  if (is_limit_passed || live_since_ns_ < limit_ns)
    first = entries_.insert(first, {limit_ns, make_freshness_marker(true)});
  for (auto entry = first; entry != entries_.end(); ++entry) {
    if (entry->update.kind == kLiveMarker) set_arrival_lag(entry->update, entry->time_ns - limit_ns + 1);
  }
}

}  // namespace furlong
