#include "node/feed_publisher.hpp"

#include <sched.h>

#include <cerrno>
#include <optional>
#include <system_error>

#include "feed/feed_factory.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

// Empty on a machine with more than CPU_SETSIZE CPUs.
std::optional<cpu_set_t> read_affinity() noexcept {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? std::optional(cpus) : std::nullopt;
}

void set_affinity(const std::optional<cpu_set_t>& cpus) {
  if (cpus && sched_setaffinity(0, sizeof(*cpus), &*cpus) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot set the affinity of the publishing thread");
}

}  // namespace

FeedPublisher::FeedPublisher(const Config& config, const HostConfig& host)
    : config_(config),
      host_(host),
      is_feed_shared_(config.feed.source == FeedSourceKind::kUdp),
      source_(is_feed_shared_ ? nullptr : make_feed_source(config.feed, config.cluster, host)),
      idler_(host.idle_strategy, config.cluster.idle_sleep_ns) {}

void FeedPublisher::start() {
  const ClusterConfig& cluster = config_.cluster;
  const std::optional<cpu_set_t> unpinned_cpus = read_affinity();
  node_ = std::make_unique<PublisherNode>(
      cluster, host_, PublisherNode::Options{.is_feed_shared = is_feed_shared_, .is_replay = !is_feed_shared_});
  if (!source_) {
    // The node has pinned this thread to writer_cpu, which the source's threads must not inherit.
    const std::optional<cpu_set_t> pinned_cpus = read_affinity();
    set_affinity(unpinned_cpus);
    source_ = make_feed_source(config_.feed, cluster, host_, &node_->get_host().get_context().counters);
    set_affinity(pinned_cpus);
  }
  if (RacingInputs* const inputs = node_->get_racing_inputs())
    inputs->set_line_racer(source_->start_line_racer(cluster, inputs->get_writer()));
}

void FeedPublisher::poll_feed() {
  const std::int64_t now_ns = get_time_ns();
  if (!is_source_started_ && node_->is_ready()) [[unlikely]] {
    source_->start(now_ns);
    is_source_started_ = true;
  }
  if (const std::uint64_t reset_count = node_->get_reset_count(); reset_count != reset_count_) [[unlikely]] {
    reset_count_ = reset_count;
    source_->forget_positions();
  }
  if (const std::optional<SourceClockSample> sample = source_->take_clock_sample()) [[unlikely]]
    node_->add_clock_sample(*sample);
  if (pacer_.has_backlog() && pacer_.should_wait(node_->measure_sender_lead(), now_ns)) [[unlikely]] {
    node_->poll_if_due(now_ns);
    return idler_.wait();
  }
  const FeedBatch* const polled = source_->poll(now_ns);
  if (polled != nullptr) {
    if (node_->admit_batch(*polled, now_ns)) source_->confirm_message();
    if (is_feed_shared_) pacer_.record_message(polled->feed_time_ns, node_->is_stream_stale(now_ns), now_ns);
  }
  const bool has_input = polled != nullptr || source_->has_backlog();
  if (pacer_.has_backlog() && !has_input && !node_->is_stream_stale(now_ns)) [[unlikely]]
    pacer_.end_backlog();
  busy_timer_.record_pass(node_->get_host().get_context().counters, now_ns, has_input);
  if (has_input) {
    node_->poll_if_due(now_ns);
  } else if (!node_->poll()) {
    idler_.wait();
  }
  if (node_->is_segment_removed()) throw std::runtime_error("the segment was removed: directory=" + host_.directory);
}

void FeedPublisher::hand_over() {
  if (!node_->is_active()) return;
  node_->request_handover();
  const std::int64_t deadline_ns = get_time_ns() + kSecondNs;
  while (node_->is_active() && get_time_ns() < deadline_ns) poll_feed();
  if (node_->is_active()) {
    get_logger()->warn("no standby took over within 1s; stopping without a handover");
  } else {
    get_logger()->info("handed over to a standby");
  }
}

void FeedPublisher::maintain_feed() {
  const PublishResult rejection = node_->get_last_rejection();
  if (std::exchange(logged_rejection_, rejection) != rejection) {
    get_logger()->error("a feed message was not published as it is: {}", describe_result(rejection));
  }
  source_->maintain_input();
  const auto readiness =
      static_cast<StandbyReadiness>(node_->get_host().get_context().counters[Counter::kStandbyReadiness].get());
  if (readiness == StandbyReadiness::kReplayInterrupted && !std::exchange(is_interruption_logged_, true))
    get_logger()->error("nothing is published: {}", describe_readiness(readiness));
}

}  // namespace furlong
