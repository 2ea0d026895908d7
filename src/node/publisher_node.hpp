#pragma once

#include <atomic>

#include "node/control_pipe.hpp"
#include "node/feed_queue.hpp"
#include "node/loop_progress.hpp"
#include "node/node_monitor.hpp"
#include "node/sender_thread.hpp"
#include "node/stream_follower.hpp"
#include "node/writer_host.hpp"
#include "os/service_notification.hpp"
#include "protocol/publisher/publisher_loop.hpp"

namespace furlong {

// A PublisherCore with its segment, sockets and threads, for `furlong publisher` and a linked handler alike. One thread
// calls it.
class PublisherNode {
 public:
  struct Options {
    bool notifies_supervisor = false;
    bool is_feed_shared = false;  // As in PublisherCore::Options.
    bool is_replay = false;       // Likewise.
  };

  // Throws std::runtime_error.
  PublisherNode(const ClusterConfig& config, const HostConfig& host, const Options& options);
  PublisherNode(const PublisherNode&) = delete;
  PublisherNode& operator=(const PublisherNode&) = delete;
  // An active publisher first ends the hold of a feed gap.
  ~PublisherNode();

  // Runs admit(FeedAdmission&, now_ns), and then the periodic work if that is due.
  template <typename Admit>
  PublishResult admit_call(std::int64_t arrival_time_ns, std::size_t update_count, Admit admit) noexcept {
    const std::int64_t now_ns = estimate_time_ns(arrival_time_ns, update_count);
    begin_call();
    const std::unique_lock lock = follower_.lock_core();
    const PublishResult result = admit(core_.get_admission(), now_ns);
    if (!lock) {
      loop_.on_feed_message(now_ns);
      start_follower();
    }
    return result;
  }
  PublishResult publish_batch(const FeedBatch& batch) noexcept;
  bool poll() noexcept;
  // For a caller that can tell when its feed is idle. It calls poll_if_due while the feed is not, and otherwise poll,
  // and run_deferred_work if that had no work either.
  // A standby may queue a batch of a shared feed until one of these calls, which then sets get_last_rejection.
  void admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept;
  void poll_if_due(std::int64_t now_ns) noexcept;
  bool run_deferred_work() noexcept;
  // Of admit_batch, apart from kOutOfSequence, which the monitor logs if it persists. Any thread may call it.
  [[nodiscard]] PublishResult get_last_rejection() const noexcept {
    return last_rejection_.load(std::memory_order_relaxed);
  }
  void add_clock_sample(const SourceClockSample& sample) noexcept;
  void request_handover() noexcept;

  [[nodiscard]] bool is_active() const noexcept { return !follower_.is_running() && core_.is_active(); }
  [[nodiscard]] StandbyReadiness get_readiness() const noexcept { return follower_.get_readiness(); }
  [[nodiscard]] bool is_ready() const noexcept { return get_readiness() == StandbyReadiness::kReady; }
  [[nodiscard]] std::uint64_t get_reset_count() const noexcept { return follower_.get_reset_count(); }
  [[nodiscard]] StreamPosition read_position() noexcept;
  [[nodiscard]] bool needs_snapshot() noexcept;
  [[nodiscard]] const WriterHost& get_host() const noexcept { return host_; }
  [[nodiscard]] bool is_segment_removed() const noexcept { return monitor_.is_segment_removed(); }

 private:
  // A sole publisher takes over in a feed call.
  void start_follower() noexcept {
    if (!core_.is_active() && !core_.is_sole()) [[unlikely]]
      follower_.start();
  }
  void begin_call() noexcept {
    progress_.report_pass();
    if (requests_.load(std::memory_order_relaxed) != 0) [[unlikely]]
      serve_requests();
    if (host_.has_new_hosts()) [[unlikely]] {
      const std::unique_lock lock = follower_.lock_core();
      host_.update_hosts();
      core_.on_hosts_changed(get_time_ns());
    }
  }
  void admit_to_core(const FeedBatch& batch, std::int64_t now_ns) noexcept;
  void admit_queue(std::int64_t now_ns) noexcept;
  void serve_requests() noexcept;
  void run_periodic_task(bool notifies_supervisor) noexcept;

  // Reading the clock costs more than publishing an update. An arrival time is never in the future, so one that is
  // shortly after the last reading is a better estimate than that reading, and a wrong one errs by at most the limit.
  std::int64_t estimate_time_ns(std::int64_t arrival_time_ns, std::size_t update_count) noexcept {
    constexpr std::int64_t kMaxEstimateNs = 5 * kMicrosecondNs;
    constexpr std::uint32_t kMaxEstimateCount = 64;
    constexpr std::uint32_t kMaxBacklogCount = 8;  // Of calls, and of the updates of each.
    ++estimate_count_;
    if ((arrival_time_ns > clock_reading_ns_ - kMaxEstimateNs ||
         (!is_active() && estimate_count_ < kMaxBacklogCount && update_count <= kMaxBacklogCount)) &&
        arrival_time_ns < clock_reading_ns_ + kMaxEstimateNs && estimate_count_ < kMaxEstimateCount) [[likely]] {
      return std::max(arrival_time_ns, clock_reading_ns_);
    }
    estimate_count_ = 0;
    return clock_reading_ns_ = get_time_ns();
  }

  LoopProgress progress_;
  WriterHost host_;
  ControlPipe control_pipe_;
  PublisherCore core_;
  PublisherLoop loop_;
  StreamFollower follower_;
  FeedQueue feed_queue_;
  std::int64_t queue_admission_ns_ = kNoTimeNs;
  bool has_deferred_work_ = false;
  std::atomic<PublishResult> last_rejection_ = PublishResult::kAccepted;
  std::int64_t clock_reading_ns_ = kNoTimeNs;
  std::uint32_t estimate_count_ = 0;
  std::atomic<std::uint8_t> requests_ = 0;
  std::atomic<bool> is_constructed_ = false;
  bool is_ready_reported_ = false;
  ServiceNotifier notifier_;
  SenderThread sender_thread_;
  NodeMonitor monitor_;
};

}  // namespace furlong
