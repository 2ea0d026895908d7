#include "furlong/publisher.hpp"

#include <spdlog/spdlog.h>

#include <csignal>
#include <memory>
#include <mutex>
#include <optional>

#include "cli/commands.hpp"
#include "cli/daemon_command.hpp"
#include "cli/daemon_monitor.hpp"
#include "cli/handover_pipe.hpp"
#include "cli/host_selection.hpp"
#include "cli/stop_signal.hpp"
#include "feed/feed_factory.hpp"
#include "node/feed_prefetcher.hpp"
#include "node/idle.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kHandoverTimeoutNs = kSecondNs;

// A standby's sender is idle unless it mirrors, so its core is free for the feed. A sleeping host has no such core.
std::unique_ptr<FeedPrefetcher> make_prefetcher(const Config& config, const HostConfig& host) {
  const bool is_useful = config.feed.source == FeedSourceKind::kUdp && has_standby_host(config.cluster) &&
                         !config.cluster.has_standby_mirror() && host.idle_strategy == IdleStrategy::kSpin;
  return is_useful ? std::make_unique<FeedPrefetcher>(host.sender_cpu) : nullptr;
}

// Passes the feed source's messages to the Publisher.
class PublisherDaemon {
 public:
  PublisherDaemon(const Config& config, const HostConfig& host)
      :  // A file is checked and loaded first, so that neither its errors nor its loading time affect the stream.
        source_(config.feed.source == FeedSourceKind::kUdp ? nullptr
                                                           : make_feed_source(config.feed, config.cluster, host)),
        monitor_(config, host, Role::kPublisher, [this] { run_periodic_task(); }),
        prefetcher_(make_prefetcher(config, host)),
        publisher_(config.cluster, host.name),
        idler_(host.idle_strategy, config.cluster.idle_sleep_ns) {
    if (!source_) source_ = make_feed_source(config.feed, config.cluster, host, &publisher_.get_counters());
    handover_pipe_.emplace(config.cluster, host);
    monitor_.report_ready();
  }

  PublisherDaemon(const PublisherDaemon&) = delete;
  PublisherDaemon& operator=(const PublisherDaemon&) = delete;
  ~PublisherDaemon() {
    prefetcher_.reset();
    const std::scoped_lock lock(source_mutex_);
    source_.reset();  // It may refer to the publisher's counters.
  }

  // The critical path: it neither allocates nor logs.
  void poll_feed() {
    const std::int64_t now_ns = get_time_ns();
    if (!is_source_started_ && publisher_.is_ready()) [[unlikely]] {
      source_->start(now_ns);
      is_source_started_ = true;
    }
    // publish does the periodic work itself, so poll and its clock read are left to the iterations without a message.
    const FeedBatch* const message =
        prefetcher_ ? prefetcher_->poll(*source_, now_ns, !publisher_.is_active()) : source_->poll(now_ns);
    if (message != nullptr) {
      const PublishResult result = publisher_.publish(*message);
      // The monitor logs those out of sequence if they persist.
      if (result != PublishResult::kAccepted && result != PublishResult::kOutOfSequence)
        last_rejection_.store(result, std::memory_order_relaxed);
    } else if (!publisher_.poll() && (prefetcher_ || !source_->has_backlog())) {
      idler_.wait();
    }
    monitor_.report_progress();
    if (is_handover_requested_.load(std::memory_order_relaxed)) [[unlikely]] {
      is_handover_requested_ = false;
      publisher_.request_handover();
    }
  }

  void hand_over() {
    if (!publisher_.is_active()) return;
    publisher_.request_handover();
    const std::int64_t deadline_ns = get_time_ns() + kHandoverTimeoutNs;
    while (publisher_.is_active() && get_time_ns() < deadline_ns) poll_feed();
    if (publisher_.is_active()) {
      spdlog::warn("no standby took over within 1s; stopping without a handover");
    } else {
      spdlog::info("handed over to a standby");
    }
  }

  [[nodiscard]] bool is_segment_removed() const noexcept { return publisher_.is_segment_removed(); }

 private:
  // On the monitor's thread.
  void run_periodic_task() {
    if (const std::scoped_lock lock(source_mutex_); source_ && !source_->check_input()) request_failure_exit();
    if (handover_pipe_->receive_request()) is_handover_requested_ = true;
    const PublishResult rejection = last_rejection_.load(std::memory_order_relaxed);
    if (std::exchange(logged_rejection_, rejection) != rejection) {
      spdlog::error("a feed message was not published as it is: {}", describe_result(rejection));
    }
  }

  // What the monitor's thread uses is declared before it.
  std::optional<HandoverPipe> handover_pipe_;
  std::atomic<bool> is_handover_requested_{false};
  std::atomic<PublishResult> last_rejection_{PublishResult::kAccepted};
  PublishResult logged_rejection_ = PublishResult::kAccepted;
  std::mutex source_mutex_;  // Guards its destruction.
  std::unique_ptr<FeedSource> source_;
  DaemonMonitor monitor_;
  std::unique_ptr<FeedPrefetcher> prefetcher_;  // Its thread starts before the Publisher pins this one.
  Publisher publisher_;
  Idler idler_;
  bool is_source_started_ = false;
};

void run_publisher(const Config& config, const std::string& host_name, const std::atomic<bool>& is_stop_requested) {
  const bool needs_selection = has_standby_host(config.cluster) && host_name.empty();
  const HostConfig& host =
      find_publisher_host(config.cluster, needs_selection ? select_host(config.cluster, "").name : host_name);
  if (!config.has_feed_table) {
    throw ConfigError(config.path +
                      R"(: `furlong publisher` needs a [feed] table with source = "udp", "file" or "generator")");
  }
  PublisherDaemon daemon(config, host);
  while (!is_stop_requested.load(std::memory_order_relaxed)) {
    daemon.poll_feed();
    if (daemon.is_segment_removed()) throw std::runtime_error("the segment was removed: directory=" + host.directory);
  }
  if (get_stop_signal() == SIGTERM && has_standby_host(config.cluster)) daemon.hand_over();
}

}  // namespace

void add_publisher_command(CLI::App& app) {
  add_daemon_command(app, "publisher", "Publish the configured feed, or stand by to take over", run_publisher);
}

}  // namespace furlong
