#pragma once

#include <functional>
#include <memory>

#include "metrics/counters.hpp"
#include "protocol/membership/member.hpp"

namespace furlong {

struct StreamPlacement;

// A protocol state machine with its sockets, segment and statistics file. One thread runs
// `while (is_running) if (!node.poll()) node.wait();`. With a placement, its threads do that instead.
class Node {
 public:
  virtual ~Node() = default;

  // Never blocks. Returns whether there was any work. Throws std::runtime_error if the segment file was removed.
  virtual bool poll() = 0;
  // Returns within 100 ms, and as soon as the node needs another poll.
  virtual void wait() noexcept = 0;
  [[nodiscard]] virtual Counters& get_counters() noexcept = 0;

  // Only for a node with a placement, which has no monitor thread: NodeMonitor::run_checks and
  // HostListReloader::reload_config.
  virtual void run_checks() = 0;
  virtual bool reload_config(const std::function<ClusterConfig()>& read_config) = 0;
  // For the receiver of a partition: whether a reader of its host needs it. Any thread may call it.
  virtual void set_demand(bool /*has_demand*/) {}
  // For a server within a receiver, which learns the members for both. Any thread may call it.
  virtual void set_members(const std::vector<Member>& /*members*/) {}
};

// Without a placement, call these on the thread that will poll: they pin it to the host's writer_cpu or recovery_cpu.
// Both copy `config` and `host`, and throw std::runtime_error. `placement` outlives the node.
[[nodiscard]] std::unique_ptr<Node> make_receiver_node(const ClusterConfig& config, const HostConfig& host,
                                                       StreamPlacement* placement = nullptr);
[[nodiscard]] std::unique_ptr<Node> make_recovery_node(const ClusterConfig& config, const HostConfig& host,
                                                       StreamPlacement* placement = nullptr);

}  // namespace furlong
