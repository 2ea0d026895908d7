#pragma once

#include <map>

#include "protocol/host_context.hpp"
#include "protocol/loop_context.hpp"
#include "protocol/membership/lease_table.hpp"

// Hosts that the file does not list, and listed ones with is_on_demand, belong to a stream while they hold a lease
// (journal/membership.md). Every writer renews its own at the dedicated recovery servers in turn, and each answers with
// all that it has granted. The union of those answers is the host's member list, so the servers need no agreement.
namespace furlong {

// kJoin, and kMemberList, whose payload is a Member for each of some of the server's leases.
struct MembershipMessage {
  WireHeader header;
  Route route;
  std::uint64_t nonce = 0;        // The joining process's.
  std::int64_t send_time_ns = 0;  // Of the kJoin, on its host's clock.
  std::uint64_t cookie = 0;
  Member member;                 // In kJoin: the sender.
  std::uint8_t is_verified = 0;  // In kMemberList: 1 if the kJoin had a valid cookie. Otherwise it has no payload.
  std::uint8_t member_size = sizeof(Member);  // A later release can append fields to a Member.
  std::array<std::uint8_t, 6> padding{};
};
static_assert(sizeof(MembershipMessage) == 112);

// A dedicated recovery server's side.
//
// Invariant: only a kJoin with a cookie that this server sent to that address within kCookiePeriodNs times two renews a
// lease or gets a list. A replay or a forged source therefore admits no host, without any state for each run.
class MemberRegistry final : public ControlObserver {
 public:
  MemberRegistry(const HostContext& context, LeaseTable::OnChange on_change);

  void observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept override;

 private:
  static constexpr std::int64_t kCookiePeriodNs = kSecondNs;

  [[nodiscard]] std::uint64_t get_cookie(std::uint32_t address, std::int64_t period) const noexcept;
  void on_join(MembershipMessage message, const Endpoint& source) noexcept;

  HostContext context_;
  EnvelopeReader envelope_reader_;
  LeaseTable leases_;
  std::vector<std::byte> datagram_;
};

// A writer's side.
//
// Invariant: it accepts only a list that answers a kJoin of its own from within a lease's duration.
class MemberClient final : public ControlObserver {
 public:
  MemberClient(const HostContext& context, LeaseTable::OnChange on_change);

  void observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept override;

 private:
  [[nodiscard]] std::uint64_t get_nonce() const noexcept { return derive_secret(~context_.random_seed, 0); }
  void on_list(const MembershipMessage& message, std::span<const std::byte> payload, std::int64_t now_ns) noexcept;
  void send_joins(std::int64_t now_ns) noexcept;
  void send_join(std::uint32_t address, std::int64_t now_ns) noexcept;

  HostContext context_;
  EnvelopeReader envelope_reader_;
  LeaseTable leases_;
  std::map<std::uint32_t, std::uint64_t> cookies_;  // By the server's address.
  std::size_t server_cursor_;
  std::int64_t next_join_ns_ = kNoTimeNs;
  std::int64_t list_ns_ = kNoTimeNs;  // When the last one arrived.
};

}  // namespace furlong
