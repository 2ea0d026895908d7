#pragma once

#include <pthread.h>

#include <memory>
#include <thread>

#include "node/host_transport.hpp"
#include "node/node.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

// Runs a node without a placement among those that have one. It has its own sockets, thread and monitor, and that
// monitor applies the reloads.
class ThreadedNode final : public Node {
 public:
  ThreadedNode(std::unique_ptr<Node> node, StreamPlacement& placement) : node_(std::move(node)), placement_(placement) {
    const BlockedSignals blocked_signals;
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_node(stop_token); });
  }

  bool poll() override { return false; }
  void wait() noexcept override {}
  Counters& get_counters() noexcept override { return node_->get_counters(); }
  void set_demand(bool has_demand) override { node_->set_demand(has_demand); }
  void run_checks() override {}
  bool reload_config(const std::function<ClusterConfig()>& /*read_config*/) override { return true; }

 private:
  void run_node(const std::stop_token& stop_token) const noexcept try {
    pthread_setname_np(pthread_self(), "furlong-writer");
    while (!stop_token.stop_requested()) {
      if (!node_->poll()) node_->wait();
    }
  } catch (const std::runtime_error& error) {
    placement_.logger->error("{}; restarting this stream", error.what());
    placement_.has_failed = true;
  }

  std::unique_ptr<Node> node_;
  StreamPlacement& placement_;
  std::jthread thread_;
};

}  // namespace furlong
