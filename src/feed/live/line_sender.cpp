#include "feed/live/line_sender.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <stdexcept>

#include "os/logger.hpp"
#include "os/mapping.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

constexpr int kMaxReceiveCount = 4;                               // For each socket, in one call of answer_requests.
constexpr std::int64_t kReceiveIntervalNs = 50 * kMicrosecondNs;  // The shortest wait of a probe adds to every age.

std::size_t get_max_datagram_size(std::uint32_t mtu) {
  if (mtu < 576 || mtu > 9000) throw std::invalid_argument(fmt::format("mtu={} must be 576 to 9000", mtu));
  return ClusterConfig{.mtu = mtu}.get_max_datagram_size();
}

// True if a line has a usable interface with another address than `address`.
bool has_other_interface(const LineSenderOptions& options, std::uint32_t address) {
  return std::ranges::any_of(options.line_addresses, [&](const auto& line) {
    return line.second != address &&
           describe_interface_error({.host_address = line.second, .mtu = options.mtu}).empty();
  });
}

// False if this machine has no route to `destination`. It sends nothing.
bool is_routed_by_other_interface(const Endpoint& destination, std::uint32_t interface_address) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address = to_socket_address(destination);
  socklen_t address_size = sizeof(address);
  if (connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), address_size) != 0 ||
      getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &address_size) != 0) {
    return false;
  }
  const std::optional<NetworkInterface> routed = find_interface(to_endpoint(address).address);
  const std::optional<NetworkInterface> expected = find_interface(interface_address);
  return routed && expected && routed->index != expected->index;
}

}  // namespace

LineSenderOptions make_sender_options(const FeedConfig& feed, const ClusterConfig& cluster) {
  LineSenderOptions options{.stream = cluster.get_wire_name(),
                            .source_address = feed.sender_addresses.at(0),
                            .mtu = cluster.mtu,
                            .multicast_ttl = cluster.multicast_ttl,
                            .send_buffer_bytes = cluster.socket_buffer_bytes,
                            .keys = cluster.feed_keys};
  for (const auto& [line, interface_name] :
       {std::pair(feed.line_a, feed.line_a_interface), std::pair(feed.line_b, feed.line_b_interface)}) {
    if (line.port == 0) continue;
    const std::uint32_t address = interface_name.empty() ? 0 : find_interface_address(interface_name).value_or(0);
    const bool has_interface = std::ranges::count(feed.sender_addresses, address) != 0;
    if (has_interface) options.line_addresses.emplace_back(line, address);
    if (line.address != 0) options.destinations.push_back(line);
    for (const HostConfig& host : cluster.hosts) {
      if (line.address != 0 || !host.is_publisher) continue;
      options.destinations.push_back({host.address, line.port});
      if (has_interface && is_routed_by_other_interface(options.destinations.back(), address)) {
        throw std::runtime_error(fmt::format(
            "feed.line_{}=\"{}\" arrives on interface={}, but the file has only the address {} of host={}, which is on "
            "another network; give the line a multicast group, or the publisher's address on that interface",
            line == feed.line_a ? 'a' : 'b', format_endpoint(line), interface_name, format_address(host.address),
            host.name));
      }
    }
  }
  return options;
}

LineSender::LineSender(const LineSenderOptions& options)
    : keys_(options.keys),
      encoder_({options.stream, keys_}, get_max_datagram_size(options.mtu), options.retained_bytes != 0,
               options.needs_clock_probes),
      clock_codec_({options.stream, keys_}),
      options_(options) {
  if (options.destinations.empty()) throw std::invalid_argument("the feed has no destination");
  open_sockets();
  if (options.retained_bytes != 0)
    repair_server_.emplace(EnvelopeOptions{options.stream, keys_}, options.retained_bytes);
}

