#include "protocol/membership/membership.hpp"

namespace furlong {
namespace {

// Every host knows a new member after this time, so no server has to tell them all.
constexpr std::int64_t kMaxJoinIntervalNs = 100 * kMillisecondNs;
// Each server gets six renewals in a lease.
constexpr std::int64_t kMaxRoundNs = LeaseTable::kLeaseNs / 6;

// Calls on_message(message, source, payload) for each authentic message of `type` from its source to this host. The
// thread's MessageDecoder counts the datagrams with a wrong tag.
template <typename OnMessage>
void visit_membership_messages(std::span<const ReceivedBatch> batches, MessageType type, const HostContext& context,
                               EnvelopeReader& reader, OnMessage on_message) noexcept {
  for (const ReceivedBatch& received : batches) {
    visit_datagrams(received.batch, [&](std::span<const std::byte> datagram) {
      if (get_message_type(datagram) != type || reader.verify_datagram(datagram) != EnvelopeStatus::kValid) return;
      const auto message = read_fixed_part<MembershipMessage>(datagram);
      if (message.member_size < sizeof(Member) || (type == MessageType::kJoin && datagram.size() < kMinRequestSize))
        return context.counters[Counter::kDatagramsMalformed].add();
      if (message.route.source_address != received.source.address ||
          message.route.destination_address != context.get_host().address) {
        return context.counters[Counter::kDatagramsReplayed].add();
      }
      on_message(message, received.source, get_payload(datagram));
    });
  }
}

}  // namespace

MemberRegistry::MemberRegistry(const HostContext& context, LeaseTable::OnChange on_change)
    : context_(context),
      envelope_reader_({context.config.get_wire_name(), context.config.keys}),
      leases_(std::move(on_change)),
      datagram_(context.config.get_max_datagram_size()) {}

std::uint64_t MemberRegistry::get_cookie(std::uint32_t address, std::int64_t period) const noexcept {
  return derive_secret(derive_secret(~context_.random_seed, static_cast<std::uint64_t>(period)), address);
}

void MemberRegistry::observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept {
  leases_.advance_clock(now_ns);
  visit_membership_messages(
      batches, MessageType::kJoin, context_, envelope_reader_,
      [&](const MembershipMessage& message, const Endpoint& source, auto /*payload*/) { on_join(message, source); });
  leases_.report_changes();
  context_.counters[Counter::kJoinedHosts].set(leases_.get_size());
}

void MemberRegistry::on_join(MembershipMessage message, const Endpoint& source) noexcept {
  const ClusterConfig& config = context_.config;
  const auto host = std::ranges::find(config.hosts, source.address, &HostConfig::address);
  const bool is_present = host != config.hosts.end() && !host->is_removed;
  if (!is_present && !config.may_join(source.address)) return context_.counters[Counter::kDatagramsUnconfigured].add();

  const std::int64_t period = leases_.get_clock_ns() / kCookiePeriodNs;
  const bool is_verified =
      message.cookie == get_cookie(source.address, period) || message.cookie == get_cookie(source.address, period - 1);
  const bool is_reading = config.is_relayed && (message.member.flags & Member::kPinnedFlag) != 0;
  if (is_verified && (!is_present || host->is_on_demand || is_reading)) {
    message.member.address = source.address;
    message.member.age_ms = 0;
    leases_.renew_lease(message.member);
  }

  MembershipMessage reply{.header = {.type = MessageType::kMemberList},
                          .route = {context_.get_host().address, source.address},
                          .nonce = message.nonce,
                          .send_time_ns = message.send_time_ns,
                          .cookie = get_cookie(source.address, period),
                          .is_verified = static_cast<std::uint8_t>(is_verified ? 1 : 0)};
  const std::size_t member_count = is_verified ? leases_.get_size() : 0;
  std::size_t index = 0;
  do {
    write_unaligned(datagram_, 0, reply);
    std::size_t size = sizeof(reply);
    for (; index < member_count && size + sizeof(Member) <= datagram_.size(); size += sizeof(Member))
      write_unaligned(datagram_, size, leases_.get_member(index++));
    const std::span<std::byte> datagram = std::span(datagram_).first(size);
    context_.envelope_writer->seal_datagram(datagram, sizeof(reply));
    context_.transport.send(source, {datagram, size});
  } while (index < member_count);
}

MemberClient::MemberClient(const HostContext& context, LeaseTable::OnChange on_change)
    : context_(context),
      envelope_reader_({context.config.get_wire_name(), context.config.keys}),
      leases_(std::move(on_change)),
      server_cursor_(context.get_host().address) {}

void MemberClient::observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept {
  visit_membership_messages(batches, MessageType::kMemberList, context_, envelope_reader_,
                            [&](const MembershipMessage& message, const Endpoint& /*source*/,
                                std::span<const std::byte> payload) { on_list(message, payload, now_ns); });
  leases_.report_changes();
  if (now_ns >= next_join_ns_) send_joins(now_ns);
}

void MemberClient::on_list(const MembershipMessage& message, std::span<const std::byte> payload,
                           std::int64_t now_ns) noexcept {
  const auto cookie = cookies_.find(message.route.source_address);
  if (cookie == cookies_.end() || message.nonce != get_nonce() || message.send_time_ns > now_ns ||
      message.send_time_ns < now_ns - LeaseTable::kLeaseNs) {
    return;
  }
  const bool is_cookie_new = std::exchange(cookie->second, message.cookie) != message.cookie;
  if (message.is_verified == 0) {
    if (is_cookie_new) send_join(cookie->first, now_ns);
    return;
  }
  list_ns_ = now_ns;
  leases_.advance_clock(now_ns);
  for (; payload.size() >= message.member_size; payload = payload.subspan(message.member_size))
    leases_.renew_lease(read_unaligned<Member>(payload));
  context_.counters[Counter::kJoinedHosts].set(leases_.get_size());
}

// A host that is new, or was stalled or cut off, asks every server, so that each lists it at once.
void MemberClient::send_joins(std::int64_t now_ns) noexcept {
  const std::vector<std::uint32_t>& servers = context_.config.recovery_addresses;
  if (servers.empty()) return;
  next_join_ns_ = now_ns + std::min(kMaxJoinIntervalNs, kMaxRoundNs / std::ssize(servers));
  std::erase_if(cookies_, [&](const auto& entry) { return std::ranges::count(servers, entry.first) == 0; });
  const bool asks_all = now_ns - list_ns_ > kMaxRoundNs;
  if (asks_all) next_join_ns_ = now_ns + kMaxJoinIntervalNs;
  for (std::size_t count = asks_all ? servers.size() : 1; count != 0; --count)
    send_join(servers[++server_cursor_ % servers.size()], now_ns);
}

void MemberClient::send_join(std::uint32_t address, std::int64_t now_ns) noexcept {
  context_.send_message(context_.config.get_endpoint(address, Port::kRecovery),
                        MembershipMessage{.header = {.type = MessageType::kJoin},
                                          .route = {.destination_address = address},
                                          .nonce = get_nonce(),
                                          .send_time_ns = now_ns,
                                          .cookie = cookies_[address],
                                          .member = describe_member(context_.get_host())});
}

}  // namespace furlong
