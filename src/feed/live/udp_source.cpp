#include "feed/live/udp_source.hpp"

#include <algorithm>
#include <utility>

#include "feed/wall_clock.hpp"
#include "metrics/path_status.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kRepairPollIntervalNs = 20 * kMicrosecondNs;  // While the repair sockets are empty.

}  // namespace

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

UdpSource::UdpSource(const FeedConfig& config, const ClusterConfig& cluster, const HostConfig& host, Counters* counters,
                     std::size_t hold_capacity)
    : decoder_({cluster.get_wire_name(), cluster.feed_keys}, cluster.feed_clock),
      sender_addresses_(config.sender_addresses),
      counters_(counters),
      max_deferral_ns_(cluster.max_age_ns / 4),
      arbiter_(config.hold_timeout_ns, get_wall_time_ns, hold_capacity, get_time_ns()),
      repair_client_({cluster.get_wire_name(), cluster.feed_keys}, cluster.get_max_datagram_size(), arbiter_) {
  if (cluster.feed_clock == FeedClock::kProbed)
    prober_.emplace(EnvelopeOptions{cluster.get_wire_name(), cluster.feed_keys});
  for (SocketOptions& options : make_line_options(config, host)) {
    if (counters != nullptr) options.path = &add_path(*counters, PathKind::kFeedLine, lines_.size());
    options.is_coalescing_delay_allowed = false;
    options.receive_buffer_bytes = cluster.socket_buffer_bytes;
    Line& line =
        lines_.emplace_back(Line{lines_.empty() ? Counter::kFeedLineADatagrams : Counter::kFeedLineBDatagrams});
    line.arrival_bound_ns = line.next_arrival_bound_ns = get_time_ns();
    line.path = options.path;
    line.socket = std::make_unique<UdpSocket>(options);
    line.repair_socket = std::make_unique<RepairSocket>(options);
  }
}

// Where the age counts from the arrival, one thread must see every arrival.
std::shared_ptr<LineRacer> UdpSource::start_line_racer(const ClusterConfig& cluster, RacingWriter& writer) {
  if (cluster.feed_clock == FeedClock::kArrival) return nullptr;
  std::vector<std::shared_ptr<UdpSocket>> sockets(lines_.size());
  std::ranges::transform(lines_, sockets.begin(), &Line::socket);
  racer_ = std::make_shared<LineRacer>(cluster, sender_addresses_, sockets, writer);
  for (std::size_t index = 0; index < lines_.size(); ++index) lines_[index].racer_queue = &racer_->get_queue(index);
  return racer_;
}

void UdpSource::maintain_input() {
  for (Line& line : lines_) {
    line.socket->get_binding().follow_interface();
    line.repair_socket->follow_interface();
  }
}

