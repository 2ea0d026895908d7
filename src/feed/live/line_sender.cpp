#include "feed/live/line_sender.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "core/stream_name.hpp"
#include "feed/live/live_format.hpp"

namespace furlong {
namespace {

std::size_t count_datagram_updates(std::uint32_t mtu) {
  if (mtu < 576 || mtu > 9000) throw std::invalid_argument(fmt::format("mtu={} must be 576 to 9000", mtu));
  return (ClusterConfig{.mtu = mtu}.get_max_datagram_size() - sizeof(FeedDatagramHeader)) / sizeof(Update);
}

}  // namespace

LineSenderOptions make_sender_options(const FeedConfig& feed, const ClusterConfig& cluster) {
  LineSenderOptions options{.stream = cluster.stream,
                            .source_address = feed.sender_addresses.at(0),
                            .mtu = cluster.mtu,
                            .multicast_ttl = cluster.multicast_ttl,
                            .send_buffer_bytes = cluster.socket_buffer_bytes};
  for (const Endpoint& line : {feed.line_a, feed.line_b}) {
    if (line.port == 0) continue;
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
  while (sockets_.size() != destinations_.size()) {
    sockets_.push_back(std::make_unique<UdpSocket>(SocketOptions{.host_address = options.source_address,
                                                                 .local_endpoint = {options.source_address, 0},
                                                                 .mtu = options.mtu,
                                                                 .multicast_ttl = options.multicast_ttl,
                                                                 .send_buffer_bytes = options.send_buffer_bytes}));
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
          std::span(buffer_).subspan(size));
      sent_count += updates.size();
    } while (sent_count != batch_end);
    const DatagramBatch batch{std::span(buffer_).first(size), get_feed_datagram_size(datagram_update_count_)};
    for (std::size_t index = 0; index < sockets_.size(); ++index) sockets_[index]->send(destinations_[index], batch);
  } while (sent_count != message.updates.size());
}

}  // namespace furlong
