#include "feed/files/row_order.hpp"

#include <algorithm>
#include <utility>

#include "feed/trace.hpp"

namespace furlong {

RowOrderChecker::Result RowOrderChecker::check_update(const Update& update) {
  if (update.kind == UpdateKind::kFeedGap) {
    values_.clear();
    newest_time_ns_ = kMinTimeNs;
  }
  if (update.kind > UpdateKind::kStatus) return Result::kOrdered;
  if (update.instrument_id >= values_.size()) values_.resize(update.instrument_id + 1);
  Value& value = values_[update.instrument_id][static_cast<std::size_t>(update.kind) - 1];
  const std::int64_t time_ns = update.source_time_ns;
  newest_time_ns_ = std::max(newest_time_ns_, time_ns);
  // A refresh repeats a value with an earlier time.
  if (value.time_ns != kMinTimeNs && value.payload_words == update.payload_words) return Result::kOrdered;
  const Value previous = std::exchange(value, {time_ns, std::max(value.newest_time_ns, time_ns), update.payload_words});
  if (previous.time_ns == kMinTimeNs) return Result::kOrdered;
  if (compute_scheduled_time_ns(previous.newest_time_ns, time_ns) > kMaxJitterNs) return Result::kReversed;
  if (compute_scheduled_time_ns(newest_time_ns_, time_ns) > kMaxLatenessNs) return Result::kUnsorted;
  if (time_ns > previous.time_ns) ++forward_count_;
  if (time_ns < previous.time_ns) ++backward_count_;
  const bool is_late = time_ns < previous.time_ns || compute_scheduled_time_ns(newest_time_ns_, time_ns) > kMaxJitterNs;
  return is_late ? Result::kLate : Result::kOrdered;
}

}  // namespace furlong
