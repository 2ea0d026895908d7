#include "node/publisher_node.hpp"

#include <chrono>
#include <exception>
#include <thread>

#include "feed/wall_clock.hpp"
#include "node/idle.hpp"

namespace furlong {
namespace {

constexpr std::uint8_t kRepairRequest = 128;  // Beside those of the control pipe.

}  // namespace

PublisherNode::PublisherNode(const ClusterConfig& config, const HostConfig& host, const Options& options)
    : progress_(config),
      host_(config, host, Role::kPublisher),
      control_pipe_(config, host),
      racing_inputs_(RacingInputs::make_if_configured(host_)),
      core_(host_.get_context(), host_.get_writer(),
            {.get_time_ns = get_time_ns,
             .get_wall_time_ns = get_wall_time_ns,
             .is_feed_shared = options.is_feed_shared,
             .is_replay = options.is_replay,
             .race = racing_inputs_ ? &racing_inputs_->get_writer() : nullptr},
            get_time_ns()),
      loop_(host_.get_loop_context(), core_),
      follower_(host_.get_loop_context(), core_, options.is_feed_shared),
      sender_thread_(host_.get_context(), host_.get_reloader(), host_.get_segment_file().get_view(), follower_,
                     racing_inputs_.get()),
      monitor_(host_.get_statistics_file(), host_.get_reloader(),
               {&host_.get_writer_socket(), &sender_thread_.get_socket()}, &host_.get_segment_file(),
               [this] { run_periodic_task(); }) {
  if (options.notifies_supervisor) {
    keepalive_.emplace(notifier_, [this](std::int64_t timeout_ns, std::int64_t now_ns) {
      return is_constructed_ && progress_.check_liveness(timeout_ns, now_ns);
    });
  }
  pin_thread(host.writer_cpu, "writer_cpu");
  core_.start_listening(get_time_ns());
  while (core_.is_listening(get_time_ns())) {
    if (!poll()) std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  if (options.is_replay && host_.has_last_writer_stopped()) core_.start_generation(get_time_ns());
  progress_.forget_passes();  // The watchdog starts at the handler's first call, after the rest of its set-up.
  is_constructed_ = true;
  start_follower();
}

PublisherNode::~PublisherNode() {
  while (is_active() && core_.is_holding_gap()) {
    if (!poll()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  if (is_active() && std::uncaught_exceptions() == 0) core_.announce_stop();  // An error is no clean stop.
}

bool PublisherNode::admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept {
  const bool may_race = racing_inputs_ && is_active();
  if (may_race && core_.race_batch(batch, now_ns)) {
    if (publication_.is_sample_due(now_ns)) sample_call(batch, now_ns);
    return true;
  }
  const PublishResult result = admit_feed_call({batch}, now_ns, false);
  if (may_race) core_.start_race();
  if (result != PublishResult::kAccepted && result != PublishResult::kOutOfSequence) {
    last_rejection_.store(result, std::memory_order_relaxed);
  }
  return result == PublishResult::kAccepted;
}

void PublisherNode::poll_if_due(std::int64_t now_ns) noexcept {
  begin_call();
  if (follower_.is_running()) return follower_.try_admit_backlog();
  const std::unique_lock lock = follower_.lock_core();
  loop_.poll_if_due(now_ns);
  start_follower();
}

bool PublisherNode::poll() noexcept {
  begin_call();
  if (follower_.is_running()) return false;
  const std::unique_lock lock = follower_.lock_core();
  const bool has_work = loop_.poll();
  start_follower();
  return has_work;
}

void PublisherNode::add_clock_sample(const SourceClockSample& sample) noexcept {
  const std::unique_lock lock = follower_.lock_core();
  core_.get_admission().add_clock_sample(sample);
}

bool PublisherNode::needs_snapshot() noexcept {
  const std::unique_lock lock = follower_.lock_core();
  return core_.needs_snapshot();
}

void PublisherNode::request_handover() noexcept {
  const std::unique_lock lock = follower_.lock_core();
  core_.request_handover(get_time_ns(), true);
}

StreamPosition PublisherNode::read_position() noexcept {
  const std::unique_lock lock = follower_.lock_core();
  return static_cast<const StreamPosition&>(host_.get_writer().get_state());
}

void PublisherNode::serve_requests() noexcept {
  const std::uint8_t requests = requests_.exchange(0);
  const std::unique_lock lock = follower_.lock_core();
  if ((requests & kRepairRequest) != 0) monitor_.get_scrubber().repair_segment(host_.get_writer());
  if ((requests & kFeedResetRequest) != 0) core_.reset_feed(get_time_ns());
  if ((requests & kHandoverRequest) != 0) core_.request_handover(get_time_ns());
}

// On the monitor's thread.
void PublisherNode::run_periodic_task() noexcept {
  host_.follow_interfaces();
  sender_thread_.follow_interfaces();
  requests_ |= control_pipe_.receive_requests();
  if (monitor_.get_scrubber().is_repair_due()) requests_ |= kRepairRequest;
}

}  // namespace furlong
