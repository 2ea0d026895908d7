#include "feed/files/entry_validator.hpp"

#include <fmt/format.h>

#include <utility>

#include "furlong/feed_message.hpp"

namespace furlong {

std::string EntryValidator::check_entry(std::int64_t time_ns, const Update& entry) {
  if (time_ns < time_ns_ || time_ns > kMaxScheduledTimeNs) {
    return fmt::format("scheduled_time_ns={} must be {} to 2^61", time_ns, time_ns_);
  }
  if (entry.kind == UpdateKind::kFeedGap) {
    const std::uint64_t count = get_missing_count(entry);
    if (count == 0 || count >= kMaxFeedSequence - missing_count_)
      return "a feed gap needs a higher next_sequence up to 2^62";
    missing_count_ += count;
    return {};
  }
  if (entry.kind == kSnapshotBeginMarker || entry.kind == kSnapshotEndMarker) {
    const bool is_begin = entry.kind == kSnapshotBeginMarker;
    return std::exchange(is_inside_snapshot_, is_begin) == is_begin ? "snapshot markers must alternate" : "";
  }
  if (is_freshness_marker(entry.kind) || entry.kind == kPositionMarker) return {};
  const PublishResult result = validate_update(entry, instrument_limit_);
  if (result == PublishResult::kInvalidInstrumentId) {
    return fmt::format("instrument_id={} must be below {}={}", entry.instrument_id, limit_name_, instrument_limit_);
  }
  return std::string(result == PublishResult::kAccepted ? "" : describe_result(result));
}

}  // namespace furlong
