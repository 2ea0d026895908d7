#pragma once

#include <memory>

#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// A protocol state machine with its sockets, segment and statistics file. One thread runs
// `while (is_running) if (!node.poll()) node.wait();`.
class Node {
 public:
  virtual ~Node() = default;

  // Never blocks. Returns whether there was any work. Throws std::runtime_error if the segment file was removed.
  virtual bool poll() = 0;
  // Returns within 100 ms, and as soon as the node needs another poll.
  virtual void wait() noexcept = 0;
  [[nodiscard]] virtual Counters& get_counters() noexcept = 0;
};

// Call these on the thread that will poll: they pin it to the host's writer_cpu or recovery_cpu. Both copy their
// arguments, and throw std::runtime_error.
[[nodiscard]] std::unique_ptr<Node> make_receiver_node(const ClusterConfig& config, const HostConfig& host);
[[nodiscard]] std::unique_ptr<Node> make_recovery_node(const ClusterConfig& config, const HostConfig& host);

}  // namespace furlong
