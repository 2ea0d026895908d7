#include "session.hpp"

#include <utility>

#include "log.hpp"

namespace itch {

Session::Session(furlong::Publisher& publisher, std::string_view name, const SessionDiscovery& discovery,
                 const SnapshotServer* snapshot_server, std::int64_t arrival_time_ns)
    : publisher_(publisher),
      name_(name),
      times_(discovery.get_times().value()),
      first_new_sequence_(discovery.get_end_sequence()),
      normalizer_(times_.midnight_ns, snapshot_server == nullptr, publisher.get_book_depth()),
      sequencer_(std::bind_front(&Session::publish_message, this)),
      // The stream keeps the first snapshot after a feed gap, so a handler that has the volumes must be first.
      snapshot_check_interval_ns_((snapshot_server == nullptr ? 5 : 100) * furlong::kMillisecondNs) {
  sequencer_.announce_messages(discovery.get_end_sequence(), arrival_time_ns);
  if (snapshot_server != nullptr) {
    snapshot_client_.emplace(*snapshot_server, name, furlong::get_time_ns());
  } else {
    feed_time_ns_ = times_.start_ns;
    sequencer_.start_delivery(1);  // The publisher drops whatever the stream already has.
  }
}

// A timestamp has no date, so a message of a later day's session with the same name appears to be about a day old.
void Session::check_packet_date(const MoldPacket& packet, bool is_live, std::int64_t now_ns) const {
  if (!is_live && packet.first_sequence < first_new_sequence_) return;  // A rewind may have any age.
  constexpr std::int64_t kMaxLineDelayNs = furlong::kSecondNs * 12 * 3600;
  const std::int64_t min_timestamp_ns = now_ns + wall_clock_offset_ns_ - kMaxLineDelayNs - times_.midnight_ns;
  if (packet.find_first_timestamp_ns().value_or(min_timestamp_ns) < min_timestamp_ns) {
    throw std::runtime_error("sequence=" + std::to_string(packet.first_sequence) +
                             " is of a later day than its session");
  }
}

void Session::add_packet(const MoldPacket& packet, std::int64_t arrival_time_ns) {
  check_repeated_packet(packet);
  sequencer_.add_packet(packet, arrival_time_ns);
  // Only the exchange can state that nothing has happened. Its heartbeats have no timestamp, and a slower line's
  // can arrive after a later message.
  if (packet.is_heartbeat() && packet.first_sequence == sequencer_.get_next_sequence() && !sequencer_.find_hole()) {
    log_refusal(publisher_.publish_heartbeat({.session_start_ns = times_.start_ns,
                                              .next_sequence = packet.first_sequence,
                                              .arrival_time_ns = arrival_time_ns}));
  }
}

void Session::run_periodic_work(std::int64_t now_ns) {
  if (snapshot_client_) return receive_snapshot(now_ns);
  if (now_ns < next_snapshot_check_ns_) return;
  next_snapshot_check_ns_ = now_ns + snapshot_check_interval_ns_;
  const bool needs_snapshot = publisher_.needs_snapshot();
  if (std::exchange(was_snapshot_needed_, needs_snapshot) && needs_snapshot)
    load_snapshot(sequencer_.get_next_sequence());
}

void Session::publish_message(std::uint64_t sequence, std::string_view message, std::int64_t arrival_time_ns) {
  std::span<const furlong::Update> updates;
  if (!message.empty()) {
    feed_time_ns_ = std::max(feed_time_ns_, times_.midnight_ns + read_timestamp_ns(message));
    updates = normalizer_.apply_message(message);
  } else if (feed_time_ns_ == furlong::kNoFeedTime) {
    // An empty message has its predecessor's time, which a snapshot does not state. The snapshot also holds after it.
    return load_snapshot(sequence + 1);
  }
  log_refusal(publisher_.publish_message({.session_start_ns = times_.start_ns,
                                          .sequence = sequence,
                                          .feed_time_ns = feed_time_ns_,
                                          .arrival_time_ns = arrival_time_ns,
                                          .updates = updates}));
}

void Session::load_snapshot(std::uint64_t next_sequence) {
  if (next_sequence > 1)
    log_refusal(publisher_.load_snapshot({times_.start_ns, next_sequence, normalizer_.make_snapshot()}));
}

void Session::receive_snapshot(std::int64_t now_ns) {
  const std::optional<std::uint64_t> next_sequence =
      snapshot_client_->receive_messages([&](std::string_view message) { normalizer_.apply_message(message); }, now_ns);
  if (!next_sequence) return;
  snapshot_client_.reset();
  load_snapshot(*next_sequence);
  sequencer_.start_delivery(*next_sequence);
}

// The sequencer drops repeats, so the publisher cannot see that the exchange has begun again under the same name. After
// a restart, the handler finds the new message 1 and with it a later session.
void Session::check_repeated_packet(const MoldPacket& packet) const {
  constexpr std::int64_t kMaxTimestampJitterNs = 100 * furlong::kMillisecondNs;
  if (packet.first_sequence >= sequencer_.get_next_sequence() || feed_time_ns_ == furlong::kNoFeedTime) return;
  const std::optional<std::int64_t> timestamp_ns = packet.find_first_timestamp_ns();
  if (timestamp_ns && times_.midnight_ns + *timestamp_ns > feed_time_ns_ + kMaxTimestampJitterNs) {
    throw std::runtime_error("sequence=" + std::to_string(packet.first_sequence) +
                             " was sent again with a later timestamp");
  }
}

// At most one line a second, because the same cause usually affects every call.
void Session::log_refusal(furlong::PublishResult result) {
  if (result == furlong::PublishResult::kAccepted || furlong::get_time_ns() < next_log_time_ns_) return;
  next_log_time_ns_ = furlong::get_time_ns() + furlong::kSecondNs;
  write_line(STDERR_FILENO, "refused: " + std::string(furlong::describe_result(result)));
}

}  // namespace itch
