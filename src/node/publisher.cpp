#include "furlong/publisher.hpp"

#include <atomic>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "config/config.hpp"
#include "node/idle.hpp"
#include "node/node_monitor.hpp"
#include "node/sender_thread.hpp"
#include "node/writer_host.hpp"
#include "os/service_notification.hpp"
#include "protocol/publisher/publisher_loop.hpp"

namespace furlong {
namespace {

std::uint64_t get_wall_time_ms() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::int64_t>(std::chrono::duration_cast<std::chrono::milliseconds>(time).count(), 0);
}

// Nothing shows that two feed handlers normalize alike, so neither may publish under the other's numbers.
ClusterConfig load_linked_config(const std::string& path) {
  ClusterConfig config = load_config(path).cluster;
  config.mirror_source = MirrorSource::kActive;
  return config;
}

}  // namespace

class Publisher::Implementation {
 public:
  Implementation(const ClusterConfig& config, const HostConfig& host, bool notifies_supervisor)
      : host_(config, host, Role::kPublisher),
        core_(host_.get_context(), host_.get_writer(), {.get_wall_time_ms = get_wall_time_ms}, get_time_ns()),
        loop_(host_.get_loop_context(), core_),
        sender_thread_(host_.get_context(), host_.get_reloader(), host_.get_segment_file().get_view()),
        monitor_(host_.get_statistics_file(), host_.get_reloader(),
                 {&host_.get_writer_socket(), &sender_thread_.get_socket()}, &host_.get_segment_file(),
                 [this, notifies_supervisor] { run_periodic_task(notifies_supervisor); }) {
    pin_thread(host.writer_cpu, "writer_cpu");
    while (core_.is_listening(get_time_ns())) {
      if (!poll()) std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
    has_progress_ = false;  // The watchdog starts at the handler's first call, after the rest of its set-up.
    is_constructed_ = true;
  }

  PublishResult publish(const FeedBatch& message) noexcept {
    const std::int64_t now_ns = estimate_time_ns(message.arrival_time_ns, message.updates.size());
    const PublishResult result = core_.publish(message, now_ns);
    loop_.on_feed_message(now_ns);
    has_progress_.store(true, std::memory_order_relaxed);
    return result;
  }

  PublishResult publish_sequenced(const FeedBatch& message) noexcept {
    is_sequenced_ = true;
    return publish(message);
  }

  void publish_heartbeat(std::int64_t arrival_time_ns) noexcept {
    if (is_sequenced_) {
      core_.get_admission().admit_heartbeat(arrival_time_ns, estimate_time_ns(arrival_time_ns));
      poll();
    } else {
      static_cast<void>(publish_unsequenced({}, arrival_time_ns));
    }
  }

  // A sequenced feed's next message shows the extent of the loss.
  void publish_feed_gap() noexcept {
    if (is_sequenced_) {
      core_.get_admission().report_loss();
      return;
    }
    ++next_position_.next_sequence;
    publish_heartbeat(get_time_ns());
  }

  // Refused updates take their sequences too, which makes them a feed gap.
  PublishResult publish_unsequenced(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
    const std::uint64_t first_sequence = is_sequenced_ ? 0 : next_position_.next_sequence;
    next_position_.next_sequence += updates.size();
    return publish({next_position_.session_id, first_sequence, arrival_time_ns, updates});
  }

  bool poll() noexcept {
    has_progress_.store(true, std::memory_order_relaxed);
    return loop_.poll();
  }

  [[nodiscard]] PublisherCore& get_core() noexcept { return core_; }
  [[nodiscard]] const WriterHost& get_host() const noexcept { return host_; }
  [[nodiscard]] const NodeMonitor& get_monitor() const noexcept { return monitor_; }

 private:
  // On the monitor's thread.
  void run_periodic_task(bool notifies_supervisor) noexcept {
    host_.follow_interfaces();
    sender_thread_.follow_interfaces();
    if (!notifies_supervisor || !is_constructed_ || !has_progress_.exchange(false, std::memory_order_relaxed)) return;
    notifier_.send_state(std::exchange(is_ready_reported_, true) ? "WATCHDOG=1" : "READY=1");
  }

  // Reading the clock costs more than publishing an update. An arrival time is never in the future, so one that is
  // shortly after the last reading is a better estimate than that reading, and a wrong one errs by at most the limit.
  std::int64_t estimate_time_ns(std::int64_t arrival_time_ns, std::size_t update_count = 0) noexcept {
    constexpr std::int64_t kMaxEstimateNs = 5 * kMicrosecondNs;
    constexpr std::uint32_t kMaxEstimateCount = 64;
    constexpr std::uint32_t kMaxBacklogCount = 8;  // Of calls, and of the updates of each.
    ++estimate_count_;
    if ((arrival_time_ns > clock_reading_ns_ - kMaxEstimateNs ||
         (!core_.is_active() && estimate_count_ < kMaxBacklogCount && update_count <= kMaxBacklogCount)) &&
        arrival_time_ns < clock_reading_ns_ + kMaxEstimateNs && estimate_count_ < kMaxEstimateCount) [[likely]] {
      return std::max(arrival_time_ns, clock_reading_ns_);
    }
    estimate_count_ = 0;
    return clock_reading_ns_ = get_time_ns();
  }

  WriterHost host_;
  PublisherCore core_;
  PublisherLoop loop_;
  // In a session of this object's own, until the first FeedBatch makes the feed a sequenced one.
  FeedPosition next_position_{.session_id = generate_random_seed()};
  bool is_sequenced_ = false;
  std::int64_t clock_reading_ns_ = kNoTimeNs;
  std::uint32_t estimate_count_ = 0;
  std::atomic<bool> has_progress_ = false;
  std::atomic<bool> is_constructed_ = false;
  bool is_ready_reported_ = false;
  ServiceNotifier notifier_;
  SenderThread sender_thread_;
  NodeMonitor monitor_;
};

Publisher::Publisher(const PublisherOptions& options) {
  const ClusterConfig config = load_linked_config(options.config_path);
  implementation_ =
      std::make_unique<Implementation>(config, find_publisher_host(config, options.host), options.notifies_supervisor);
}

Publisher::Publisher(const ClusterConfig& config, const std::string& host)
    : implementation_(std::make_unique<Implementation>(config, find_publisher_host(config, host), false)) {}

Publisher::Publisher(Publisher&&) noexcept = default;
Publisher& Publisher::operator=(Publisher&&) noexcept = default;
Publisher::~Publisher() = default;

PublishResult Publisher::publish(const FeedBatch& message) noexcept {
  return implementation_->publish_sequenced(message);
}

PublishResult Publisher::publish(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
  return implementation_->publish_unsequenced(updates, arrival_time_ns);
}

void Publisher::publish_heartbeat(std::int64_t arrival_time_ns) noexcept {
  implementation_->publish_heartbeat(arrival_time_ns);
}

void Publisher::publish_feed_gap() noexcept { implementation_->publish_feed_gap(); }

bool Publisher::poll() noexcept { return implementation_->poll(); }

void Publisher::request_handover() noexcept { implementation_->get_core().request_handover(get_time_ns()); }

void Publisher::request_reload() noexcept { ReloadListener::request_reload(); }

bool Publisher::is_active() const noexcept { return implementation_->get_core().is_active(); }

bool Publisher::is_ready() const noexcept { return implementation_->get_core().is_ready(); }

Epoch Publisher::get_epoch() const noexcept { return implementation_->get_host().get_writer().get_state().epoch; }

std::uint64_t Publisher::get_sequence() const noexcept {
  return implementation_->get_host().get_writer().get_state().next_sequence - 1;
}

bool Publisher::is_segment_removed() const noexcept { return implementation_->get_monitor().is_segment_removed(); }

Counters& Publisher::get_counters() noexcept { return implementation_->get_host().get_context().counters; }

}  // namespace furlong
