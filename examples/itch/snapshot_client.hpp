// Downloads a GLIMPSE snapshot over SoupBinTCP: the ITCH messages that rebuild the directory, the trading states and
// the books. It never blocks, because the publisher must be polled meanwhile.
#pragma once

#include <cstdint>
#include <functional>

#include "socket.hpp"

namespace itch {

struct SnapshotServer {
  sockaddr_in endpoint{};
  std::string username;  // At most 6 bytes.
  std::string password;  // At most 10 bytes.
};

class SnapshotClient {
 public:
  SnapshotClient(const SnapshotServer& server, std::string_view session_name, std::int64_t now_ns);

  // Passes the messages that have arrived to on_message. After the last one, it returns the feed's sequence that
  // follows the snapshot. Throws std::runtime_error if the server refuses the login, disconnects or times out.
  std::optional<std::uint64_t> receive_messages(const std::function<void(std::string_view)>& on_message,
                                                std::int64_t now_ns);

 private:
  Socket socket_;
  std::string next_packet_;  // The login request, and then the heartbeat.
  std::int64_t next_send_time_ns_;
  std::int64_t receive_time_ns_;
  std::string unparsed_bytes_;
};

}  // namespace itch
