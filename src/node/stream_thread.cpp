#include "node/stream_thread.hpp"

#include <pthread.h>

#include "node/idle.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxWaitNs = 50 * kMillisecondNs;

}  // namespace

StreamThread::StreamThread(SharedPorts& ports, const Options& options)
    : ports_(ports), poller_(ports.sockets), scheduler_(ports.multiplexer, poller_, clock_) {
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this, options](const std::stop_token& stop_token) { run_rounds(options, stop_token); });
  pin_thread(options.cpu, options.cpu_key, thread_.native_handle());
}

StreamThread::~StreamThread() {
  thread_.request_stop();
  poller_.interrupt_wait();
}

void StreamThread::add_task(StreamTask& task, const ChannelSockets& groups) {
  run_between_rounds(std::packaged_task<void()>([&] {
    poller_.add_groups(groups, task.transport);
    scheduler_.add_task(task);
  }));
}

void StreamThread::remove_task(StreamTask& task, const ChannelSockets& groups) noexcept {
  run_between_rounds(std::packaged_task<void()>([&] {
    scheduler_.remove_task(task);
    poller_.remove_groups(groups);
  }));
}

void StreamThread::run_between_rounds(std::packaged_task<void()> command) {
  const std::scoped_lock lock(command_mutex_);
  std::future<void> result = command.get_future();
  command_ = std::move(command);
  has_command_ = true;
  poller_.interrupt_wait();
  result.get();
}

void StreamThread::run_rounds(const Options& options, const std::stop_token& stop_token) noexcept {
  pthread_setname_np(pthread_self(), options.name);
  BlockingIdler idler(options.idle_strategy.value_or(IdleStrategy::kSpin), options.idle_sleep_ns);
  while (!stop_token.stop_requested()) {
    if (has_command_) [[unlikely]] {
      std::packaged_task<void()> command = std::move(command_);
      has_command_ = false;
      command();
    }
    const bool has_work = scheduler_.run_round();
    has_finished_round_.store(true, std::memory_order_relaxed);
    if (idler.record_pass(has_work)) continue;
    if (options.idle_strategy && scheduler_.has_tasks()) {
      idler.wait([this] { scheduler_.wait_for_work(kMaxWaitNs); });
    } else {
      scheduler_.wait_for_work(kMaxWaitNs);
    }
  }
}

}  // namespace furlong
