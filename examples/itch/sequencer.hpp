// Merges line A, line B and retransmissions into each message once, in order.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "mold_packet.hpp"

namespace itch {

class Sequencer {
 public:
  // arrival_time_ns is when the message, or any later one, was first known to exist. A retransmitted message thus has
  // the time of the packet that revealed its loss.
  using Callback = std::function<void(std::uint64_t sequence, std::string_view message, std::int64_t arrival_time_ns)>;

  struct Hole {
    std::uint64_t first_sequence;
    std::uint64_t message_count;
    std::int64_t detection_time_ns;
  };

  // It holds every packet until start_delivery.
  explicit Sequencer(Callback on_message) : on_message_(std::move(on_message)) {}

  void start_delivery(std::uint64_t next_sequence);
  void add_packet(const MoldPacket& packet, std::int64_t arrival_time_ns);
  // Records that the messages below end_sequence exist.
  void announce_messages(std::uint64_t end_sequence, std::int64_t arrival_time_ns);

  // 0 before start_delivery.
  [[nodiscard]] std::uint64_t get_next_sequence() const { return next_sequence_; }
  // The missing messages that block delivery.
  [[nodiscard]] std::optional<Hole> find_hole() const;

 private:
  static constexpr std::size_t kMaxHeldPacketCount = 65536;  // Later ones are dropped, and requested again.

  struct Announcement {
    std::uint64_t end_sequence;
    std::int64_t arrival_time_ns;
  };

  void deliver_packet(const MoldPacket& packet);
  void deliver_held_packets();
  void set_next_sequence(std::uint64_t next_sequence);

  Callback on_message_;
  std::uint64_t next_sequence_ = 0;
  std::deque<Announcement> announcements_;             // Ascending, and each end_sequence is above next_sequence_.
  std::map<std::uint64_t, std::string> held_packets_;  // By first sequence.
};

}  // namespace itch
