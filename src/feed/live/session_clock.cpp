#include "feed/live/session_clock.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "feed/live/live_format.hpp"
#include "feed/wall_clock.hpp"
#include "os/logger.hpp"
#include "os/mapping.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kAdjustmentIntervalNs = 100 * kMillisecondNs;
constexpr std::int64_t kMaxFollowedStepNs = 100 * kMillisecondNs;  // A larger difference is a step of the wall clock.

// Any user may create a file in a directory such as /dev/shm, and a wrong path must not damage another file.
bool is_session_file(int descriptor, off_t expected_size) noexcept {
  struct stat status {};
  return descriptor >= 0 && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid() &&
         status.st_nlink == 1 && (status.st_size == 0 || status.st_size == expected_size);
}

}  // namespace

SessionClock::SessionClock(std::string path, std::int64_t max_slew_ppm,
                           std::function<std::int64_t()> get_wall_offset_ns)
    : path_(std::move(path)), max_slew_ppm_(max_slew_ppm), get_wall_offset_ns_(std::move(get_wall_offset_ns)) {}

std::int64_t SessionClock::start_session(std::int64_t time_ns, std::int64_t backlog_ns) {
  file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  if (!is_session_file(file_.get(), sizeof(State))) file_ = {};
  if (State stored; file_.is_open() && pread(file_.get(), &stored, sizeof(stored), 0) > 0) {
    const auto [min_ns, max_ns] = std::minmax({stored.session_start_ns, stored.offset_ns, stored.feed_time_ns});
    if (min_ns < 0 || max_ns >= kMaxFeedTimeNs) {
      file_ = {};
    } else if (stored.session_start_ns > state_.session_start_ns) {
      state_ = stored;
    }
  }
  const std::int64_t offset_ns = get_wall_offset_ns_();
  const std::int64_t last_time_ns = std::max(state_.session_start_ns, state_.feed_time_ns);
  if (time_ns + offset_ns > last_time_ns - kAdjustmentIntervalNs) {
    state_ = {std::max(time_ns + offset_ns, state_.session_start_ns + 1), offset_ns};
  } else {
    get_logger()->warn(
        "the wall clock is {} ms before the last feed time, so that session's clock continues. If that clock "
        "was wrong, delete {} and restart the sender",
        (last_time_ns - time_ns - offset_ns) / kMillisecondNs, path_);
    state_ = {state_.session_start_ns + 1, std::max(state_.offset_ns, offset_ns)};
  }
  state_.feed_time_ns = std::max(state_.session_start_ns - backlog_ns, kMinFeedTimeNs);
  wall_step_ns_ = offset_ns - state_.offset_ns;
  if (!store_state()) {
    get_logger()->warn(
        "{} is not a writable session file of this user, so the next session start depends on the wall clock alone",
        path_);
  }
  adjustment_time_ns_ = time_ns;
  return state_.session_start_ns;
}

std::int64_t SessionClock::get_feed_time_ns(std::int64_t time_ns) noexcept {
  const bool is_adjustment_due = time_ns - adjustment_time_ns_ >= kAdjustmentIntervalNs;
  if (is_adjustment_due) adjust_offset(time_ns);
  state_.feed_time_ns = std::max(state_.feed_time_ns, time_ns + state_.offset_ns);
  if (is_adjustment_due) store_state();
  return state_.feed_time_ns;
}

// A publisher's bound of this clock allows for drift, and not for a step. So the offset changes no faster than that.
void SessionClock::adjust_offset(std::int64_t time_ns) noexcept {
  const std::int64_t max_slew_ns =
      (time_ns - std::exchange(adjustment_time_ns_, time_ns)) / kMillisecondNs * max_slew_ppm_;
  const auto is_step = [&](std::int64_t change_ns) { return std::abs(change_ns) > max_slew_ns + kMaxFollowedStepNs; };
  const std::int64_t error_ns = get_wall_offset_ns_() - state_.offset_ns;
  if (!is_step(error_ns)) {
    wall_step_ns_ = 0;
  } else if (is_step(error_ns - wall_step_ns_)) {
    wall_step_ns_ = error_ns;
    get_logger()->warn("the wall clock minus the feed time is {} ms; the feed time does not follow that step",
                       error_ns / kMillisecondNs);
  }
  state_.offset_ns += std::clamp(error_ns - wall_step_ns_, -max_slew_ns, max_slew_ns);
}

bool SessionClock::store_state() noexcept {
  const State stored = state_;
  return file_.is_open() && pwrite(file_.get(), &stored, sizeof(stored), 0) == sizeof(stored);
}

}  // namespace furlong
