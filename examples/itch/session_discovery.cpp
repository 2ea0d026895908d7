#include "session_discovery.hpp"

#include <furlong/clock.hpp>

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

void SessionDiscovery::add_packet(const MoldPacket& packet, std::int64_t wall_time_ns) {
  if (times_) return;
  end_sequence_ = std::max(end_sequence_, packet.end_sequence);
  packet.visit_messages([&](std::uint64_t sequence, std::string_view message) {
    if (sequence == 1) first_timestamp_ns_ = read_timestamp_ns(message);
    if (sequence == end_sequence_ - 1) newest_timestamp_ns_ = read_timestamp_ns(message);
  });
  if (!first_timestamp_ns_ || !newest_timestamp_ns_) return;
  const std::int64_t midnight_ns = find_midnight_ns(wall_time_ns + kClockToleranceNs - *newest_timestamp_ns_);
  times_ = {midnight_ns, midnight_ns + *first_timestamp_ns_};
}

std::optional<std::uint64_t> SessionDiscovery::get_missing_sequence() const {
  if (times_ || end_sequence_ == 1) return std::nullopt;
  return first_timestamp_ns_ ? end_sequence_ - 1 : 1;
}

}  // namespace itch
