#include "feed_receiver.hpp"

#include "log.hpp"

namespace itch {
namespace {

constexpr std::int64_t kLineSkewNs = 200 * furlong::kMicrosecondNs;  // How long the other line has to fill a hole.
constexpr std::int64_t kLineTimeoutNs = 2 * furlong::kSecondNs;      // Two heartbeat intervals.
constexpr std::int64_t kSessionTimeoutNs = 5 * furlong::kSecondNs;   // After that, a name can be a new session's.
constexpr std::int64_t kStreamRecoveryNs = furlong::kSecondNs;  // For a new publisher to receive the stream's state.

}  // namespace

FeedReceiver::FeedReceiver(const Options& options, furlong::Publisher& publisher)
    : options_(options), publisher_(publisher) {
  sockets_.emplace_back(SOCK_DGRAM, options.request_server);
  for (const sockaddr_in& line : options.lines) sockets_.emplace_back(line, options.local_address);
  for (const Socket& socket : sockets_) poll_descriptors_.push_back({socket.get_descriptor(), POLLIN, 0});
  activity_times_ns_.resize(sockets_.size(), start_time_ns_);
}

bool FeedReceiver::poll_sockets() {
  const std::int64_t now_ns = furlong::get_time_ns();
  bool has_received = false;
  for (std::size_t next_index = 0; const Socket& socket : sockets_) {
    const std::size_t index = next_index++;
    const std::optional<std::string_view> datagram = socket.receive_bytes(buffer_);
    if (!datagram) continue;
    has_received = true;
    activity_times_ns_[index] = now_ns;
    if (const std::optional<MoldPacket> packet = MoldPacket::parse(*datagram)) add_packet(*packet, index != 0, now_ns);
  }
  if (!has_received) empty_time_ns_ = now_ns;
  renew_memberships(now_ns);
  if (session_) {
    const std::optional<Sequencer::Hole> hole = session_->find_hole();
    if (hole && now_ns - hole->detection_time_ns >= kLineSkewNs) {
      request_messages(session_->get_name(), request_window_, {hole->first_sequence, hole->message_count}, now_ns);
    }
    session_->run_periodic_work(now_ns);
  }
  return has_received;
}

void FeedReceiver::wait_for_datagram(std::int64_t timeout_ns) {
  const timespec timeout{timeout_ns / furlong::kSecondNs, timeout_ns % furlong::kSecondNs};
  ppoll(poll_descriptors_.data(), poll_descriptors_.size(), &timeout, nullptr);
}

void FeedReceiver::add_packet(const MoldPacket& packet, bool is_live, std::int64_t now_ns) {
  const auto is_current = [&] { return session_ && session_->get_name() == packet.session_name; };
  if (!is_current()) discover_session(packet, now_ns);
  if (!is_current()) return;
  session_->check_packet_date(packet, is_live, now_ns);
  session_->add_packet(packet, empty_time_ns_);
}

void FeedReceiver::discover_session(const MoldPacket& packet, std::int64_t now_ns) {
  // The date of an idle session depends on the stream's position.
  if (packet.is_heartbeat() && packet.first_sequence > 1 && now_ns - start_time_ns_ < kStreamRecoveryNs) return;
  std::erase_if(known_sessions_,
                [&](const auto& entry) { return now_ns - entry.second.packet_time_ns > kSessionTimeoutNs; });
  auto& [discovery, packet_time_ns, request_window] =
      known_sessions_.try_emplace(std::string(packet.session_name), KnownSession{SessionDiscovery(packet)})
          .first->second;
  packet_time_ns = now_ns;
  discovery.add_packet(packet, get_wall_time_ns(), publisher_.get_feed_position());
  if (const std::optional<std::uint64_t> sequence = discovery.get_missing_sequence()) {
    request_messages(packet.session_name, request_window, {*sequence, 1}, now_ns);
  }
  if (!discovery.get_times() || (session_ && discovery.get_times()->start_ns <= session_->get_start_ns())) return;
  request_window_ = {};
  const bool uses_snapshot = options_.snapshot_server && !session_ && discovery.is_late();
  session_.emplace(publisher_, packet.session_name, discovery, uses_snapshot ? &*options_.snapshot_server : nullptr,
                   empty_time_ns_);
  write_line(STDERR_FILENO, "session_start_ns=" + std::to_string(session_->get_start_ns()) +
                                (uses_snapshot ? ", from a snapshot" : ", from message 1"));
}

void FeedReceiver::request_messages(std::string_view session_name, RequestWindow& window, MessageRange range,
                                    std::int64_t now_ns) {
  while (const std::optional<MessageRange> request = window.take_request(range, now_ns)) {
    // A request that cannot be sent is repeated like one that was lost.
    static_cast<void>(
        sockets_.front().send_bytes(encode_request(session_name, request->first_sequence, request->message_count)));
  }
}

void FeedReceiver::renew_memberships(std::int64_t now_ns) {
  auto socket = sockets_.begin();
  for (std::size_t index = 1; ++socket != sockets_.end(); ++index) {
    if (now_ns - activity_times_ns_[index] < kLineTimeoutNs) continue;
    activity_times_ns_[index] = now_ns;
    socket->renew_membership();
  }
}

}  // namespace itch
