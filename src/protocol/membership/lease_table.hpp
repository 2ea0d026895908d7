#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "core/no_time.hpp"
#include "protocol/membership/member.hpp"

namespace furlong {

// The members that one process knows, and when each was last heard of.
//
// Its clock runs only while the owner calls advance_clock. A process that is stalled, or that hears no server, has no
// evidence that anyone left, and so keeps every member.
class LeaseTable {
 public:
  // A host that was stalled for longer has lost more than its socket holds, and needs repairs anyway.
  static constexpr std::int64_t kLeaseNs = 3 * kSecondNs;

  // Gets all members, by ascending address, after each change.
  using OnChange = std::function<void(std::vector<Member>)>;

  explicit LeaseTable(OnChange on_change) : on_change_(std::move(on_change)) {}

  [[nodiscard]] std::int64_t get_clock_ns() const noexcept { return clock_ns_; }
  [[nodiscard]] std::size_t get_size() const noexcept { return leases_.size(); }
  [[nodiscard]] bool contains(std::uint32_t address) const noexcept {
    return std::ranges::binary_search(leases_, address, {}, get_address);
  }

  void advance_clock(std::int64_t now_ns) noexcept {
    clock_ns_ += std::min(now_ns - std::exchange(advance_ns_, now_ns), kMaxClockStepNs);
    if (clock_ns_ < next_expiry_ns_) return;
    next_expiry_ns_ = clock_ns_ + kMaxClockStepNs / 2;
    const auto is_expired = [&](const Lease& lease) { return clock_ns_ - lease.renewal_ns > kLeaseNs; };
    is_changed_ |= std::erase_if(leases_, is_expired) != 0;
  }

  // It was heard of member.age_ms ago. A new member needs half a lease, so that a server whose clock lags does not
  // bring back a host that has just expired.
  void renew_lease(const Member& member) noexcept {
    const std::int64_t age_ns = member.age_ms * kMillisecondNs;
    const Lease renewed{member, clock_ns_ - age_ns};
    const auto lease = std::ranges::lower_bound(leases_, member.address, {}, get_address);
    if (lease == leases_.end() || lease->member.address != member.address) {
      if (age_ns > kLeaseNs / 2 || leases_.size() == ClusterConfig::kMaxHostCount) return;
      leases_.insert(lease, renewed);
      is_changed_ = true;
    } else if (renewed.renewal_ns >= lease->renewal_ns) {
      is_changed_ |= member.flags != lease->member.flags || member.ring_slots_log2 != lease->member.ring_slots_log2;
      *lease = renewed;
    }
  }

  [[nodiscard]] Member get_member(std::size_t index) const noexcept {
    Member member = leases_[index].member;
    member.age_ms = static_cast<std::uint16_t>((clock_ns_ - leases_[index].renewal_ns) / kMillisecondNs);
    return member;
  }

  void report_changes() noexcept {
    if (!std::exchange(is_changed_, false)) return;
    std::vector<Member> members;
    members.reserve(leases_.size());
    for (const Lease& lease : leases_) members.push_back(lease.member);
    on_change_(std::move(members));
  }

 private:
  static constexpr std::int64_t kMaxClockStepNs = 200 * kMillisecondNs;

  struct Lease {
    Member member;
    std::int64_t renewal_ns = 0;  // On clock_ns_.
  };
  static std::uint32_t get_address(const Lease& lease) noexcept { return lease.member.address; }

  OnChange on_change_;
  std::vector<Lease> leases_;  // By ascending address.
  std::int64_t clock_ns_ = 0;
  std::int64_t advance_ns_ = kNoTimeNs;
  std::int64_t next_expiry_ns_ = 0;
  bool is_changed_ = false;
};

}  // namespace furlong
