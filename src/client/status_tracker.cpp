#include "client/status_tracker.hpp"

#include <utility>

namespace furlong {
namespace {

// Short of one second, so that a subscriber that polls every few milliseconds reports blind by that deadline.
constexpr std::int64_t kBlindTimeoutNs = 980 * kMillisecondNs;

}  // namespace

bool StatusTracker::update_status_not_live(std::int64_t now_ns) noexcept {
  if (batch_.status != Status::kLive) {
    segment_.get_counters()[Counter::kStaleTimeNs].add(now_ns - std::exchange(stale_counted_until_ns_, now_ns));
  }
  const Status status = get_status(now_ns);
  if (status != Status::kLive) publish_stale_reason();
  // Hysteresis. A subscriber that is catching up and barely fresh would be stale again after its own on_status
  // callback, and so on at every poll, without ever gaining on the writer. It ends where stale would become blind.
  const bool can_withhold_live = batch_.status == Status::kBlind ||
                                 (batch_.status == Status::kStale && now_ns - stale_since_ns_ < kBlindTimeoutNs);
  if (status == Status::kLive && can_withhold_live && batch_.fresh_until_ns - now_ns < batch_.max_age_ns / 2 &&
      reader_.may_have_backlog() && reader_.has_new_records()) {
    return false;
  }
  if (status == batch_.status) return false;
  set_status(status, now_ns);
  return true;
}

void StatusTracker::set_status(Status status, std::int64_t now_ns) noexcept {
  Counters& counters = segment_.get_counters();
  if (status == Status::kStale) {
    stale_since_ns_ = stale_counted_until_ns_ = now_ns;
    publish_stale_reason();
    counters[Counter::kStaleTransitions].add();
  } else if (status == Status::kBlind) {
    counters[Counter::kBlindTransitions].add();
  }
  counters[Counter::kReaderStatus].set(static_cast<std::uint64_t>(status));
  batch_.status = status;
}

Status StatusTracker::get_status(std::int64_t now_ns) const noexcept {
  if (now_ns <= batch_.fresh_until_ns) return Status::kLive;
  const bool is_timer_running = batch_.status != Status::kLive && stale_since_ns_ != kNoTimeNs;
  return is_timer_running && now_ns - stale_since_ns_ >= kBlindTimeoutNs ? Status::kBlind : Status::kStale;
}

void StatusTracker::publish_stale_reason() noexcept {
  segment_.get_counters()[Counter::kStaleReason].set(static_cast<std::uint64_t>(diagnosis_.get_reason()));
}

}  // namespace furlong
