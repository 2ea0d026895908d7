#include "node/node_monitor.hpp"

#include <pthread.h>

#include <array>
#include <chrono>
#include <string_view>
#include <system_error>

#include <fmt/format.h>
#include "config/config.hpp"
#include "furlong/clock.hpp"
#include "metrics/takeover_reason.hpp"
#include "node/host_diagnosis.hpp"
#include "os/blocked_signals.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

constexpr std::chrono::milliseconds kCheckInterval(100);
constexpr std::uint64_t kStatisticsIntervalCheckCount = 10;
constexpr std::uint64_t kCompletenessIntervalCheckCount = 5;
constexpr std::uint64_t kReadinessIntervalCheckCount = 10;
constexpr std::uint64_t kFirstStaleLogCheckCount = 10;
constexpr std::uint64_t kStaleLogIntervalCheckCount = 600;

struct LogRule {
  Counter counter;
  spdlog::level::level_enum level;
  std::int64_t min_interval_ns;
  std::string_view message;
};

constexpr auto kInfo = spdlog::level::info;
constexpr auto kWarning = spdlog::level::warn;
constexpr std::int64_t kStateIntervalNs = kSecondNs;
constexpr std::int64_t kErrorIntervalNs = 10 * kSecondNs;

using enum Counter;
constexpr auto kLogRules = std::to_array<LogRule>({
    {kEpochCounter, kInfo, kStateIntervalNs, "the epoch changed"},
    {kTakeovers, kInfo, kStateIntervalNs, "this publisher became active"},
    {kStepDowns, kWarning, kStateIntervalNs, "this publisher became the standby"},
    {kSnapshotsInstalled, kInfo, kStateIntervalNs, "installed a network snapshot"},
    {kServerFailovers, kWarning, kErrorIntervalNs, "a recovery server did not answer"},
    {kRelayFailovers, kWarning, kErrorIntervalNs, "a host left the rotation of forwarding hosts"},
    {kRelayDatagramsDropped, kWarning, kErrorIntervalNs, "dropped invalid datagrams instead of forwarding them"},
    {kUpdatesMissed, kWarning, kErrorIntervalNs, "live datagrams were lost or reordered"},
    {kClockBoundResets, kWarning, kErrorIntervalNs, "data contradicted the clock bound; check clock_drift_ppm"},
    {kFeedGaps, kWarning, kErrorIntervalNs, "the upstream feed had a gap"},
    {kFeedDatagramsDropped, kWarning, kErrorIntervalNs, "dropped invalid upstream datagrams"},
    {kUpdatesRejected, kWarning, kErrorIntervalNs,
     "the feed has invalid updates; check max_instruments, user_kind_count and the results of the publishing calls"},
    {kFeedExcessDelayNs, kWarning, kErrorIntervalNs, "the delay of a late feed changed"},
    {kFeedClockDisagreements, kWarning, kErrorIntervalNs,
     "a feed time was in the future, so that message is not fresh; check both clocks, feed.max_clock_error and "
     "feed.path_delay"},
    {kFeedResets, kWarning, kErrorIntervalNs, "an operator reset the feed"},
    {kFeedMessagesIgnored, kWarning, kErrorIntervalNs,
     "ignored feed messages of a superseded session or out of sequence; check for a second sender"},
    {kSenderJumps, kWarning, kErrorIntervalNs, "the sender thread was lapped, so every host needs a snapshot"},
    {kDatagramsMalformed, kWarning, kErrorIntervalNs, "dropped corrupt datagrams"},
    {kInstrumentIdsOverLimit, spdlog::level::err, kErrorIntervalNs,
     "the stream has higher instrument ids, more user-defined kinds or deeper books than this host allows; raise "
     "max_instruments, user_kind_count and book_depth to the publisher's values"},
    {kDatagramsForeign, kWarning, kErrorIntervalNs, "dropped datagrams of another stream"},
    {kDatagramsOtherWireFormat, spdlog::level::err, kErrorIntervalNs, "dropped datagrams of another release"},
    {kDatagramsUnauthenticated, spdlog::level::err, kErrorIntervalNs,
     "dropped datagrams that this host's key does not authenticate; give every host the same network.key_file, or "
     "none"},
    {kDatagramsUnconfigured, kWarning, kErrorIntervalNs, "dropped datagrams from an unconfigured source"},
    {kSegmentationFailures, kWarning, kErrorIntervalNs,
     "UDP_SEGMENT failed, so batches were sent as separate datagrams"},
    {kSendErrors, kWarning, kErrorIntervalNs, "send calls failed"},
    {kBudgetExhaustions, kWarning, kErrorIntervalNs, "a repair budget is exhausted"},
});

