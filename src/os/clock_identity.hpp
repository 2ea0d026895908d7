#pragma once

#include <cstdint>

namespace furlong {

// Which monotonic clock a process reads. Times from another one would make old prices look fresh. A member is 0 if
// /proc does not tell.
struct ClockIdentity {
  std::uint64_t boot_id = 0;            // A hash of the kernel's boot id.
  std::uint64_t time_namespace_id = 0;  // A hash of the time namespace's offsets.
  friend bool operator==(const ClockIdentity&, const ClockIdentity&) = default;
};

[[nodiscard]] ClockIdentity read_clock_identity();

// False for a segment left on disk by an earlier boot, which the next writer replaces. Throws std::runtime_error if
// only the time namespace differs, since waiting would not help.
[[nodiscard]] bool is_same_clock(const ClockIdentity& writer, const ClockIdentity& reader);

}  // namespace furlong
