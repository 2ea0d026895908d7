#include "snapshot_client.hpp"

#include <furlong/clock.hpp>

#include <array>

#include "mold_packet.hpp"

namespace itch {
namespace {

constexpr std::int64_t kTimeoutNs = 15 * furlong::kSecondNs;

// SoupBinTCP packet types.
constexpr char kLoginRequest = 'L';
constexpr char kClientHeartbeat = 'R';
constexpr char kLoginRejected = 'J';
constexpr char kSequencedData = 'S';

constexpr char kEndOfSnapshotMessage = 'G';

std::string encode_packet(char type, const std::string& payload) {
  return encode_integer(1 + payload.size(), 2) + type + payload;
}

std::string pad_text(std::string text, std::size_t size) {
  text.resize(size, ' ');
  return text;
}

// It names the session, so that the server refuses it instead of sending another day's books.
std::string encode_login(const SnapshotServer& server, std::string_view session_name) {
  const std::string first_sequence = std::string(19, ' ') + '1';
  return encode_packet(kLoginRequest, pad_text(server.username, 6) + pad_text(server.password, 10) +
                                          std::string(session_name) + first_sequence);
}

}  // namespace

SnapshotClient::SnapshotClient(const SnapshotServer& server, std::string_view session_name, std::int64_t now_ns)
    : socket_(SOCK_STREAM, server.endpoint),
      next_packet_(encode_login(server, session_name)),
      next_send_time_ns_(now_ns),
      receive_time_ns_(now_ns) {}

std::optional<std::uint64_t> SnapshotClient::receive_messages(const std::function<void(std::string_view)>& on_message,
                                                              std::int64_t now_ns) {
  if (now_ns >= next_send_time_ns_ && socket_.send_bytes(next_packet_)) {
    next_packet_ = encode_packet(kClientHeartbeat, "");
    next_send_time_ns_ = now_ns + furlong::kSecondNs;
  }
  std::array<char, 16384> buffer;
  const std::optional<std::string_view> bytes = socket_.receive_bytes(buffer);
  if (!bytes) {
    if (now_ns - receive_time_ns_ > kTimeoutNs) throw std::runtime_error("the snapshot server sent nothing for 15 s");
    return std::nullopt;
  }
  if (bytes->empty()) throw std::runtime_error("the snapshot server disconnected before the end of the snapshot");
  receive_time_ns_ = now_ns;
  unparsed_bytes_ += *bytes;

  std::string_view remainder = unparsed_bytes_;
  while (remainder.size() >= 2 && remainder.size() >= 2 + read_integer(remainder, 0, 2)) {
    const std::string_view packet = remainder.substr(2, read_integer(remainder, 0, 2));
    remainder.remove_prefix(2 + packet.size());
    if (packet.starts_with(kLoginRejected)) {
      throw std::runtime_error("the snapshot server rejected the login: reason_code=" + std::string(packet.substr(1)));
    }
    if (!packet.starts_with(kSequencedData)) continue;
    const std::string_view message = packet.substr(1);
    if (message.starts_with(kEndOfSnapshotMessage)) {
      return parse_decimal("snapshot sequence", read_text(message, 1, 20), MoldPacket::kMaxSequence);
    }
    on_message(message);
  }
  unparsed_bytes_.erase(0, unparsed_bytes_.size() - remainder.size());
  return std::nullopt;
}

}  // namespace itch
