#pragma once

#include <sys/epoll.h>

#include <vector>

#include "node/host_sockets.hpp"
#include "os/mapping.hpp"
#include "protocol/streams/stream_scheduler.hpp"

namespace furlong {

// Finds the readable ones among any number of sockets with one system call.
class EpollPoller final : public SocketPoller {
 public:
  // shared_sockets are those of the multiplexer. Throws std::system_error.
  explicit EpollPoller(const ChannelSockets& shared_sockets);

  // Both on the polling thread. The first throws std::system_error.
  void add_groups(const ChannelSockets& groups, StreamTransport& stream);
  void remove_groups(const ChannelSockets& groups) noexcept;

  bool find_readable_sockets() noexcept override;
  void wait_for_sockets(std::int64_t timeout_ns) noexcept override;
  void interrupt_wait() noexcept override;

 private:
  void add_socket(int descriptor, bool& readable_flag);

  FileDescriptor epoll_descriptor_;
  FileDescriptor interrupt_descriptor_;  // An eventfd.
  bool is_shared_socket_readable_ = false;
  std::vector<epoll_event> events_;  // One for each socket.
};

}  // namespace furlong
