#include "node/host_transport.hpp"

#include "node/host_sockets.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

StreamThread* select_thread(const StreamPlacement* placement, Port control_port) noexcept {
  if (placement == nullptr) return nullptr;
  if (control_port == Port::kWriter) return placement->writer_thread;
  return control_port == Port::kRecovery ? placement->recovery_thread : placement->relay_thread;
}

}  // namespace

HostTransport::HostTransport(const ClusterConfig& config, const HostConfig& host, Port control_port, Counters& counters,
                             StreamPlacement* placement)
    : placement_(placement),
      thread_(select_thread(placement, control_port)),
      sockets_(thread_ != nullptr ? open_group_sockets(config, host, control_port, counters)
                                  : ChannelSockets{open_host_transport(config, host, control_port, counters)}),
      stream_transport_(thread_ != nullptr
                            ? std::make_unique<StreamTransport>(config, thread_->get_scheduler(), get_sockets())
                            : nullptr) {}

ScheduledLoop::ScheduledLoop(const HostTransport& transport, std::function<bool()> poll, std::function<void()> wait)
    : transport_(transport),
      poll_(std::move(poll)),
      wait_(std::move(wait)),
      task_{*transport.stream_transport_, [this] { return run_pass(); }} {
  transport_.thread_->add_task(task_, transport_.sockets_);
}

ScheduledLoop::~ScheduledLoop() { transport_.thread_->remove_task(task_, transport_.sockets_); }

bool ScheduledLoop::run_pass() noexcept {
  StreamPlacement& placement = *transport_.placement_;
  if (placement.has_failed.load(std::memory_order_relaxed)) [[unlikely]]
    return false;
  const ScopedLogger scoped_logger(placement.logger);
  try {
    if (poll_()) return true;
    wait_();
  } catch (const std::runtime_error& error) {
    placement.logger->error("{}; restarting this stream", error.what());
    placement.has_failed = true;
  }
  return false;
}

}  // namespace furlong