void LineSender::open_sockets() {
  std::vector<std::unique_ptr<UdpSocket>> sockets;
  for (const Endpoint& destination : options_.destinations) {
    const auto line =
        std::ranges::find(options_.line_addresses, destination, &std::pair<Endpoint, std::uint32_t>::first);
    const std::uint32_t address = line != options_.line_addresses.end() ? line->second : options_.source_address;
    sockets.push_back(
        std::make_unique<UdpSocket>(SocketOptions{.host_address = address,
                                                  .local_endpoint = {address, 0},
                                                  .mtu = options_.mtu,
                                                  .multicast_ttl = options_.multicast_ttl,
                                                  .send_buffer_bytes = options_.send_buffer_bytes,
                                                  .is_redundant = has_other_interface(options_, address)}));
    sockets.back()->share_statistics(*(sockets_.empty() ? sockets : sockets_).front());
  }
  if (repair_server_) repair_server_->discard_requests();
  sockets_ = std::move(sockets);
}

void LineSender::send(const FeedBatch& message) noexcept {
  const std::int64_t now_ns = get_time_ns();
  if (keys_ && now_ns >= next_reload_ns_) [[unlikely]]
    reload_keys();
  FeedBatch rest = message;
  do {
    const DatagramBatch batch = encoder_.encode_batch(rest);
    for (std::size_t index = 0; index < sockets_.size(); ++index)
      sockets_[index]->send(options_.destinations[index], batch);
    if (repair_server_) repair_server_->retain_batch(batch, now_ns);
  } while (!rest.updates.empty());
  if (get_statistics().send_errors.get() != error_count_) [[unlikely]]
    follow_interfaces();
}

void LineSender::answer_requests(std::int64_t session_start_ns,
                                 const std::function<std::int64_t()>& get_source_time_ns) noexcept {
  const std::int64_t now_ns = get_time_ns();
  if (now_ns < next_receive_ns_) return;
  for (const auto& socket : sockets_) {
    ReceiveResult result;
    for (int count = 0; count < kMaxReceiveCount && (count == 0 || !result.is_drained); ++count) {
      result = socket->receive();
      for (const ReceivedBatch& received : result.batches) {
        const auto bytes =
            received.batch.bytes.last(std::min(received.batch.bytes.size(), received.batch.datagram_size));
        if (get_message_type(bytes) == MessageType::kClockProbe && get_source_time_ns) {
          answer_probe(bytes, received.source, *socket, session_start_ns, get_source_time_ns);
        } else if (repair_server_) {
          repair_server_->add_request(bytes, received.source, *socket);
        }
      }
    }
  }
  if (repair_server_ && repair_server_->has_requests()) {
    repair_server_->send_repairs(now_ns);
    repair_time_ns_ = now_ns;
  }
  next_receive_ns_ = get_time_ns() + kReceiveIntervalNs;  // Live data has at least that much time between repairs.
}

void LineSender::answer_probe(std::span<const std::byte> bytes, const Endpoint& source, UdpSocket& socket,
                              std::int64_t session_start_ns,
                              const std::function<std::int64_t()>& get_source_time_ns) noexcept {
  const std::optional<ClockMessage> probe = clock_codec_.decode_message(bytes, MessageType::kClockProbe);
  if (!probe) return;
  const auto reply = clock_codec_.encode_message(
      {{.type = MessageType::kClockReply}, probe->nonce, probe->probe_time_ns, session_start_ns, get_source_time_ns()});
  socket.send(source, {reply, reply.size()});
}

std::vector<int> LineSender::get_descriptors() const {
  std::vector<int> descriptors;
  descriptors.reserve(sockets_.size());
  for (const auto& socket : sockets_) descriptors.push_back(socket->get_descriptor());
  return descriptors;
}

void LineSender::reload_keys() noexcept {
  next_reload_ns_ = get_time_ns() + kSecondNs;
  try {
    keys_->reload_keys();
    has_reload_failed_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(has_reload_failed_, true))
      get_logger()->warn("the feed's keys stay as they are: {}", error.what());
  }
}

// Only a failed send shows that its interface may have been replaced.
void LineSender::follow_interfaces() noexcept {
  error_count_ = get_statistics().send_errors.get();
  const std::int64_t now_ns = get_time_ns();
  if (now_ns < next_follow_ns_) return;
  next_follow_ns_ = now_ns + 100 * kMillisecondNs;
  for (const auto& socket : sockets_) socket->get_binding().follow_interface();
}

}  // namespace furlong
