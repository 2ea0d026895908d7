#include "feed/live/line_racer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/racing/feed_race.hpp"

namespace furlong {

static_assert(UdpSocket::kMaxBatchesPerReceive <= DatagramQueue::kMaxBatchCount);

LineRacer::LineRacer(ClusterConfig config, std::vector<std::uint32_t> sender_addresses,
                     const std::vector<std::shared_ptr<UdpSocket>>& sockets, RacingWriter& writer)
    : config_(std::move(config)),
      sender_addresses_(std::move(sender_addresses)),
      writer_(writer),
      decoder_({config_.get_wire_name(), config_.feed_keys}, config_.feed_clock) {
  for (const std::shared_ptr<UdpSocket>& socket : sockets) {
    Line& line = lines_.emplace_back();
    line.socket = socket;
    line.buffers = socket->make_receive_buffers();
  }
}

// After a stall, the helper continues until the UdpSource has nearly drained the queues.
void LineRacer::store_report(std::int64_t now_ns, std::int64_t arrival_bound_ns) noexcept {
  if (!std::ranges::all_of(lines_, [](const Line& line) { return line.queue.get_unread_size() < kMaxBacklogSize; }))
    return;
  next_report_ns_ = now_ns + kReportIntervalNs;
  arrival_bound_ns_.store(arrival_bound_ns, std::memory_order_relaxed);
  reported_ns_.store(now_ns, std::memory_order_relaxed);
}

bool LineRacer::poll_lines() noexcept {
  if (is_locked_.load(std::memory_order_relaxed) || is_locked_.exchange(true, std::memory_order_acquire)) return false;
  if (const std::int64_t report_ns = reported_ns_.load(std::memory_order_relaxed);
      std::exchange(published_report_ns_, report_ns) != report_ns) {
    published_end_ = {};
  }
  bool has_datagrams = false;
  for (Line& line : lines_) {
    has_datagrams = receive_datagrams(line) || has_datagrams;
    line.queue.visit_pushed_datagrams([this](auto... arguments) { return publish_datagram(arguments...); });
  }
  is_locked_.store(false, std::memory_order_release);
  return has_datagrams;
}

bool LineRacer::receive_datagrams(Line& line) noexcept {
  if (!line.queue.has_space()) return false;
  const std::int64_t arrival_bound_ns = std::max(line.drained_ns, arrival_bound_ns_.load(std::memory_order_relaxed));
  const std::int64_t start_ns = get_time_ns();
  const ReceiveResult result = line.socket->receive(*line.buffers);
  if (result.is_drained) line.drained_ns = start_ns;
  if (result.batches.empty()) return false;
  line.queue.push_batches(result.batches, arrival_bound_ns);
  return true;
}

bool LineRacer::publish_datagram(std::span<const std::byte> bytes, const Endpoint& source,
                                 std::int64_t arrival_ns) noexcept {
  FeedBatch datagram;
  if (std::ranges::find(sender_addresses_, source.address) == sender_addresses_.end() ||
      decoder_.decode_header(bytes, datagram) != FeedDropReason::kNone) {
    return true;
  }
  const FeedPosition end{static_cast<std::uint64_t>(datagram.session_start_ns),
                         datagram.first_sequence + datagram.updates.size()};
  const bool is_repeat = !datagram.updates.empty() && end.session_id == published_end_.session_id &&
                         end.next_sequence <= published_end_.next_sequence;
  if (is_repeat || decoder_.verify_datagram(bytes) != FeedDropReason::kNone ||
      decoder_.decode_updates(bytes) != FeedDropReason::kNone) {
    return true;
  }
  datagram.arrival_time_ns = arrival_ns;
  if (!race_feed_batch(writer_, Racer::kHelper, config_, datagram, get_time_ns())) return false;
  if (!datagram.updates.empty()) published_end_ = end;
  return true;
}

}  // namespace furlong