std::string_view get_counter_name(Counter counter) {
  return get_counter_descriptions()[static_cast<std::size_t>(counter)].name;
}

// Empty if a reader that has processed the whole ring is live.
std::string describe_staleness(const SegmentView& view) {
  const StaleReason reason = diagnose_segment(view);
  if (reason == StaleReason::kNone) return {};
  if (reason == StaleReason::kNoSnapshot) {
    return "no snapshot has arrived; check that a publisher has a feed, and that all hosts have the same [network] "
           "and [[hosts]] settings";
  }
  if (reason == StaleReason::kPacketLoss)
    return "lost updates are not recovered; check the recovery servers and the MTU";
  if (reason == StaleReason::kNoClockBound) return "no recovery server answers clock probes";
  return fmt::format("{}: reason={} max_age_ns={}", describe_reason(reason), get_name(reason),
                     view.get_geometry().max_age_ns);
}

}  // namespace

NodeMonitor::NodeMonitor(StatisticsFile& statistics_file, HostListReloader& reloader,
                         std::vector<const UdpSocket*> sockets, const SegmentFile* segment_file,
                         std::function<void()> periodic_task, bool has_thread)
    : statistics_file_(statistics_file),
      reloader_(reloader),
      statistics_mirror_(reloader.get_host().directory, reloader.get_config().stream),
      counters_(statistics_file.get_counters()),
      sockets_(std::move(sockets)),
      segment_file_(segment_file),
      periodic_task_(std::move(periodic_task)),
      log_states_(kLogRules.size()),
      has_thread_(has_thread) {
  if (segment_file_ != nullptr) {
    events_.emplace(reloader.get_config(), reloader.get_host(), statistics_file.get_role(), counters_,
                    segment_file_->get_view(), statistics_mirror_);
  }
  if (!has_thread) return;
  const BlockedSignals blocked_signals;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

NodeMonitor::~NodeMonitor() {
  if (!has_thread_) record_changes();
}

void NodeMonitor::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "furlong-monitor");
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  std::unique_lock lock(mutex);
  while (!stop_condition.wait_for(lock, stop_token, kCheckInterval, [&] { return stop_token.stop_requested(); })) {
    reloader_.reload_if_requested();
    run_checks();
  }
  record_changes();
}

void NodeMonitor::record_changes() {
  total_socket_statistics();
  log_changes();
  if (statistics_file_.get_role() == Role::kPublisher) log_publisher_state();
  if (events_) events_->collect_events();
}

void NodeMonitor::run_checks() {
  record_changes();
  if (segment_file_ != nullptr) scrubber_.check_segment(segment_file_->get_view());
  if (periodic_task_) periodic_task_();
  path_monitor_.check_paths(reloader_.get_config());
  maintain_statistics_files();
  if (segment_file_ != nullptr) check_freshness();
  if (segment_file_ != nullptr) headroom_.measure_segment(segment_file_->get_view(), counters_, get_time_ns());
  if (segment_file_ != nullptr && check_count_ % kCompletenessIntervalCheckCount == 0) check_completeness();
  if (segment_file_ != nullptr && !is_segment_removed() && !segment_file_->is_current()) {
    if (has_thread_)  // Otherwise the owner restarts the stream.
      get_logger()->error("the segment file was removed or replaced; restart this process to create it again");
    is_segment_removed_.store(true, std::memory_order_relaxed);
  }
}

void NodeMonitor::maintain_statistics_files() {
  statistics_mirror_.refresh_copies();
  statistics_mirror_.mark_stopped_readers();
  const bool is_due = check_count_++ % kStatisticsIntervalCheckCount == 0;
  try {
    if (is_due && !statistics_file_.restore()) {
      const ClusterConfig& config = reloader_.get_config();
      const std::string& directory = reloader_.get_host().directory;
      if (check_count_ % kStaleLogIntervalCheckCount == 1) {
        get_logger()->warn("cannot create the statistics file; check that directory={} has free space", directory);
      }
      if (segment_file_ != nullptr && segment_file_->is_current()) {
        create_statistics_directory(directory, config.stream, config.segment_group);
      }
    }
    if (segment_file_ != nullptr && (is_due || statistics_mirror_.has_directory_changed())) {
      statistics_mirror_.scan_directory();
    }
  } catch (const std::runtime_error& error) {
    get_logger()->debug("cannot restore the statistics files: {}", error.what());
  }
}

