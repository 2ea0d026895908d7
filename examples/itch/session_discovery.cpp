#include "session_discovery.hpp"

#include <furlong/clock.hpp>

#include <chrono>
#include <ctime>

namespace itch {
namespace {

// How far this host's wall clock may be behind the exchange's without a wrong date.
constexpr std::int64_t kClockToleranceNs = 60 * furlong::kSecondNs;

// The last local midnight that is not after time_ns.
std::int64_t find_midnight_ns(std::int64_t time_ns) {
  const std::time_t seconds = time_ns / furlong::kSecondNs;
  std::tm date{};
  localtime_r(&seconds, &date);
  date.tm_hour = date.tm_min = date.tm_sec = 0;
  date.tm_isdst = -1;
  return std::mktime(&date) * furlong::kSecondNs;
}

}  // namespace

std::int64_t get_wall_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void SessionDiscovery::add_packet(const MoldPacket& packet, std::int64_t wall_time_ns,
                                  const furlong::FeedPosition& stream_position) {
  if (times_) return;
  if (packet.end_sequence > end_sequence_) {
    end_sequence_ = packet.end_sequence;
    newest_sequence_ = end_sequence_ - 1;
  }
  packet.visit_messages([&](std::uint64_t sequence, std::string_view message) {
    if (message.empty()) {
      if (sequence == first_sequence_) ++first_sequence_;
      if (sequence == newest_sequence_) --newest_sequence_;
      return;
    }
    if (sequence == first_sequence_) first_timestamp_ns_ = read_timestamp_ns(message);
    if (sequence == newest_sequence_) newest_timestamp_ns_ = read_timestamp_ns(message);
  });
  if (!first_timestamp_ns_ || !newest_timestamp_ns_) return;
  // The stream has this session if its start has the same time of day, to the nanosecond.
  const auto stream_midnight_ns = static_cast<std::int64_t>(stream_position.session_id - *first_timestamp_ns_);
  const bool is_idle = newest_sequence_ < first_live_sequence_;
  const bool uses_stream_date = is_idle && stream_position.next_sequence <= end_sequence_ && stream_midnight_ns > 0 &&
                                stream_midnight_ns <= wall_time_ns &&
                                find_midnight_ns(stream_midnight_ns) == stream_midnight_ns;
  const std::int64_t midnight_ns = uses_stream_date
                                       ? stream_midnight_ns
                                       : find_midnight_ns(wall_time_ns + kClockToleranceNs - *newest_timestamp_ns_);
  times_ = {midnight_ns, midnight_ns + *first_timestamp_ns_};
}

std::optional<std::uint64_t> SessionDiscovery::get_missing_sequence() const {
  if (times_ || first_sequence_ == end_sequence_) return std::nullopt;
  return first_timestamp_ns_ ? newest_sequence_ : first_sequence_;
}

}  // namespace itch
