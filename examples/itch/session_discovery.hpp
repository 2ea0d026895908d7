// Finds when a MoldUDP64 session began. Its name does not say, and ITCH timestamps have no date. The start is the time
// of message 1, on the latest date that puts the session's newest message in the past. Every handler thus gets the same
// value. An idle session's newest message can be days old, so it keeps the start that the stream has for it.
#pragma once

#include <furlong/update.hpp>

#include <cstdint>
#include <optional>

#include "mold_packet.hpp"

namespace itch {

struct SessionTimes {
  std::int64_t midnight_ns = 0;  // What the session's timestamps count from. Both are in nanoseconds since 1970.
  std::int64_t start_ns = 0;
};

[[nodiscard]] std::int64_t get_wall_time_ns();

class SessionDiscovery {
 public:
  explicit SessionDiscovery(const MoldPacket& first_packet) : first_live_sequence_(first_packet.first_sequence) {}

  // Dates are in the time zone of the environment variable TZ.
  void add_packet(const MoldPacket& packet, std::int64_t wall_time_ns,
                  const furlong::FeedPosition& stream_position = {});

  [[nodiscard]] const std::optional<SessionTimes>& get_times() const { return times_; }
  // While get_times() is empty: the message to request, unless the session has none yet.
  [[nodiscard]] std::optional<std::uint64_t> get_missing_sequence() const;
  [[nodiscard]] std::uint64_t get_end_sequence() const { return end_sequence_; }
  // Whether the session had messages before the first packet that was received.
  [[nodiscard]] bool is_late() const { return first_live_sequence_ > 1; }

 private:
  std::uint64_t first_live_sequence_;
  std::uint64_t end_sequence_ = 1;
  // The sequences of the two timestamps. They skip empty messages, which have none.
  std::uint64_t first_sequence_ = 1;
  std::uint64_t newest_sequence_ = 0;
  std::optional<std::int64_t> first_timestamp_ns_;
  std::optional<std::int64_t> newest_timestamp_ns_;
  std::optional<SessionTimes> times_;
};

}  // namespace itch
