#include "protocol/sites/gateway.hpp"

#include "protocol/sites/host_view.hpp"

namespace furlong {
namespace {

HostContext make_context(const ClusterConfig& config, const HostConfig& host, Transport& transport, Counters& counters,
                         std::uint64_t random_seed) {
  return {config, find_host_index(config, host.address), transport, counters, random_seed};
}

void discard_datagrams(Transport& transport) noexcept { static_cast<void>(transport.receive(Channel::kControl)); }

}  // namespace

class Gateway::OwnSegment final : public SegmentProvider {
 public:
  explicit OwnSegment(const SegmentView& view) : view_(view) {}
  std::optional<SegmentView> find_new_segment() override { return std::exchange(view_, std::nullopt); }

 private:
  std::optional<SegmentView> view_;
};

// To the hosts of a remote site, its gateways have the ports and the messages of publishers.
class Gateway::SiteSource {
 public:
  SiteSource(const ClusterConfig& cluster, const HostConfig& host, const Environment& environment)
      : host_(host),
        config_(make_view(cluster, host, HostView::kSite)),
        listed_{config_.hosts, config_.subnets},
        sender_transport_(*environment.transports.site_sender),
        context_(make_context(config_, host, sender_transport_, environment.counters, environment.random_seed)),
        sender_(context_, environment.view),
        sender_loop_({config_, sender_transport_, environment.clock, environment.counters}, sender_),
        decoder_(config_, context_.host_index, *control_counters_),
        client_(make_context(config_, host, *environment.transports.site_control, *control_counters_,
                             ~environment.random_seed),
                [this](std::vector<Member> members) { set_members(std::move(members)); }),
        control_{config_, *environment.transports.site_control, environment.clock, *control_counters_, &client_} {}

  void set_listed_hosts(const ListedHosts& listed) {
    listed_ = select_hosts(listed, HostView::kSite, host_);
    has_new_hosts_ = true;
  }
  // The site's servers announce the highest epoch and generation of their hosts.
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t /*now_ns*/) noexcept {
    decoder_.visit_messages(batch, source, [&](const Message& message) {
      if (message.type != MessageType::kStatus) return;
      const auto status = message.read<StatusMessage>();
      highest_ = {std::max(highest_.epoch, status.highest_epoch),
                  std::max(highest_.generation, status.highest_generation)};
    });
  }

  bool poll(bool is_active, std::int64_t now_ns) noexcept {
    if (now_ns >= next_control_ns_) {
      next_control_ns_ = now_ns + kMillisecondNs;
      control_.drain_channel(Channel::kControl, *this);
    }
    if (std::exchange(has_new_hosts_, false)) {
      assign_hosts(config_, listed_, members_, host_.address);
      ++config_.host_list_version;
      is_stream_needed_ = !config_.is_partition() || std::ranges::any_of(config_.hosts, [](const HostConfig& host) {
        return !host.is_removed && (!host.is_recovery || host.is_pinned);
      });
    }
    if (is_active) return sender_loop_.poll();
    sender_.stop();
    discard_datagrams(sender_transport_);
    return false;
  }

  [[nodiscard]] bool is_sending() const noexcept { return sender_.is_active(); }
  [[nodiscard]] bool is_stream_needed() const noexcept { return is_stream_needed_; }
  [[nodiscard]] const HighestKnown& get_highest() const noexcept { return highest_; }

 private:
  void set_members(std::vector<Member> members) noexcept {
    members_ = std::move(members);
    has_new_hosts_ = true;
  }

  HostConfig host_;
  ClusterConfig config_;
  ListedHosts listed_;
  std::vector<Member> members_;
  bool has_new_hosts_ = true;
  bool is_stream_needed_ = false;
  Transport& sender_transport_;
  HostContext context_;
  Sender sender_;
  SenderLoop sender_loop_;
  std::unique_ptr<Counters> control_counters_ = std::make_unique<Counters>();
  MessageDecoder decoder_;
  MemberClient client_;
  LoopContext control_;
  std::int64_t next_control_ns_ = kNoTimeNs;
  HighestKnown highest_;
};

Gateway::Gateway(const ClusterConfig& cluster, const HostConfig& host, const Environment& environment)
    : host_(host),
      environment_(environment),
      link_config_(make_view(cluster, host, HostView::kLinkServer)),
      sender_context_(make_context(link_config_, host, environment.transports.link_sender, *link_counters_,
                                   derive_secret(environment.random_seed, 0))),
      link_sender_(sender_context_, environment.view),
      sender_loop_({link_config_, environment.transports.link_sender, environment.clock, *link_counters_},
                   link_sender_),
      segment_(std::make_unique<OwnSegment>(environment.view)),
      link_server_(make_context(link_config_, host, environment.transports.link_server, *link_counters_,
                                derive_secret(environment.random_seed, 1)),
                   *segment_),
      server_loop_({link_config_, environment.transports.link_server, environment.clock, *link_counters_},
                   link_server_),
      site_(is_remote_gateway(cluster, host) ? std::make_unique<SiteSource>(cluster, host, environment) : nullptr) {}

Gateway::~Gateway() = default;

void Gateway::set_listed_hosts(const ListedHosts& listed) {
  assign_hosts(link_config_, select_hosts(listed, HostView::kLinkServer, host_), {}, host_.address);
  ++link_config_.host_list_version;
  if (site_) site_->set_listed_hosts(listed);
}

bool Gateway::is_sending() const noexcept { return link_sender_.is_active() || (site_ && site_->is_sending()); }

void Gateway::report_highest(const HighestKnown& highest) noexcept {
  if (highest.epoch <= reported_.epoch && highest.generation <= reported_.generation) return;
  reported_ = {std::max(reported_.epoch, highest.epoch), std::max(reported_.generation, highest.generation)};
  environment_.state.report_highest(reported_);
}

bool Gateway::poll() {
  GatewayState& state = environment_.state;
  const std::int64_t now_ns = environment_.clock.read_time_ns();
  const bool is_active = !site_ || now_ns < state.active_until_ns.load(std::memory_order_relaxed);
  bool has_work = false;
  if (site_) {
    has_work = site_->poll(is_active, now_ns);
    state.is_stream_needed.store(site_->is_stream_needed(), std::memory_order_relaxed);
    report_highest(site_->get_highest());
  }
  if (!is_active) {
    link_sender_.stop();
    discard_datagrams(environment_.transports.link_sender);
    discard_datagrams(environment_.transports.link_server);
    return false;
  }
  has_work = sender_loop_.poll() || has_work;
  has_work = server_loop_.poll() || has_work;
  report_highest(link_server_.get_highest());

  const Counters& link = *link_counters_;
  environment_.counters[Counter::kLinkLiveBytes].set(link[Counter::kLiveBytesSent].get());
  environment_.counters[Counter::kLinkRecoveryBytes].set(link[Counter::kRepairUnicastBytes].get() +
                                                         link[Counter::kSnapshotBytes].get());
  return has_work;
}

}  // namespace furlong
