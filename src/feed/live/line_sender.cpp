#include "feed/live/line_sender.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "core/stream_name.hpp"
#include "feed/live/clock_probe.hpp"
#include "feed/live/live_format.hpp"

namespace furlong {
namespace {

constexpr int kMaxReceiveCount = 4;  // For each socket, in one call of answer_probes.

std::size_t count_datagram_updates(std::uint32_t mtu) {
  if (mtu < 576 || mtu > 9000) throw std::invalid_argument(fmt::format("mtu={} must be 576 to 9000", mtu));
  return (ClusterConfig{.mtu = mtu}.get_max_datagram_size() - sizeof(FeedDatagramHeader)) / sizeof(Update);
}

// True if a line has a usable interface with another address than `address`.
bool has_other_interface(const LineSenderOptions& options, std::uint32_t address) {
  return std::ranges::any_of(options.line_addresses, [&](const auto& line) {
    return line.second != address &&
           describe_interface_error({.host_address = line.second, .mtu = options.mtu}).empty();
  });
}

}  // namespace

LineSenderOptions make_sender_options(const FeedConfig& feed, const ClusterConfig& cluster) {
  LineSenderOptions options{.stream = cluster.stream,
                            .source_address = feed.sender_addresses.at(0),
                            .mtu = cluster.mtu,
                            .multicast_ttl = cluster.multicast_ttl,
                            .send_buffer_bytes = cluster.socket_buffer_bytes};
  for (const auto& [line, interface_name] :
       {std::pair(feed.line_a, feed.line_a_interface), std::pair(feed.line_b, feed.line_b_interface)}) {
    if (line.port == 0) continue;
    const std::uint32_t address = interface_name.empty() ? 0 : find_interface_address(interface_name).value_or(0);
    if (std::ranges::count(feed.sender_addresses, address) != 0) options.line_addresses.emplace_back(line, address);
    if (line.address != 0) options.destinations.push_back(line);
    for (const HostConfig& host : cluster.hosts) {
      if (line.address == 0 && host.is_publisher) options.destinations.push_back({host.address, line.port});
    }
  }
  return options;
}

LineSender::LineSender(const LineSenderOptions& options)
    : stream_id_(get_stream_id(options.stream)),
      destinations_(options.destinations),
      datagram_update_count_(count_datagram_updates(options.mtu)),
      batch_size_(datagram_update_count_ *
                  std::min(kMaxDatagramsPerSend, kMaxBytesPerSend / get_feed_datagram_size(datagram_update_count_))),
      buffer_(kMaxBytesPerSend) {
  if (destinations_.empty()) throw std::invalid_argument("the feed has no destination");
  for (const Endpoint& destination : destinations_) {
    const auto line =
        std::ranges::find(options.line_addresses, destination, &std::pair<Endpoint, std::uint32_t>::first);
    const std::uint32_t address = line != options.line_addresses.end() ? line->second : options.source_address;
    sockets_.push_back(
        std::make_unique<UdpSocket>(SocketOptions{.host_address = address,
                                                  .local_endpoint = {address, 0},
                                                  .mtu = options.mtu,
                                                  .multicast_ttl = options.multicast_ttl,
                                                  .send_buffer_bytes = options.send_buffer_bytes,
                                                  .is_redundant = has_other_interface(options, address)}));
    sockets_.back()->share_statistics(*sockets_.front());
  }
}

void LineSender::send(const FeedBatch& message) noexcept {
  std::size_t sent_count = 0;
  do {
    const std::size_t batch_end = std::min(sent_count + batch_size_, message.updates.size());
    std::size_t size = 0;
    do {
      const auto updates =
          message.updates.subspan(sent_count, std::min(datagram_update_count_, batch_end - sent_count));
      size += encode_feed_datagram(
          {message.session_start_ns, message.first_sequence + sent_count, message.feed_time_ns, 0, updates}, stream_id_,
          std::span(buffer_).subspan(size), message.feed_time_ns < message.session_start_ns);
      sent_count += updates.size();
    } while (sent_count != batch_end);
    const DatagramBatch batch{std::span(buffer_).first(size), get_feed_datagram_size(datagram_update_count_)};
    for (std::size_t index = 0; index < sockets_.size(); ++index) sockets_[index]->send(destinations_[index], batch);
  } while (sent_count != message.updates.size());
  if (get_statistics().send_errors.get() != error_count_) [[unlikely]]
    follow_interfaces();
}

void LineSender::answer_probes(std::int64_t session_start_ns,
                               const std::function<std::int64_t()>& get_source_time_ns) noexcept {
  for (const auto& socket : sockets_) {
    ReceiveResult result;
    for (int count = 0; count < kMaxReceiveCount && (count == 0 || !result.is_drained); ++count) {
      result = socket->receive();
      for (const auto& [batch, source] : result.batches) {
        const auto bytes = batch.bytes.last(std::min(batch.bytes.size(), batch.datagram_size));
        const std::optional<SourceClockSample> probe = decode_clock_datagram(bytes, stream_id_);
        if (!probe || probe->source_time_ns != 0) continue;
        const ClockDatagram reply =
            encode_clock_datagram({session_start_ns, probe->probe_time_ns, get_source_time_ns()}, stream_id_);
        socket->send(source, {reply, reply.size()});
      }
    }
  }
}

// A sender has no thread of its own, and only a failed send shows that its interface may have been replaced.
void LineSender::follow_interfaces() noexcept {
  error_count_ = get_statistics().send_errors.get();
  const std::int64_t now_ns = get_time_ns();
  if (now_ns < next_follow_ns_) return;
  next_follow_ns_ = now_ns + 100 * kMillisecondNs;
  for (const auto& socket : sockets_) socket->get_binding().follow_interface();
}

}  // namespace furlong
