// Reads the exchange's lines, requests what they lack, and gives the packets to the latest session.
#pragma once

#include <poll.h>

#include <list>
#include <map>

#include "options.hpp"
#include "request_window.hpp"
#include "session.hpp"

namespace itch {

class FeedReceiver {
 public:
  FeedReceiver(const Options& options, furlong::Publisher& publisher);

  // Reads at most one datagram from each socket, and returns whether there was any.
  bool poll_sockets();
  void wait_for_datagram(std::int64_t timeout_ns);

 private:
  struct KnownSession {
    SessionDiscovery discovery;
    std::int64_t packet_time_ns = 0;  // When its name was last received.
    RequestWindow request_window;
  };

  void add_packet(const MoldPacket& packet, bool is_live, std::int64_t now_ns);
  void discover_session(const MoldPacket& packet, std::int64_t now_ns);
  void request_messages(std::string_view session_name, RequestWindow& window, MessageRange range, std::int64_t now_ns);
  void renew_memberships(std::int64_t now_ns);

  const Options& options_;
  furlong::Publisher& publisher_;
  std::list<Socket> sockets_;  // The re-request server's, and then the lines'.
  std::vector<pollfd> poll_descriptors_;
  std::vector<char> buffer_ = std::vector<char>(65536);
  // When every socket was last found empty. No unread datagram arrived earlier, so this is the arrival time of each.
  std::int64_t empty_time_ns_ = furlong::get_time_ns();
  std::int64_t start_time_ns_ = empty_time_ns_;
  std::vector<std::int64_t> activity_times_ns_;         // Of each socket: its last datagram or renewal.
  std::map<std::string, KnownSession> known_sessions_;  // By name.
  std::optional<Session> session_;
  RequestWindow request_window_;  // Of session_.
};

}  // namespace itch
