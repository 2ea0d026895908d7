#pragma once

#include <string>

#include "os/mapping.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// The named pipe <directory>/furlong-<stream>.handover, through which `furlong handover` reaches `furlong publisher`.
// Unlike a signal, it cannot reach another program, such as a linked feed handler or a process with a reused id.
class HandoverPipe {
 public:
  // The caller must be the segment's writer. Only its user can open the pipe.
  HandoverPipe(const ClusterConfig& cluster, const HostConfig& host);

  // Whether a request arrived since the last call. Never blocks.
  [[nodiscard]] bool receive_request() const noexcept;

  // Throws std::runtime_error if no `furlong publisher` has the pipe open.
  static void send_request(const ClusterConfig& cluster, const HostConfig& host);

 private:
  FileDescriptor descriptor_;
};

}  // namespace furlong
