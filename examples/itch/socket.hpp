// Non-blocking IPv4 sockets. An error during set-up, or of a stream, throws std::system_error.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace itch {

// These throw std::runtime_error, with `name`, for text that is not ADDRESS or ADDRESS:PORT.
in_addr parse_address(std::string_view name, std::string_view text);
sockaddr_in parse_endpoint(std::string_view name, std::string_view text);

class Socket {
 public:
  // Receives a multicast group on the interface that has local_address.
  Socket(const sockaddr_in& group, in_addr local_address);
  // Connects to a server. `type` is SOCK_DGRAM or SOCK_STREAM.
  Socket(int type, const sockaddr_in& server);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  // Joins the group on the interface that has local_address now, if that was created again.
  void renew_membership() const;
  // A view of `buffer`, or nothing if no data is pending. An empty view from a stream means that it has ended.
  [[nodiscard]] std::optional<std::string_view> receive_bytes(std::span<char> buffer) const;
  // False if they cannot be sent now.
  [[nodiscard]] bool send_bytes(std::string_view bytes) const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  explicit Socket(int type);
  void throw_unless_transient(const char* operation) const;

  bool is_stream_;
  int descriptor_;
  ip_mreq membership_{};
  std::string endpoint_text_;
};

}  // namespace itch
