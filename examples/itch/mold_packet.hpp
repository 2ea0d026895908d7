// MoldUDP64's downstream and request packets.
#pragma once

#include <algorithm>
#include <optional>

#include "fields.hpp"

namespace itch {

// A view of a downstream packet. Without messages it is a heartbeat, and first_sequence is the next sequence.
struct MoldPacket {
  static constexpr std::size_t kHeaderSize = 20;
  static constexpr std::uint64_t kEndOfSessionCount = 0xFFFF;  // Otherwise like a heartbeat.
  static constexpr std::uint64_t kMaxSequence = std::uint64_t{1} << 48U;

  std::string_view datagram;
  std::string_view session_name;  // Ten bytes without a specified meaning or order.
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;  // Follows the last message.

  // Empty unless the message blocks fill the datagram exactly.
  static std::optional<MoldPacket> parse(std::string_view datagram) {
    if (datagram.size() < kHeaderSize) return std::nullopt;
    const std::uint64_t first_sequence = read_integer(datagram, 10, 8);
    std::uint64_t message_count = read_integer(datagram, 18, 2);
    if (message_count == kEndOfSessionCount) message_count = 0;
    std::size_t offset = kHeaderSize;
    for (std::uint64_t index = 0; index < message_count; ++index) {
      if (offset + 2 > datagram.size()) return std::nullopt;
      offset += 2 + read_integer(datagram, offset, 2);
    }
    if (offset != datagram.size() || first_sequence == 0 || first_sequence > kMaxSequence) return std::nullopt;
    return MoldPacket{datagram, datagram.substr(0, 10), first_sequence, first_sequence + message_count};
  }

  [[nodiscard]] bool is_heartbeat() const { return first_sequence == end_sequence; }

  // Empty for a heartbeat, and if the first message is empty.
  [[nodiscard]] std::optional<std::int64_t> find_first_timestamp_ns() const {
    const std::size_t size = is_heartbeat() ? 0 : read_integer(datagram, kHeaderSize, 2);
    if (size == 0) return std::nullopt;
    return read_timestamp_ns(datagram.substr(kHeaderSize + 2, size));
  }

  // Calls on_message(sequence, message) for each message.
  template <typename Callback>
  void visit_messages(const Callback& on_message) const {
    std::size_t offset = kHeaderSize;
    for (std::uint64_t sequence = first_sequence; sequence < end_sequence; ++sequence) {
      const std::string_view message = datagram.substr(offset + 2, read_integer(datagram, offset, 2));
      offset += 2 + message.size();
      on_message(sequence, message);
    }
  }
};

// The server answers with one downstream packet, which has as many of these messages as fit.
inline std::string encode_request(std::string_view session_name, std::uint64_t first_sequence,
                                  std::uint64_t message_count) {
  return std::string(session_name) + encode_integer(first_sequence, 8) +
         encode_integer(std::min(message_count, MoldPacket::kEndOfSessionCount - 1), 2);
}

}  // namespace itch
