#include "sequencer.hpp"

namespace itch {

void Sequencer::start_delivery(std::uint64_t next_sequence) {
  set_next_sequence(next_sequence);
  deliver_held_packets();
}

void Sequencer::add_packet(const MoldPacket& packet, std::int64_t arrival_time_ns) {
  announce_messages(packet.end_sequence, arrival_time_ns);
  if (packet.first_sequence <= next_sequence_) {
    deliver_packet(packet);
    deliver_held_packets();
  } else if (!packet.is_heartbeat()) {
    held_packets_.try_emplace(packet.first_sequence, packet.datagram);
    if (held_packets_.size() > kMaxHeldPacketCount) held_packets_.erase(std::prev(held_packets_.end()));
  }
}

void Sequencer::announce_messages(std::uint64_t end_sequence, std::int64_t arrival_time_ns) {
  if (end_sequence <= (announcements_.empty() ? next_sequence_ : announcements_.back().end_sequence)) return;
  if (announcements_.size() < kMaxHeldPacketCount) {
    announcements_.push_back({end_sequence, arrival_time_ns});
  } else {
    announcements_.back().end_sequence = end_sequence;  // An earlier arrival time is always safe.
  }
}

std::optional<Sequencer::Hole> Sequencer::find_hole() const {
  if (next_sequence_ == 0 || announcements_.empty()) return std::nullopt;
  const std::uint64_t end_sequence =
      held_packets_.empty() ? announcements_.back().end_sequence : held_packets_.begin()->first;
  return Hole{next_sequence_, end_sequence - next_sequence_, announcements_.front().arrival_time_ns};
}

void Sequencer::deliver_packet(const MoldPacket& packet) {
  packet.visit_messages([&](std::uint64_t sequence, std::string_view message) {
    if (sequence != next_sequence_) return;
    on_message_(sequence, message, announcements_.front().arrival_time_ns);
    set_next_sequence(sequence + 1);
  });
}

void Sequencer::deliver_held_packets() {
  while (!held_packets_.empty() && held_packets_.begin()->first <= next_sequence_) {
    deliver_packet(MoldPacket::parse(held_packets_.begin()->second).value());
    held_packets_.erase(held_packets_.begin());
  }
}

void Sequencer::set_next_sequence(std::uint64_t next_sequence) {
  next_sequence_ = next_sequence;
  while (!announcements_.empty() && announcements_.front().end_sequence <= next_sequence) announcements_.pop_front();
}

}  // namespace itch
