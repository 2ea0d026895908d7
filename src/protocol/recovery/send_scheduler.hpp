#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "core/no_time.hpp"
#include "protocol/recovery/multicast_reachability.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// Coalesces the requests for one numbered set of items (an epoch's sequences, or a snapshot's entries), and decides
// what goes to one host and what goes to the repair group.
class SendScheduler {
 public:
  static constexpr std::uint32_t kRepairGroup = 0xFFFF'FFFF;

  struct Request {
    std::uint32_t host_index = 0;
    Range range;
    // A multicast of the range this recent is assumed to have crossed the request, and answers it.
    std::int64_t linger_ns = 0;
    bool is_shared = false;  // Other hosts are presumed to need the range too.
    bool is_probe = false;   // Its host has had no answer, perhaps because the repair group does not reach it.
  };

  struct Job {
    std::uint32_t destination = 0;  // A host index or kRepairGroup.
    Range range;
  };

  SendScheduler(std::size_t host_count, bool can_multicast);

  // The count never decreases.
  void set_host_count(std::size_t host_count) {
    hosts_.resize(host_count);
    reachabilities_.resize(host_count);
  }
  void clear() noexcept;
  void forget_multicasts() noexcept { multicasts_ = {}; }
  void add_request(const Request& request, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool can_multicast_to(std::uint32_t host_index, std::int64_t now_ns) const noexcept {
    return can_multicast_ && reachabilities_[host_index].is_reachable(now_ns);
  }
  [[nodiscard]] bool is_queued(std::uint32_t host_index, std::uint64_t item) const noexcept {
    return hosts_[host_index].ranges.contains({item, item + 1});
  }

  // The next items below available_end, for the group or else for the next host in turn. is_allowed(destination) tells
  // whether its budget has room.
  template <typename IsAllowed>
  [[nodiscard]] std::optional<Job> find_job(std::uint64_t available_end, std::uint64_t max_size,
                                            IsAllowed&& is_allowed) noexcept {
    const auto get_front = [&](const Queue& queue) {
      const Range& front = queue.ranges.get_ranges().front();
      return front.intersect({0, std::min(available_end, front.begin + max_size)});
    };
    const bool has_group_job =
        !std::exchange(is_group_deferred_, false) && !shared_.ranges.is_empty() && !get_front(shared_).is_empty();
    if (has_group_job && is_allowed(kRepairGroup)) return Job{kRepairGroup, get_front(shared_)};
    for (std::size_t step = 0; step < hosts_.size(); ++step) {
      last_host_index_ = last_host_index_ + 1 < hosts_.size() ? last_host_index_ + 1 : 0;
      const Queue& queue = hosts_[last_host_index_];
      if (queue.ranges.is_empty() || get_front(queue).is_empty() || !is_allowed(last_host_index_)) continue;
      const Range front = get_front(queue);
      if (!has_group_job || !shared_.ranges.contains({front.begin, front.begin + 1}))
        return Job{last_host_index_, front};
    }
    return std::nullopt;
  }

  // The group took nothing, so the next job is for a host.
  void defer_group() noexcept { is_group_deferred_ = true; }
  // Also for a multicast that another server sent.
  void complete(const Job& job, std::int64_t now_ns) noexcept;
  // Forgets `range` for every host. on_host(host_index) is called for each one that waited for it by unicast.
  template <typename OnHost>
  void cancel(const Range& range, OnHost&& on_host) noexcept {
    shared_.ranges.remove(range);
    for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
      if (hosts_[index].remove_range(range)) on_host(index);
    }
  }

  // Drops requests that could not be served for so long that their hosts have asked elsewhere. Returns whether any
  // request remains.
  bool expire_requests(std::int64_t now_ns) noexcept;

 private:
  static constexpr std::size_t kRangeCapacity = 256;

  struct Queue {
    RangeSet ranges{kRangeCapacity};
    std::int64_t last_activity_ns = kNoTimeNs;

    // False if it had nothing below range.end.
    bool remove_range(const Range& range) noexcept {
      if (ranges.is_empty() || ranges.get_ranges().front().begin >= range.end) return false;
      ranges.remove(range);
      return true;
    }
  };
  struct Event {
    Range range;
    std::int64_t time_ns = kNoTimeNs;
    std::uint32_t host_index = 0;
  };
  struct History {
    std::array<Event, 128> events;
    std::size_t newest_index = 0;

    void add(const Event& event) noexcept { events[newest_index = (newest_index + 1) % events.size()] = event; }
  };

  void share(const Range& range, std::int64_t now_ns) noexcept;

  bool can_multicast_;
  bool has_requests_ = false;
  bool is_group_deferred_ = false;
  Queue shared_;
  std::vector<Queue> hosts_;
  std::vector<MulticastReachability> reachabilities_;  // By host index.
  std::uint32_t last_host_index_ = 0;
  History requests_;
  History multicasts_;
  RangeSet needed_{kRangeCapacity};  // Scratch space of add_request.
};

}  // namespace furlong
