#include "feed/live/udp_source.hpp"

#include <algorithm>
#include <utility>

#include "feed/wall_clock.hpp"
#include "metrics/path_status.hpp"
#include "os/logger.hpp"

namespace furlong {

std::vector<SocketOptions> make_line_options(const FeedConfig& feed, const HostConfig& host) {
  std::vector<SocketOptions> lines;
  for (const auto& [endpoint, interface_name] :
       {std::pair(feed.line_a, feed.line_a_interface), std::pair(feed.line_b, feed.line_b_interface)}) {
    if (endpoint.port == 0 && !lines.empty()) continue;
    SocketOptions& options = lines.emplace_back(SocketOptions{.host_address = host.address,
                                                              .local_endpoint = endpoint,
                                                              .interface_name = interface_name,
                                                              .source_addresses = feed.sender_addresses});
    if (endpoint.address == 0 || is_multicast_address(endpoint.address)) continue;
    options.host_address = endpoint.address;
    options.interface_name.clear();
  }
  if (lines.size() == 2) allow_one_failure(lines[0], lines[1]);
  return lines;
}

UdpSource::UdpSource(const FeedConfig& config, const ClusterConfig& cluster, const HostConfig& host, Counters* counters)
    : decoder_({cluster.stream, cluster.feed_keys}),
      sender_addresses_(config.sender_addresses),
      counters_(counters),
      max_deferral_ns_(cluster.max_age_ns / 4),
      arbiter_(config.hold_timeout_ns, get_wall_time_ns) {
  if (cluster.feed_clock == FeedClock::kProbed) prober_.emplace(EnvelopeOptions{cluster.stream, cluster.feed_keys});
  for (SocketOptions& options : make_line_options(config, host)) {
    if (counters != nullptr) options.path = &add_path(*counters, PathKind::kFeedLine, lines_.size());
    options.is_coalescing_delay_allowed = false;
    options.receive_buffer_bytes = cluster.socket_buffer_bytes;
    Line& line =
        lines_.emplace_back(Line{lines_.empty() ? Counter::kFeedLineADatagrams : Counter::kFeedLineBDatagrams});
    line.arrival_bound_ns = line.next_arrival_bound_ns = get_time_ns();
    line.path = options.path;
    line.socket = std::make_unique<UdpSocket>(std::move(options));
  }
}

void UdpSource::maintain_input() {
  for (Line& line : lines_) line.socket->get_binding().follow_interface();
}

// The lines take turns of one receive call. A line with a backlog of new data keeps its turn, since the other one then
// has mostly repeats, until the other's arrival bound is max_deferral_ns_ old (journal/deployed-form.md).
const FeedBatch* UdpSource::poll(std::int64_t now_ns) noexcept {
  for (std::size_t turn_count = 0;;) {
    if (const FeedBatch* const message = arbiter_.take_message(get_scanned_time_ns(now_ns))) {
      for (Line& line : lines_) line.is_blocked = false;  // Its next datagram may fill the next hole.
      return message;
    }
    if (Line& line = lines_[line_index_]; !line.batches.empty() && !line.is_blocked) {
      offer_datagrams(line, now_ns);
      continue;
    }
    if (turn_count++ == lines_.size()) return nullptr;
    const std::size_t next_index = line_index_ + 1 == lines_.size() ? 0 : line_index_ + 1;
    const Line& line = lines_[line_index_];
    const bool is_leading = line.has_new_data && !line.is_drained && !line.is_blocked;
    if (!is_leading || now_ns - lines_[next_index].arrival_bound_ns >= max_deferral_ns_) line_index_ = next_index;
    read_line(lines_[line_index_], now_ns);
  }
}

bool UdpSource::has_backlog() const noexcept { return !std::ranges::all_of(lines_, &Line::is_drained); }

void UdpSource::read_line(Line& line, std::int64_t now_ns) noexcept {
  line.is_blocked = line.has_new_data = false;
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
                                ? decoder_.decode_header(bytes, datagram)
                                : FeedDropReason::kSender;
    is_new = reason == FeedDropReason::kNone && !arbiter_.is_repeat(datagram);
    // Of a healthy line's repeats, only the first of each coalesced batch is verified.
    if (is_new || (reason == FeedDropReason::kNone && (line.batch_offset == 0 || line.has_corruption))) {
      reason = decoder_.verify_datagram(bytes);
      line.has_corruption = line.has_corruption || reason != FeedDropReason::kNone;
    }
    if (is_new && reason == FeedDropReason::kNone) reason = decoder_.decode_updates(bytes);
    if (reason == FeedDropReason::kNone) [[likely]] {
      datagram.arrival_time_ns = std::min(lines_.front().arrival_bound_ns, lines_.back().arrival_bound_ns);
      line.is_blocked = is_new && arbiter_.add_datagram(datagram, now_ns) == LineArbiter::Result::kRetry;
      if (line.is_blocked) return;
      line.has_new_data = line.has_new_data || is_new;
      if (is_new && prober_) prober_->record_datagram(line_index_, source, datagram.session_start_ns);
      increment_counter(line.datagram_counter);
      if (line.path != nullptr) line.path->record_delivery(1, true);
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
