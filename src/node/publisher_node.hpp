#pragma once

#include <atomic>

#include "node/control_pipe.hpp"
#include "node/keepalive_thread.hpp"
#include "node/loop_progress.hpp"
#include "node/node_monitor.hpp"
#include "node/sender_thread.hpp"
#include "node/stream_follower.hpp"
#include "node/writer_host.hpp"
#include "os/service_notification.hpp"
#include "protocol/publisher/publisher_loop.hpp"
#include "protocol/stage_samples.hpp"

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

  PublishResult publish_call(const FeedCall& call) noexcept {
    return admit_feed_call(call, estimate_time_ns(call.batch.arrival_time_ns, call.batch.updates.size()), true);
  }
  // For any other call. Runs admit(FeedAdmission&, now_ns), and then the periodic work if that is due.
  template <typename Admit>
  PublishResult admit_call(Admit admit) noexcept {
    begin_call();
    const std::unique_lock lock = follower_.lock_core();
    const std::int64_t now_ns = get_time_ns();
    follower_.get_queue().close();
    const PublishResult result = admit(core_.get_admission(), now_ns);
    if (!lock) finish_call(now_ns);
    return result;
  }
  bool poll() noexcept;
  // For a caller that can tell when its feed is idle. It calls poll_if_due while the feed is not, and otherwise poll.
  // True if the batch was accepted.
  bool admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept;
  void poll_if_due(std::int64_t now_ns) noexcept;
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
  // These two are false and 0 for a standby. The lead is the number of records that the sender thread has yet to read.
  [[nodiscard]] bool is_stream_stale(std::int64_t now_ns) noexcept {
    return is_active() &&
           now_ns - host_.get_writer().get_state().origin_time_ns > host_.get_context().config.max_age_ns;
  }
  [[nodiscard]] std::uint64_t measure_sender_lead() noexcept {
    const std::uint64_t position = is_active() ? host_.get_writer().get_state().ring_position : 0;
    return position - std::min(position, sender_thread_.load_ring_position());
  }
  [[nodiscard]] bool needs_snapshot() noexcept;
  // Null unless the host races.
  [[nodiscard]] RacingInputs* get_racing_inputs() const noexcept { return racing_inputs_.get(); }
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
  PublishResult admit_feed_call(const FeedCall& call, std::int64_t now_ns, bool should_poll) noexcept {
    if (should_poll) begin_call();
    if (follower_.is_running() && follower_.get_queue().push_call(call, now_ns)) return PublishResult::kAccepted;
    const std::unique_lock lock = follower_.lock_core();
    const PublishResult result = call.admit_to(core_.get_admission(), now_ns);
    if (lock) {
      follower_.get_queue().follow_call(call, result, core_.get_admission());
    } else {
      if (publication_.is_sample_due(now_ns) && result == PublishResult::kAccepted) [[unlikely]]
        sample_call(call.batch, now_ns);
      if (should_poll) finish_call(now_ns);
    }
    return result;
  }
  void finish_call(std::int64_t now_ns) noexcept {
    loop_.on_feed_message(now_ns);
    start_follower();
  }
  [[gnu::noinline]] void sample_call(const FeedBatch& batch, std::int64_t now_ns) noexcept {
    if (!core_.is_active() || batch.updates.empty()) return;
    sample_publication(host_.get_context(), core_.get_admission().get_times().origin_ns, batch.arrival_time_ns, now_ns);
  }
  void serve_requests() noexcept;
  void run_periodic_task() noexcept;

  // Reading the clock costs more than publishing an update. An arrival time is never in the future, so one that is
  // shortly after the last reading is a better estimate than that reading, and a wrong one errs by at most the limit.
  // Behind a backlog, a few short calls whose arrival times are as close share a reading.
  std::int64_t estimate_time_ns(std::int64_t arrival_time_ns, std::size_t update_count) noexcept {
    constexpr std::int64_t kMaxEstimateNs = 5 * kMicrosecondNs;
    constexpr std::uint32_t kMaxEstimateCount = 64;
    constexpr std::uint32_t kMaxBacklogCount = 16;  // Of calls, and of the updates of each.
    ++estimate_count_;
    const bool is_close =
        arrival_time_ns > clock_reading_ns_ - kMaxEstimateNs
            ? arrival_time_ns < clock_reading_ns_ + kMaxEstimateNs && estimate_count_ < kMaxEstimateCount
            : arrival_time_ns < reading_arrival_ns_ + kMaxEstimateNs && estimate_count_ < kMaxBacklogCount &&
                  update_count <= kMaxBacklogCount;
    if (is_close) [[likely]]
      return std::max(arrival_time_ns, clock_reading_ns_);
    reading_arrival_ns_ = std::min(arrival_time_ns, kMaxTimeNs);
    estimate_count_ = 0;
    return clock_reading_ns_ = get_time_ns();
  }

  LoopProgress progress_;
  WriterHost host_;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-const-or-ref-data-members)
  const StageCounters& publication_ = host_.get_context().counters[DataStage::kPublication];
  ControlPipe control_pipe_;
  std::unique_ptr<RacingInputs> racing_inputs_;
  PublisherCore core_;
  PublisherLoop loop_;
  StreamFollower follower_;
  std::atomic<PublishResult> last_rejection_ = PublishResult::kAccepted;
  std::int64_t clock_reading_ns_ = kNoTimeNs;
  std::int64_t reading_arrival_ns_ = kNoTimeNs;  // Of the call that took that reading.
  std::uint32_t estimate_count_ = 0;
  std::atomic<std::uint8_t> requests_ = 0;
  std::atomic<bool> is_constructed_ = false;
  ServiceNotifier notifier_;
  SenderThread sender_thread_;
  NodeMonitor monitor_;
  std::optional<KeepaliveThread> keepalive_;
};

}  // namespace furlong
