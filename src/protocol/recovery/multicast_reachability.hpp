#pragma once

#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// Decides whether the repair group reaches one host. It follows one requested item at a time, and counts the multicasts
// after which the host asks for that item again.
class MulticastReachability {
 public:
  [[nodiscard]] bool is_reachable(std::int64_t now_ns) const noexcept { return now_ns >= unreachable_until_ns_; }

  // A multicast within linger_ns may have crossed the request.
  void on_request(const Range& range, std::int64_t linger_ns, std::int64_t now_ns) noexcept {
    if (now_ns - item_.last_request_ns > kMaxRepeatIntervalNs) item_ = {{range.begin, range.begin + 1}, now_ns};
    if (range.intersect(item_.range).is_empty()) return;
    item_.last_request_ns = now_ns;
    if (item_.multicast_ns == kNoTimeNs || now_ns - item_.multicast_ns < linger_ns) return;
    item_.multicast_ns = kNoTimeNs;
    if (++item_.miss_count >= kMinMissCount && now_ns - item_.first_request_ns >= kMinMissingNs)
      unreachable_until_ns_ = now_ns + kUnreachableNs;
  }
  void on_multicast(const Range& range, std::int64_t now_ns) noexcept {
    if (item_.multicast_ns == kNoTimeNs && !range.intersect(item_.range).is_empty()) item_.multicast_ns = now_ns;
  }
  void on_unicast(const Range& range) noexcept {
    if (!range.intersect(item_.range).is_empty()) item_ = {};
  }

 private:
  static constexpr std::uint32_t kMinMissCount = 2;
  static constexpr std::int64_t kMinMissingNs = 4 * kMillisecondNs;  // Random loss of a small hole ends sooner.
  static constexpr std::int64_t kMaxRepeatIntervalNs = 150 * kMillisecondNs;
  static constexpr std::int64_t kUnreachableNs = 500 * kMillisecondNs;

  struct Item {
    Range range;
    std::int64_t first_request_ns = kNoTimeNs;
    std::int64_t last_request_ns = kNoTimeNs;
    std::int64_t multicast_ns = kNoTimeNs;  // The first since the last miss.
    std::uint32_t miss_count = 0;
  };

  Item item_;
  std::int64_t unreachable_until_ns_ = kNoTimeNs;
};

}  // namespace furlong
