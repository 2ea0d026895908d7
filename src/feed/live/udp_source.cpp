#include "feed/live/udp_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "core/stream_name.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

std::uint32_t select_address(std::string_view key, const std::string& interface_name, const HostConfig& host) {
  if (interface_name.empty()) return host.address;
  if (const std::optional<std::uint32_t> address = find_interface_address(interface_name)) return *address;
  throw std::runtime_error(
      fmt::format(R"(feed.{} = "{}": this machine has no such interface with an IPv4 address)", key, interface_name));
}

}  // namespace

UdpSource::UdpSource(const FeedConfig& config, const ClusterConfig& cluster, const HostConfig& host, Counters* counters)
    : stream_id_(get_stream_id(cluster.stream)),
      sender_addresses_(config.sender_addresses),
      counters_(counters),
      arbiter_(config.hold_timeout_ns) {
  open_line(config.line_a, select_address("line_a_interface", config.line_a_interface, host),
            cluster.socket_buffer_bytes);
  if (config.line_b.port == 0) return;
  open_line(config.line_b, select_address("line_b_interface", config.line_b_interface, host),
            cluster.socket_buffer_bytes);
}

void UdpSource::open_line(const Endpoint& endpoint, std::uint32_t interface_address, int buffer_bytes) {
  if (endpoint.address != 0 && !is_multicast_address(endpoint.address)) interface_address = endpoint.address;
  Line& line = lines_.emplace_back(Line{lines_.empty() ? Counter::kFeedLineADatagrams : Counter::kFeedLineBDatagrams});
  line.arrival_bound_ns = line.next_arrival_bound_ns = get_time_ns();
  line.interface = find_interface(interface_address).value_or(NetworkInterface{});
  line.is_coalescing = !has_gro_flush_timeout(line.interface);
  line.socket = std::make_unique<UdpSocket>(
      SocketOptions{.host_address = interface_address,
                    .local_endpoint = {endpoint.address != 0 ? endpoint.address : interface_address, endpoint.port},
                    .is_coalescing_allowed = line.is_coalescing,
                    .receive_buffer_bytes = buffer_bytes});
}

bool UdpSource::check_input() {
  for (Line& line : lines_) {
    if (is_interface_replaced(line.interface)) {
      get_logger()->error("the feed's interface={} was replaced", line.interface.name);
      return false;
    }
    if (!line.is_coalescing || !has_gro_flush_timeout(line.interface)) continue;
    get_logger()->info("interface={} has a gro_flush_timeout, so the feed is read without UDP_GRO",
                       line.interface.name);
    line.is_coalescing = false;
    line.socket->disable_coalescing();
  }
  return true;
}

std::int64_t UdpSource::update_arrival_bound_ns() noexcept {
  const std::int64_t bound_ns = std::min(lines_.front().arrival_bound_ns, lines_.back().arrival_bound_ns);
  if (bound_ns != data_bound_ns_) previous_data_bound_ns_ = std::exchange(data_bound_ns_, bound_ns);
  return can_read_empty_with_data_ ? previous_data_bound_ns_ : bound_ns;
}

// The lines take turns, so that neither starves the other, and a message is returned before the other line is read.
const FeedBatch* UdpSource::poll(std::int64_t now_ns) noexcept {
  const FeedBatch* message = arbiter_.take_message(get_scanned_time_ns(now_ns));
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
    const std::int64_t arrival_bound_ns = update_arrival_bound_ns();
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
