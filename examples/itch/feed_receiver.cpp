#include "feed_receiver.hpp"

#include <chrono>
#include <iostream>

namespace itch {
namespace {

constexpr std::int64_t kLineSkewNs = 200 * furlong::kMicrosecondNs;  // How long the other line has to fill a hole.
constexpr std::int64_t kRequestTimeoutNs = 10 * furlong::kMillisecondNs;

}  // namespace

FeedReceiver::FeedReceiver(const Options& options, furlong::Publisher& publisher)
    : options_(options), publisher_(publisher) {
  sockets_.emplace_back(SOCK_DGRAM, options.request_server);
  for (const sockaddr_in& line : options.lines) sockets_.emplace_back(line, options.local_address);
  for (const Socket& socket : sockets_) poll_descriptors_.push_back({socket.get_descriptor(), POLLIN, 0});
}

bool FeedReceiver::poll_sockets() {
  const std::int64_t now_ns = furlong::get_time_ns();
  bool has_received = false;
  for (const Socket& socket : sockets_) {
    const std::optional<std::string_view> datagram = socket.receive_bytes(buffer_);
    if (!datagram) continue;
    has_received = true;
    if (const std::optional<MoldPacket> packet = MoldPacket::parse(*datagram)) add_packet(*packet);
  }
  if (!has_received) empty_time_ns_ = now_ns;
  if (session_) {
    const std::optional<Sequencer::Hole> hole = session_->find_hole();
    if (hole && now_ns - hole->detection_time_ns >= kLineSkewNs) {
      request_messages(session_->get_name(), hole->first_sequence, hole->message_count);
    }
    session_->run_periodic_work(now_ns, options_.restatement_period_ns);
  }
  return has_received;
}

void FeedReceiver::wait_for_datagram(std::int64_t timeout_ns) {
  const timespec timeout{timeout_ns / furlong::kSecondNs, timeout_ns % furlong::kSecondNs};
  ppoll(poll_descriptors_.data(), poll_descriptors_.size(), &timeout, nullptr);
}

void FeedReceiver::add_packet(const MoldPacket& packet) {
  const auto is_current = [&] { return session_ && session_->get_name() == packet.session_name; };
  if (!is_current()) discover_session(packet);
  if (is_current()) session_->add_packet(packet, empty_time_ns_);
}

void FeedReceiver::discover_session(const MoldPacket& packet) {
  SessionDiscovery& discovery = discoveries_.try_emplace(std::string(packet.session_name), packet).first->second;
  discovery.add_packet(packet, std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count());
  if (const std::optional<std::uint64_t> sequence = discovery.get_missing_sequence()) {
    request_messages(packet.session_name, *sequence, 1);
  }
  if (!discovery.get_times() || (session_ && discovery.get_times()->start_ns <= session_->get_start_ns())) return;
  const bool uses_snapshot = options_.snapshot_server && !session_ && discovery.is_late();
  session_.emplace(publisher_, packet.session_name, discovery, uses_snapshot ? &*options_.snapshot_server : nullptr,
                   empty_time_ns_);
  std::cerr << "session_start_ns=" << session_->get_start_ns()
            << (uses_snapshot ? ", from a snapshot\n" : ", from message 1\n");
}

// One request is outstanding at a time.
void FeedReceiver::request_messages(std::string_view session_name, std::uint64_t first_sequence,
                                    std::uint64_t message_count) {
  const std::int64_t now_ns = furlong::get_time_ns();
  if (first_sequence == requested_sequence_ && now_ns - request_time_ns_ < kRequestTimeoutNs) return;
  requested_sequence_ = first_sequence;
  request_time_ns_ = now_ns;
  // A request that cannot be sent is repeated like one that was lost.
  static_cast<void>(sockets_.front().send_bytes(encode_request(session_name, first_sequence, message_count)));
}

}  // namespace itch
