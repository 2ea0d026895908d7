#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "furlong/clock.hpp"

namespace furlong {

// The gateways that have asked this one for live data.
class LinkSubscriptions {
 public:
  static constexpr std::uint64_t kMaxDurationNs = kSecondNs;

  // A duration_ns of 0 cancels it. Returns whether the set changed.
  bool update_subscription(std::uint32_t address, std::uint64_t duration_ns, std::int64_t now_ns) noexcept {
    const bool is_subscribed = duration_ns != 0;
    const bool was_subscribed =
        std::erase_if(entries_, [&](const Entry& entry) { return entry.address == address; }) != 0;
    if (is_subscribed)
      entries_.push_back({address, now_ns + static_cast<std::int64_t>(std::min(duration_ns, kMaxDurationNs))});
    return was_subscribed != is_subscribed;
  }
  // Returns whether any remains.
  bool expire_subscriptions(std::int64_t now_ns) noexcept {
    std::erase_if(entries_, [&](const Entry& entry) { return now_ns > entry.end_ns; });
    return !entries_.empty();
  }
  [[nodiscard]] bool contains(std::uint32_t address) const noexcept {
    return std::ranges::count(entries_, address, &Entry::address) != 0;
  }

 private:
  struct Entry {
    std::uint32_t address = 0;
    std::int64_t end_ns = 0;
  };

  std::vector<Entry> entries_;
};

}  // namespace furlong