// The lines take turns of one receive call. A line with a backlog of new data keeps its turn, since the other one then
// has mostly repeats, until the other's arrival bound is max_deferral_ns_ old (journal/deployed-form.md).
const FeedBatch* UdpSource::poll(std::int64_t now_ns) noexcept {
  if (racer_) racer_->report_poll(now_ns, get_arrival_bound_ns());
  bool has_polled_repairs = false;
  for (std::size_t turn_count = 0;;) {
    if (const FeedBatch* const message = arbiter_.take_message(get_scanned_time_ns(now_ns))) {
      for (Line& line : lines_) line.is_blocked = false;  // Its next datagram may fill the next hole.
      return message;
    }
    if (repair_client_.is_active() && repairs_.is_empty() && now_ns >= next_repair_poll_ns_ &&
        !std::exchange(has_polled_repairs, true)) [[unlikely]]
      poll_repairs(now_ns);
    if (!repairs_.is_empty()) [[unlikely]] {
      offer_repair(now_ns);
      continue;
    }
    if (Line& line = lines_[line_index_]; !line.datagrams.is_empty() && !line.is_blocked) {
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

bool UdpSource::has_backlog() const noexcept {
  return !std::ranges::all_of(lines_, &Line::is_drained) || (next_repair_poll_ns_ == 0 && repair_client_.is_active());
}

void UdpSource::read_line(Line& line, std::int64_t now_ns) noexcept {
  line.is_blocked = line.has_new_data = false;
  if (!line.datagrams.is_empty()) return;
  ReceiveResult result{.is_drained = false};
  if (line.racer_queue != nullptr) result.batches = line.racer_queue->receive().batches;
  if (result.batches.empty()) result = line.socket->receive();
  line.datagrams = {result.batches};
  line.is_drained = result.is_drained;
  if (result.is_drained) line.next_arrival_bound_ns = std::max(line.next_arrival_bound_ns, now_ns);
  if (line.datagrams.is_empty()) line.arrival_bound_ns = line.next_arrival_bound_ns;
}

// Up to the first that is not a repeat.
void UdpSource::offer_datagrams(Line& line, std::int64_t now_ns) noexcept {
  for (bool is_new = false; !is_new && !line.datagrams.is_empty();) {
    const Endpoint& source = line.datagrams.batches.front().source;
    const auto bytes = line.datagrams.get_datagram();
    FeedBatch datagram;
    FeedDropReason reason = is_sender(source) ? decoder_.decode_header(bytes, datagram) : FeedDropReason::kSender;
    is_new = reason == FeedDropReason::kNone && !arbiter_.is_repeat(datagram);
    // Of a healthy line's repeats, only the first of each coalesced batch is verified.
    if (is_new || (reason == FeedDropReason::kNone && (line.datagrams.offset == 0 || line.has_corruption))) {
      reason = decoder_.verify_datagram(bytes);
      line.has_corruption = line.has_corruption || reason != FeedDropReason::kNone;
      if (reason == FeedDropReason::kNone && has_repair_offer(bytes))
        repair_client_.record_offer(line_index_, source, datagram.session_start_ns, now_ns);
      if (reason == FeedDropReason::kNone && prober_)
        prober_->record_datagram(source, datagram.session_start_ns, now_ns);
    }
    if (is_new && reason == FeedDropReason::kNone) reason = decoder_.decode_updates(bytes);
    if (reason == FeedDropReason::kNone) [[likely]] {
      datagram.arrival_time_ns = get_arrival_bound_ns();
      line.is_blocked = is_new && arbiter_.add_datagram(datagram, now_ns) == LineArbiter::Result::kRetry;
      if (line.is_blocked) return;
      line.has_new_data = line.has_new_data || is_new;
      increment_counter(line.datagram_counter);
      if (line.path != nullptr) line.path->record_delivery(1, true);
    } else {
      count_drop(reason, source);
    }
    line.datagrams.pop_datagram();
  }
  if (line.datagrams.is_empty()) line.arrival_bound_ns = line.next_arrival_bound_ns;
}

void UdpSource::poll_repairs(std::int64_t now_ns) noexcept {
  next_repair_poll_ns_ = 0;
  for (repair_line_index_ = 0; repair_line_index_ != lines_.size(); ++repair_line_index_) {
    RepairSocket& socket = *lines_[repair_line_index_].repair_socket;
    repairs_ = {socket.receive()};
    if (!repairs_.is_empty()) return;
    if (const std::optional<Endpoint> endpoint = socket.take_closed_endpoint())
      repair_client_.remove_sender(repair_line_index_, *endpoint);
  }
  next_repair_poll_ns_ = now_ns + kRepairPollIntervalNs;
  const std::optional<FeedRepairClient::Request> request = repair_client_.make_request(now_ns);
  if (!request) return;
  increment_counter(Counter::kFeedRepairRequests);
  if (!lines_[request->line_index].repair_socket->send(request->destination, request->bytes))
    repair_client_.remove_sender(request->line_index, request->destination);
}

// A repair that finds no space in the arbiter is dropped, and requested again.
void UdpSource::offer_repair(std::int64_t now_ns) noexcept {
  const Endpoint source = repairs_.batches.front().source;
  const std::span<const std::byte> bytes = repairs_.get_datagram();
  repairs_.pop_datagram();
  if (get_message_type(bytes) == MessageType::kFeedRepairStatus) {
    if (is_sender(source)) repair_client_.add_status(repair_line_index_, bytes, now_ns);
    return;
  }
  FeedBatch datagram;
  const FeedDropReason reason = is_sender(source) ? decoder_.decode_datagram(bytes, datagram) : FeedDropReason::kSender;
  if (reason != FeedDropReason::kNone) return count_drop(reason, source);
  increment_counter(Counter::kFeedRepairDatagrams);
  repair_client_.record_repair(datagram, now_ns);
  datagram.arrival_time_ns = get_arrival_bound_ns();
  static_cast<void>(arbiter_.add_datagram(datagram, now_ns, true));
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
