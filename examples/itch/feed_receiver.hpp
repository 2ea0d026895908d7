// Reads the exchange's lines, requests what they lack, and gives the packets to the latest session.
#pragma once

#include <poll.h>

#include <list>
#include <map>

#include "options.hpp"
#include "session.hpp"

namespace itch {

class FeedReceiver {
 public:
  FeedReceiver(const Options& options, furlong::Publisher& publisher);

  // Reads at most one datagram from each socket, and returns whether there was any.
  bool poll_sockets();
  void wait_for_datagram(std::int64_t timeout_ns);

 private:
  void add_packet(const MoldPacket& packet);
  void discover_session(const MoldPacket& packet);
  void request_messages(std::string_view session_name, std::uint64_t first_sequence, std::uint64_t message_count);

  const Options& options_;
  furlong::Publisher& publisher_;
  std::list<Socket> sockets_;  // The re-request server's, and then the lines'.
  std::vector<pollfd> poll_descriptors_;
  std::vector<char> buffer_ = std::vector<char>(65536);
  // When every socket was last found empty. No unread datagram arrived earlier, so this is the arrival time of each.
  std::int64_t empty_time_ns_ = furlong::get_time_ns();
  std::map<std::string, SessionDiscovery> discoveries_;  // By session name.
  std::optional<Session> session_;
  std::uint64_t requested_sequence_ = 0;
  std::int64_t request_time_ns_ = 0;
};

}  // namespace itch
