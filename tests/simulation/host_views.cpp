#include "simulation/host_views.hpp"

#include "protocol/sites/host_view.hpp"

namespace furlong::simulation {
namespace {

Port get_link_port(Port port) { return static_cast<Port>(static_cast<int>(port) + HostViews::kLinkPortOffset); }

}  // namespace

bool HostViews::is_needed(const ClusterConfig& cluster) {
  return !cluster.subnets.empty() || std::ranges::any_of(cluster.hosts, [](const HostConfig& host) {
    return host.is_on_demand || host.is_gateway;
  });
}

HostViews::HostViews(const ClusterConfig& cluster, std::uint32_t index, Network& network, const TimeSource& clock,
                     Counters& counters)
    : cluster_(cluster),
      host_(cluster.hosts[index]),
      index_(index),
      network_(network),
      clock_(clock),
      counters_(counters) {
  cluster_.link_base_port = cluster.base_port + kLinkPortOffset;
  std::erase_if(cluster_.hosts, [&](const HostConfig& host) {
    return host.address != host_.address && is_in_subnets(cluster.subnets, host.address);
  });
  crash_writer();
  crash_server();
}

ControlObserver* HostViews::get_observer(Port control_port) {
  const bool has_observer = control_port == Port::kWriter || (control_port == Port::kRecovery && host_.is_recovery);
  return has_observer ? select_process(control_port).observer.get() : nullptr;
}

Port HostViews::convert_port(Port port, Port control_port) const {
  return control_port == Port::kWriter && is_remote_gateway() ? get_link_port(port) : port;
}

void HostViews::start_writer(const HostContext& context, Receiver* receiver, const SegmentView& view) {
  receiver_ = receiver;
  gateway_state_ = std::make_unique<GatewayState>();
  if (is_remote_gateway()) {
    writer_.observer = std::make_unique<LinkSelector>(context, *receiver, *gateway_state_, make_callback(writer_));
  } else {
    writer_.observer = std::make_unique<MemberClient>(context, make_callback(writer_));
  }
  if (!host_.is_gateway) return;
  const auto open_transport = [&](Port port) {
    return gateway_transports_.emplace_back(port, std::make_unique<SimulatedTransport>(network_, clock_, index_, port))
        .second.get();
  };
  Gateway::Transports transports{*open_transport(get_link_port(Port::kSender)),
                                 *open_transport(get_link_port(Port::kRecovery))};
  if (is_remote_gateway()) {
    transports.site_sender = open_transport(Port::kSender);
    transports.site_control = open_transport(Port::kWriter);
  }
  gateway_ = std::make_unique<Gateway>(
      cluster_, host_,
      Gateway::Environment{transports, view, clock_, counters_, *gateway_state_, context.random_seed + 1});
}

void HostViews::start_server(const HostContext& context) {
  if (host_.is_recovery) server_.observer = std::make_unique<MemberRegistry>(context, make_callback(server_));
}

// The host's peer server outlives its writer here, so the hosts keep their indexes.
void HostViews::crash_writer() {
  gateway_.reset();
  gateway_transports_.clear();
  receiver_ = nullptr;
  writer_.observer.reset();
  if (writer_.config.hosts.empty()) writer_.config = make_view(cluster_, host_, get_writer_view(cluster_, host_));
  writer_.new_members.emplace();
}

void HostViews::crash_server() {
  server_ = {make_view(cluster_, host_, HostView::kSite), nullptr, std::vector<Member>{}};
}

void HostViews::update_hosts() {
  for (Process* const process : {&writer_, &server_}) {
    const std::optional<std::vector<Member>> members = std::exchange(process->new_members, std::nullopt);
    if (!members) continue;
    ClusterConfig& config = process->config;
    assign_hosts(config, select_hosts({cluster_.hosts, cluster_.subnets}, config.view, host_), *members, host_.address);
    ++config.host_list_version;
  }
}

void HostViews::deliver(const Packet& packet) {
  for (const auto& [port, transport] : gateway_transports_) {
    if (packet.port == port) transport->deliver(Channel::kControl, packet);
  }
}

void HostViews::step_gateway() {
  constexpr int kMaxPassCount = 8;
  if (!gateway_) return;
  for (int count = 0; count < kMaxPassCount && gateway_->poll();) ++count;
  if (const std::optional<HighestKnown> highest = gateway_state_->take_report()) receiver_->relay_report(*highest);
}

}  // namespace furlong::simulation
