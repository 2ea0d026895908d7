#include "feed/files/row_order.hpp"

#include <algorithm>
#include <utility>

#include "feed/trace.hpp"
#include "furlong/instrument_state.hpp"

namespace furlong {

RowOrderChecker::Result RowOrderChecker::check_update(const Update& update) {
  const std::int64_t previous_time_ns = std::exchange(previous_time_ns_, update.source_time_ns);
  // The rows after a feed gap may restate older values, or belong to a session with another clock.
  if (update.kind == UpdateKind::kFeedGap) {
    if (update.source_time_ns < previous_time_ns) ++backward_count_;
    has_feed_gap_ = true;
    values_.clear();
    user_values_.clear();
    newest_time_ns_ = kMinTimeNs;
    return Result::kOrdered;
  }
  newest_time_ns_ = std::max(newest_time_ns_, update.source_time_ns);
  if (update.instrument_id >= values_.size()) values_.resize(update.instrument_id + 1);
  auto& values = values_[update.instrument_id];
  const Payload& payload = update.payload_words;
  switch (update.kind) {
    case UpdateKind::kQuote:
      return check_value(values[kQuote], update, payload);
    case UpdateKind::kTrade:
    case UpdateKind::kLastTrade:
      return check_value(values[kTrade], update, {payload[0], payload[1], 0});
    case UpdateKind::kStatus:
      return check_value(values[kStatus], update, payload);
    case UpdateKind::kTradeSummary:
      return std::max({check_value(values[kTrade], update, {payload[0], payload[1], 0}),
                       check_value(values[kSummary], update, payload)});
    case UpdateKind::kInvalidation:
      invalidate_values(update);
      return Result::kOrdered;
    case UpdateKind::kDefinition:
      return Result::kOrdered;
    case UpdateKind::kBidLevel:
    case UpdateKind::kAskLevel:
    case UpdateKind::kBookReset:
      return check_value(get_user_value(update.instrument_id, kBookIndex), update, payload);
    default:
      return check_value(get_user_value(update.instrument_id, get_user_kind_index(update.kind)), update, payload);
  }
}

RowOrderChecker::Result RowOrderChecker::check_value(Value& value, const Update& update,
                                                     const Payload& payload) noexcept {
  const std::int64_t time_ns = update.source_time_ns;
  const bool is_refresh = (update.flags & kRefreshFlag) != 0;
  const Value previous = std::exchange(value, {time_ns, std::max(value.newest_time_ns, time_ns), payload});
  const std::int64_t lateness_ns = is_refresh ? 0 : compute_scheduled_time_ns(newest_time_ns_, time_ns);
  if (previous.time_ns == kMinTimeNs) {
    // Before any value has changed, and after a feed gap, it may be a restatement that is not marked as one. So
    // is the default status with time 0.
    if (time_ns == 0 && update.kind == UpdateKind::kStatus && update.status == TradingStatus::kUnspecified)
      return Result::kOrdered;
    if (lateness_ns > kMaxLatenessNs && forward_count_ != 0 && !has_feed_gap_) return Result::kUnsorted;
    return lateness_ns > kMaxJitterNs ? Result::kLate : Result::kOrdered;
  }
  // A restated value has its original time, also in a file that does not mark it as a refresh.
  if (previous.payload == payload) {
    value.time_ns = std::max(time_ns, previous.time_ns);
    return Result::kOrdered;
  }
  if (is_refresh && previous.is_invalidated) {
    value.newest_time_ns = time_ns;
    return Result::kOrdered;
  }
  if (compute_scheduled_time_ns(previous.newest_time_ns, time_ns) > kMaxJitterNs) return Result::kReversed;
  if (lateness_ns > kMaxLatenessNs) return Result::kUnsorted;
  if (time_ns > previous.time_ns) ++forward_count_;
  if (time_ns < previous.time_ns) ++backward_count_;
  return time_ns < previous.time_ns || lateness_ns > kMaxJitterNs ? Result::kLate : Result::kOrdered;
}

// An older row that followed would make the field valid again.
void RowOrderChecker::invalidate_values(const Update& invalidation) {
  const auto invalidate = [&](Value& value, std::uint8_t fields) {
    if ((invalidation.invalid_fields & fields) == 0) return;
    value.time_ns = value.newest_time_ns = std::max(value.newest_time_ns, invalidation.source_time_ns);
    value.is_invalidated = true;
  };
  auto& values = values_[invalidation.instrument_id];
  invalidate(values[kQuote], kQuoteValid);
  invalidate(values[kTrade], kTradeValid);
  invalidate(values[kStatus], kStatusValid);
  invalidate(values[kSummary], kVolumeValid);
  if ((invalidation.invalid_fields & kBookValid) != 0)
    invalidate(get_user_value(invalidation.instrument_id, kBookIndex), kBookValid);
  for (std::uint32_t index = 0; (invalidation.invalid_fields & kUserValuesValid) != 0 && index < kMaxUserKindCount;
       ++index)
    invalidate(get_user_value(invalidation.instrument_id, index), kUserValuesValid);
}

}  // namespace furlong
