// The live feed's datagram as docs/feeds.md describes it, and the socket helpers of the feeder and the feed handler.

#pragma once

#include <arpa/inet.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <string>
#include <system_error>

namespace audit {

struct DatagramHeader {
  std::array<char, 4> magic{'F', 'U', 'R', 'F'};
  std::uint32_t checksum = 0;
  std::uint16_t version = 2;
  std::uint16_t update_count = 0;
  std::uint32_t stream_hash = 0;
  std::int64_t session_start_ns = 0;
  std::uint64_t sequence = 0;
  std::int64_t feed_time_ns = 0;
};
static_assert(sizeof(DatagramHeader) == 40);

// The audit's own version: the updates are the whole table as of `sequence`. Only its feed handler gets these.
inline constexpr std::uint16_t kSnapshotVersion = 0x8000;
inline constexpr std::size_t kMaxSnapshotUpdateCount = 256;
inline constexpr std::size_t kMaxDatagramUpdateCount = 35;  // At an MTU of 1500.

[[nodiscard]] inline std::int64_t read_wall_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

[[nodiscard]] inline std::uint32_t compute_checksum(const void* datagram, std::size_t size) noexcept {
  return static_cast<std::uint32_t>(XXH3_64bits(static_cast<const char*>(datagram) + 8, size - 8));
}

inline void check_call(bool has_succeeded, const std::string& description) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), description);
}

[[nodiscard]] inline sockaddr_in parse_endpoint(const std::string& text) {
  const std::size_t colon = text.find(':');
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = htons(std::stoi(text.substr(colon + 1)))};
  if (inet_pton(AF_INET, text.substr(0, colon).c_str(), &endpoint.sin_addr) != 1) {
    throw std::invalid_argument("expected ADDRESS:PORT, got " + text);
  }
  return endpoint;
}

}  // namespace audit
