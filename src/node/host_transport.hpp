#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "node/stream_thread.hpp"
#include "os/logger.hpp"

namespace furlong {

// What a daemon with several streams gives to the node of one.
struct StreamPlacement {
  // By role. Null if the daemon does not have the role.
  StreamThread* writer_thread = nullptr;
  StreamThread* recovery_thread = nullptr;
  StreamThread* relay_thread = nullptr;
  std::shared_ptr<spdlog::logger> logger;  // It names the stream.
  std::atomic<bool> has_failed{false};     // A loop has thrown, and the node must be replaced.
};

// The transport of one role of one stream. Without a placement it has sockets of its own, and the caller runs the loop.
class HostTransport {
 public:
  // Like open_host_transport. `placement` may be null, and outlives this object.
  HostTransport(const ClusterConfig& config, const HostConfig& host, Port control_port, Counters& counters,
                StreamPlacement* placement);

  [[nodiscard]] Transport& get_transport() const noexcept {
    return stream_transport_ ? static_cast<Transport&>(*stream_transport_) : get_sockets();
  }
  // With a placement, only those of the stream's groups.
  [[nodiscard]] UdpTransport& get_sockets() const noexcept { return *sockets_.transport; }
  [[nodiscard]] const UdpSocket& get_control_socket() const noexcept {
    return (thread_ != nullptr ? thread_->get_ports().sockets : sockets_).transport->get_control_socket();
  }

 private:
  friend class ScheduledLoop;

  StreamPlacement* placement_;
  StreamThread* thread_;
  ChannelSockets sockets_;
  std::unique_ptr<StreamTransport> stream_transport_;
};

// Runs `if (!poll()) wait();` on the thread of a transport that has a placement, for as long as it exists. Declare it
// after everything that the two functions use.
class ScheduledLoop {
 public:
  // wait calls only wait_for_datagram, if anything. poll may throw std::runtime_error.
  ScheduledLoop(const HostTransport& transport, std::function<bool()> poll, std::function<void()> wait);
  ScheduledLoop(const ScheduledLoop&) = delete;
  ScheduledLoop& operator=(const ScheduledLoop&) = delete;
  ~ScheduledLoop();

 private:
  bool run_pass() noexcept;

  const HostTransport& transport_;
  std::function<bool()> poll_;
  std::function<void()> wait_;
  StreamTask task_;
};

}  // namespace furlong
