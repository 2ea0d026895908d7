#include "feed/live/session_clock.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "feed/wall_clock.hpp"
#include "os/logger.hpp"
#include "os/mapping.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kAdjustmentIntervalNs = 100 * kMillisecondNs;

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

std::int64_t SessionClock::start_session(std::int64_t time_ns) {
  const FileDescriptor file(open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  const bool is_usable = is_session_file(file.get(), sizeof(State));
  if (State stored; is_usable && pread(file.get(), &stored, sizeof(stored), 0) == sizeof(stored) &&
                    stored.session_start_ns > state_.session_start_ns && stored.session_start_ns < kMaxFeedTimeNs &&
                    stored.offset_ns > 0 && stored.offset_ns < kMaxFeedTimeNs) {
    state_ = stored;
  }
  const std::int64_t offset_ns = get_wall_offset_ns_();
  if (time_ns + offset_ns > state_.session_start_ns - kAdjustmentIntervalNs) {
    state_ = {std::max(time_ns + offset_ns, state_.session_start_ns + 1), offset_ns};
  } else {
    get_logger()->warn(
        "the wall clock is {} ms before the previous session start, so that session's clock continues. If that clock "
        "was wrong, delete {} and restart the sender",
        (state_.session_start_ns - time_ns - offset_ns) / kMillisecondNs, path_);
    state_ = {state_.session_start_ns + 1, std::max(state_.offset_ns, offset_ns)};
  }
  if (const State stored = state_; !is_usable || pwrite(file.get(), &stored, sizeof(stored), 0) != sizeof(stored)) {
    get_logger()->warn(
        "{} is not a writable session file of this user, so the next session start depends on the wall clock alone",
        path_);
  }
  adjustment_time_ns_ = time_ns;
  feed_time_ns_ = state_.session_start_ns;
  return state_.session_start_ns;
}

// A step forward is followed, since publishers take it as a shorter delay. A step back would look like a delay, so the
// offset falls no faster than the drift that they allow for.
std::int64_t SessionClock::get_feed_time_ns(std::int64_t time_ns) noexcept {
  if (time_ns - adjustment_time_ns_ >= kAdjustmentIntervalNs) [[unlikely]] {
    const std::int64_t max_slew_ns = (time_ns - adjustment_time_ns_) / kMillisecondNs * max_slew_ppm_;
    state_.offset_ns = std::max(get_wall_offset_ns_(), state_.offset_ns - max_slew_ns);
    adjustment_time_ns_ = time_ns;
  }
  feed_time_ns_ = std::max(feed_time_ns_, time_ns + state_.offset_ns);
  return feed_time_ns_;
}

}  // namespace furlong