// Some faults, such as a wrong port or group, change no counter.
void NodeMonitor::check_freshness() {
  const std::string reason = describe_staleness(segment_file_->get_view());
  if (reason.empty()) {
    if (std::exchange(is_staleness_logged_, false)) get_logger()->info("this host's readers are live again");
    stale_check_count_ = 0;
  } else if (++stale_check_count_ % kStaleLogIntervalCheckCount == kFirstStaleLogCheckCount) {
    get_logger()->warn("this host's readers are not live: {}", reason);
    is_staleness_logged_ = true;
  }
}

void NodeMonitor::check_completeness() {
  const std::optional<std::uint64_t> invalid_count = invalid_instruments_.count_instruments(segment_file_->get_view());
  if (!invalid_count) return;
  const bool was_complete = counters_[kInvalidInstruments].get() == 0;
  counters_[kInvalidInstruments].set(*invalid_count);
  if (was_complete && *invalid_count != 0) {
    get_logger()->warn(
        "instruments are invalid after a feed gap or an invalid update, until the feed restates them, or are in a "
        "feed event that no update has ended: invalid_instruments={}",
        *invalid_count);
  } else if (!was_complete && *invalid_count == 0) {
    get_logger()->info("every instrument is valid again");
  }
}

void NodeMonitor::total_socket_statistics() {
  std::uint64_t error_count = 0;
  std::uint64_t blocked_count = 0;
  std::uint64_t segmentation_failure_count = 0;
  for (const UdpSocket* socket : sockets_) {
    const SocketStatistics& statistics = socket->get_statistics();
    error_count += statistics.send_errors.get();
    blocked_count += statistics.sends_blocked.get();
    segmentation_failure_count += statistics.segmentation_failures.get();
    if (statistics.send_errors.get() != 0) last_send_errno_ = static_cast<int>(statistics.last_send_errno.get());
  }
  counters_[kSendErrors].set(error_count);
  counters_[kSendsBlocked].set(blocked_count);
  counters_[kSegmentationFailures].set(segmentation_failure_count);
  counters_[kHasUdpSegmentation].set(get_offloads().has_segmentation ? 1 : 0);
  counters_[kHasUdpCoalescing].set(get_offloads().has_coalescing ? 1 : 0);
}

void NodeMonitor::log_publisher_state() {
  const bool has_conflict = counters_[kFeedConflict].get() != 0;
  if (has_conflict && !is_conflict_logged_) {
    get_logger()->error(
        "the feed's sequences and times contradict each other, so its session is ignored; restart its source with a "
        "later session start, or run `furlong reset-feed`");
  } else if (!has_conflict && is_conflict_logged_) {
    get_logger()->info("the feed's conflict has ended");
  }
  is_conflict_logged_ = has_conflict;

  const StandbyReadiness readiness = get_readiness(counters_);
  if (check_count_ % kReadinessIntervalCheckCount != kReadinessIntervalCheckCount - 1) return;
  if (std::exchange(logged_readiness_, readiness) == readiness || counters_[kIsActive].get() != 0) return;
  if (readiness == StandbyReadiness::kReady) {
    get_logger()->info("this standby is ready");
  } else {
    get_logger()->warn("this standby is not ready, because {}: reason={}", describe_readiness(readiness),
                       get_name(readiness));
  }
}

void NodeMonitor::log_changes() {
  const bool is_in_receiver = statistics_file_.get_role() == Role::kRecovery && !reloader_.get_host().is_recovery;
  const std::int64_t now_ns = get_time_ns();
  for (std::size_t index = 0; index < kLogRules.size(); ++index) {
    const LogRule& rule = kLogRules[index];
    LogState& state = log_states_[index];
    const std::uint64_t value = counters_[rule.counter].get();
    if (is_in_receiver && rule.counter == kEpochCounter) continue;
    if (value == state.logged_value || now_ns < state.next_log_time_ns) continue;
    std::string detail =
        rule.counter == kSendErrors ? " error=" + std::generic_category().message(last_send_errno_) : "";
    if (rule.counter == kDatagramsOtherWireFormat)
      detail = "; " + describe_wire_format_mismatch(reloader_.get_config(), counters_);
    if (rule.counter == kTakeovers)
      detail = " reason=" + std::string(get_name(static_cast<TakeoverReason>(counters_[kTakeoverReason].get())));
    if (rule.counter == kRelayFailovers) {
      const auto address = static_cast<std::uint32_t>(counters_[kFailedRelayAddress].get());
      detail = " last_host=" + describe_host_address(reloader_.get_config(), address);
    }
    get_logger()->log(rule.level, "{}: {}={}{}", rule.message, get_counter_name(rule.counter), value, detail);
    state = {value, now_ns + rule.min_interval_ns};
  }
}

}  // namespace furlong
