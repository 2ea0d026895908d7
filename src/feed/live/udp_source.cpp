#include "feed/live/udp_source.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "core/stream_name.hpp"
#include "feed/wall_clock.hpp"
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
      arbiter_(config.hold_timeout_ns, get_wall_time_ns) {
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
  line.socket = std::make_unique<UdpSocket>(
      SocketOptions{.host_address = interface_address,
                    .local_endpoint = {endpoint.address != 0 ? endpoint.address : interface_address, endpoint.port},
                    .receive_buffer_bytes = buffer_bytes});
}

bool UdpSource::check_input() {
  for (Line& line : lines_) {
    if (is_interface_replaced(line.interface)) {
      get_logger()->error("the feed's interface={} was replaced", line.interface.name);
      return false;
    }
  }
  return true;
}

// The lines take turns of one receive call, so that neither starves the other.
const FeedBatch* UdpSource::poll(std::int64_t now_ns) noexcept {
  for (std::size_t turn_count = 0;;) {
    if (const FeedBatch* const message = arbiter_.take_message(get_scanned_time_ns(now_ns))) return message;
    if (Line& line = lines_[line_index_]; !line.batches.empty() && !line.is_blocked) {
      offer_datagrams(line, now_ns);
      continue;
    }
    if (turn_count++ == lines_.size()) return nullptr;
    line_index_ = line_index_ + 1 == lines_.size() ? 0 : line_index_ + 1;
    read_line(lines_[line_index_], now_ns);
  }
}

bool UdpSource::has_backlog() const noexcept { return !std::ranges::all_of(lines_, &Line::is_drained); }

void UdpSource::read_line(Line& line, std::int64_t now_ns) noexcept {
  line.is_blocked = false;
  if (!line.batches.empty()) return;
  const ReceiveResult result = line.socket->receive();
  line.batches = result.batches;
  line.is_drained = result.is_drained;
  if (result.is_drained) line.next_arrival_bound_ns = std::max(line.next_arrival_bound_ns, now_ns);
  if (line.batches.empty()) line.arrival_bound_ns = line.next_arrival_bound_ns;
}

// Up to the first that is not a repeat.
void UdpSource::offer_datagrams(Line& line, std::int64_t now_ns) noexcept {
  for (bool is_new = false; !is_new && !line.batches.empty();) {
    const auto& [batch, source] = line.batches.front();
    const auto bytes =
        batch.bytes.subspan(line.batch_offset, std::min(batch.datagram_size, batch.bytes.size() - line.batch_offset));
    FeedBatch datagram;
    FeedDropReason reason = std::ranges::find(sender_addresses_, source.address) != sender_addresses_.end()
                                ? decode_feed_header(bytes, stream_id_, datagram)
                                : FeedDropReason::kSender;
    is_new = reason == FeedDropReason::kNone && !arbiter_.is_repeat(datagram);
    if (is_new && !has_valid_feed_checksum(bytes)) reason = FeedDropReason::kChecksum;
    if (reason == FeedDropReason::kNone) [[likely]] {
      datagram.arrival_time_ns = std::min(lines_.front().arrival_bound_ns, lines_.back().arrival_bound_ns);
      line.is_blocked = is_new && arbiter_.add_datagram(datagram, now_ns) == LineArbiter::Result::kRetry;
      if (line.is_blocked) return;
      increment_counter(line.datagram_counter);
    } else {
      count_drop(reason, source);
    }
    line.batch_offset += bytes.size();
    if (line.batch_offset != batch.bytes.size()) continue;
    line.batch_offset = 0;
    line.batches = line.batches.subspan(1);
  }
  if (line.batches.empty()) line.arrival_bound_ns = line.next_arrival_bound_ns;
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
    if (!line.is_blocked) scanned_ns = std::min(scanned_ns, line.arrival_bound_ns);
  }
  return scanned_ns;
}

}  // namespace furlong
