#pragma once

#include <cstdint>

#include "os/mapping.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

inline constexpr std::uint8_t kHandoverRequest = 1;
inline constexpr std::uint8_t kFeedResetRequest = 2;

// The named pipe <directory>/furlong-<stream>.control, through which an operator's command reaches the publisher.
// Unlike a signal, it cannot reach another program, such as a process with a reused id.
class ControlPipe {
 public:
  // The caller must be the segment's writer. Only its user can open the pipe.
  ControlPipe(const ClusterConfig& cluster, const HostConfig& host);

  // The bits of the requests that arrived since the last call. Never blocks.
  [[nodiscard]] std::uint8_t receive_requests() const noexcept;

  // Throws std::runtime_error if no publisher has the pipe open.
  static void send_request(const ClusterConfig& cluster, const HostConfig& host, std::uint8_t request);

 private:
  FileDescriptor descriptor_;
};

}  // namespace furlong
