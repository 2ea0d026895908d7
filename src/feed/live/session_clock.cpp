#include "feed/live/session_clock.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "feed/live/live_format.hpp"
#include "os/logger.hpp"
#include "os/mapping.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMinLoggedStepNs = 100 * kMillisecondNs;

// The session start, and two times that are not used.
using SessionRecord = std::array<std::int64_t, 3>;

// Any user may create a file in a directory such as /dev/shm, and a wrong path must not damage another file.
bool read_session_file(int descriptor, SessionRecord& record) noexcept {
  struct stat status {};
  if (descriptor < 0 || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || status.st_uid != geteuid() ||
      status.st_nlink != 1) {
    return false;
  }
  SessionRecord stored{};
  if (status.st_size != 0 &&
      (status.st_size != sizeof(stored) || pread(descriptor, stored.data(), sizeof(stored), 0) != sizeof(stored))) {
    return false;
  }
  if (std::ranges::min(stored) < 0 || std::ranges::max(stored) >= kMaxFeedTimeNs) return false;
  record = stored;
  return true;
}

}  // namespace

SessionClock::SessionClock(std::string path, FeedClock feed_clock, std::function<std::int64_t()> get_wall_offset_ns)
    : path_(std::move(path)), feed_clock_(feed_clock), get_wall_offset_ns_(std::move(get_wall_offset_ns)) {}

std::int64_t SessionClock::start_session(std::int64_t time_ns) {
  const FileDescriptor file(open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  SessionRecord record{};
  const bool is_file_usable = read_session_file(file.get(), record);
  const std::int64_t wall_time_ns = time_ns + get_wall_offset_ns_();
  session_start_ns_ = std::max({wall_time_ns, session_start_ns_ + 1, record.front() + 1});
  if (session_start_ns_ - wall_time_ns >= kMinLoggedStepNs) {
    get_logger()->warn(
        "the wall clock is {} ms before the last session start, so this session directly follows that one. If that "
        "start was wrong, delete {} and restart the sender",
        (session_start_ns_ - wall_time_ns) / kMillisecondNs, path_);
  }
  record = {session_start_ns_};
  if (!is_file_usable || pwrite(file.get(), record.data(), sizeof(record), 0) != sizeof(record)) {
    get_logger()->warn(
        "{} is not a writable session file of this user, so the next session start depends on the wall clock alone",
        path_);
  }
  if (feed_clock_ != FeedClock::kDeclared) constant_offset_ns_ = session_start_ns_ - time_ns;
  feed_time_ns_ = kMinFeedTimeNs;
  is_step_logged_ = false;
  return session_start_ns_;
}

// An offset from an earlier call could precede a step back, and then give a time that no wall clock has shown.
std::int64_t SessionClock::get_feed_time_ns(std::int64_t time_ns) noexcept {
  const std::int64_t clock_time_ns = time_ns + (constant_offset_ns_ ? *constant_offset_ns_ : get_wall_offset_ns_());
  if (clock_time_ns > feed_time_ns_) [[likely]] {
    feed_time_ns_ = clock_time_ns;
    is_step_logged_ = false;
  } else if (feed_time_ns_ - clock_time_ns >= kMinLoggedStepNs && !std::exchange(is_step_logged_, true)) {
    get_logger()->warn(
        "the wall clock is {} ms before the last feed time, so readers are stale for that long, or until a restart of "
        "the sender",
        (feed_time_ns_ - clock_time_ns) / kMillisecondNs);
  }
  return feed_time_ns_;
}

}  // namespace furlong
