#include "feed/live/udp_source.hpp"

#include <algorithm>

#include "core/stream_name.hpp"
#include "os/logger.hpp"

namespace furlong {

UdpSource::UdpSource(const FeedConfig& config, const ClusterConfig& cluster, const HostConfig& host, Counters* counters)
    : stream_id_(get_stream_id(cluster.stream)),
      sender_addresses_(config.sender_addresses),
      counters_(counters),
      arbiter_(config.hold_timeout_ns) {
  for (const Endpoint& endpoint : {config.line_a, config.line_b}) {
    if (endpoint.port == 0) continue;
    const Counter datagram_counter = lines_.empty() ? Counter::kFeedLineADatagrams : Counter::kFeedLineBDatagrams;
    Line& line = lines_.emplace_back(Line{datagram_counter});
    line.arrival_bound_ns = line.next_arrival_bound_ns = get_time_ns();
    line.socket = std::make_unique<UdpSocket>(
        SocketOptions{.host_address = host.address,
                      .local_endpoint = {endpoint.address != 0 ? endpoint.address : host.address, endpoint.port},
                      .receive_buffer_bytes = cluster.socket_buffer_bytes});
  }
}

// The lines take turns, so that neither starves the other, and a message is returned before the other line is read.
const FeedMessage* UdpSource::poll(std::int64_t now_ns) noexcept {
  const FeedMessage* message = arbiter_.take_message(get_scanned_time_ns(now_ns));
  for (std::size_t count = 0; message == nullptr && count < lines_.size(); ++count) {
    read_line(lines_[next_line_index_], now_ns);
    next_line_index_ = (next_line_index_ + 1) % lines_.size();
    message = arbiter_.take_message(get_scanned_time_ns(now_ns));
  }
  return message;
}

bool UdpSource::has_backlog() const noexcept { return !std::ranges::all_of(lines_, &Line::is_drained); }

void UdpSource::read_line(Line& line, std::int64_t now_ns) noexcept {
  if (line.batches.empty()) {
    const ReceiveResult result = line.socket->receive();
    line.batches = result.batches;
    line.is_drained = result.is_drained;
    if (result.is_drained) line.next_arrival_bound_ns = std::max(line.next_arrival_bound_ns, now_ns);
  }
  for (; !line.batches.empty(); line.batches = line.batches.subspan(1), line.batch_offset = 0) {
    const auto& [batch, source] = line.batches.front();
    for (; line.batch_offset < batch.bytes.size(); line.batch_offset += batch.datagram_size) {
      const std::size_t size = std::min(batch.datagram_size, batch.bytes.size() - line.batch_offset);
      if (!offer_datagram(line, batch.bytes.subspan(line.batch_offset, size), source, now_ns)) return;
    }
  }
  line.arrival_bound_ns = line.next_arrival_bound_ns;
}

bool UdpSource::offer_datagram(const Line& line, std::span<const std::byte> bytes, const Endpoint& source,
                               std::int64_t now_ns) noexcept {
  FeedDatagram datagram;
  FeedDropReason reason = std::ranges::find(sender_addresses_, source.address) != sender_addresses_.end()
                              ? decode_feed_datagram(bytes, stream_id_, datagram)
                              : FeedDropReason::kSender;
  if (reason == FeedDropReason::kNone) [[likely]] {
    const std::int64_t arrival_bound_ns = std::min(lines_.front().arrival_bound_ns, lines_.back().arrival_bound_ns);
    const LineArbiter::Result result = arbiter_.add_datagram(datagram, arrival_bound_ns, now_ns, &line - lines_.data());
    if (result == LineArbiter::Result::kConsumed) increment_counter(line.datagram_counter);
    return result == LineArbiter::Result::kConsumed;
  }
  count_drop(reason, source);
  return true;
}

// Only the first drop for each reason is logged, which bounds the time that logging takes from the publishing thread.
void UdpSource::count_drop(FeedDropReason reason, const Endpoint& source) noexcept {
  increment_counter(Counter::kFeedDatagramsDropped);
  if (drop_counts_[static_cast<std::size_t>(reason)]++ != 0) return;
  get_logger()->warn("dropped a feed datagram from {}, and will only count further ones: {}", format_endpoint(source),
                     describe_reason(reason));
}

// A line that waits for space in the arbiter does not hold back the timeout that makes the space.
std::int64_t UdpSource::get_scanned_time_ns(std::int64_t now_ns) const noexcept {
  std::int64_t scanned_ns = now_ns;
  for (const Line& line : lines_) {
    if (line.batches.empty()) scanned_ns = std::min(scanned_ns, line.arrival_bound_ns);
  }
  return scanned_ns;
}

}  // namespace furlong
