// Finds when a MoldUDP64 session began. Its name does not say, and ITCH timestamps have no date. The start is the time
// of message 1, on the latest date that puts the session's newest message in the past. Every handler thus gets the same
// value, however late it starts.
#pragma once

#include <cstdint>
#include <optional>

#include "mold_packet.hpp"

namespace itch {

struct SessionTimes {
  std::int64_t midnight_ns = 0;  // What the session's timestamps count from. Both are in nanoseconds since 1970.
  std::int64_t start_ns = 0;
};

class SessionDiscovery {
 public:
  explicit SessionDiscovery(const MoldPacket& first_packet) : is_late_(first_packet.first_sequence > 1) {}

  // Dates are in the time zone of the environment variable TZ.
  void add_packet(const MoldPacket& packet, std::int64_t wall_time_ns);

  [[nodiscard]] const std::optional<SessionTimes>& get_times() const { return times_; }
  // While get_times() is empty: the message to request, unless the session has none yet.
  [[nodiscard]] std::optional<std::uint64_t> get_missing_sequence() const;
  [[nodiscard]] std::uint64_t get_end_sequence() const { return end_sequence_; }
  // Whether the session had messages before the first packet that was received.
  [[nodiscard]] bool is_late() const { return is_late_; }

 private:
  bool is_late_;
  std::uint64_t end_sequence_ = 1;
  std::optional<std::int64_t> first_timestamp_ns_;
  std::optional<std::int64_t> newest_timestamp_ns_;
  std::optional<SessionTimes> times_;
};

}  // namespace itch
