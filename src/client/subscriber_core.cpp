#include "client/subscriber_core.hpp"

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "core/spin.hpp"
#include "core/stream_name.hpp"

namespace furlong {
namespace {

using detail::PollStep;

// Short of one second, so that a subscriber that polls every few milliseconds reports blind by that deadline.
constexpr std::int64_t kBlindTimeoutNs = 980 * kMillisecondNs;
constexpr std::int64_t kLowerEpochDelayNs = 500 * kMillisecondNs;
constexpr std::int64_t kSegmentCheckIntervalNs = 10 * kMillisecondNs;
constexpr std::int64_t kSnapshotRetryNs = 100 * kMicrosecondNs;
constexpr std::int64_t kEntryCopyNs = 50;
constexpr std::int64_t kMinMaxLagNs = 50 * kMillisecondNs;
constexpr std::int64_t kRecentNs = 5 * kMicrosecondNs;
constexpr int kSpinsPerClockReading = 16;
// With a backlog, and callbacks fast enough to finish the previous poll in kFastPollNs, a poll delivers several
// batches. That spreads its clock readings over more updates.
constexpr std::uint64_t kBacklogBatchesPerPoll = 4;
constexpr std::int64_t kFastPollNs = 20 * kMicrosecondNs;
constexpr std::int64_t kLagChecksPerMaxLag = 256;
// A backlog this short is replayed however old it is, unless the replay itself takes max_lag_ns.
constexpr std::uint64_t kShortBacklog = 8192;

bool is_segment_fresh(const SegmentView& view, std::int64_t max_age_ns, std::int64_t now_ns) noexcept {
  const std::optional<StreamState> head = view.read_head();
  if (!head || !head->clock_bound.is_known()) return false;
  // Unsigned, because the segment's content is not trusted to stay clear of overflow.
  const auto arrival_ns =
      static_cast<std::uint64_t>(head->origin_time_ns) + static_cast<std::uint64_t>(head->clock_bound.offset_ns);
  return static_cast<std::int64_t>(arrival_ns) >= now_ns - max_age_ns;
}

void validate_duration(const char* name, std::int64_t value_ns) {
  if (value_ns >= 0 && value_ns <= kMaxAgeLimitNs) return;
  throw std::invalid_argument(std::string(name) + " must be between 0 and one day: " + name + "=" +
                              std::to_string(value_ns));
}

}  // namespace

SubscriberCore::SubscriberCore(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
    : options_(options),
      publishes_counters_(provider == nullptr),
      provider_(std::move(provider)),
      table_(options.symbols),
      max_age_ns_(options.max_age_ns) {
  validate_stream_name(options.stream);
  validate_duration("max_age_ns", options.max_age_ns);
  validate_duration("max_lag_ns", options.max_lag_ns);
  validate_duration("sleep_interval_ns", options.sleep_interval_ns);
  if (options.clock == nullptr) throw std::invalid_argument("clock must not be null");
  options_.symbols = {};
  options_.directory = resolve_segment_directory(options.directory);
  if (options_.name.empty()) options_.name = program_invocation_short_name;
  if (!provider_) provider_ = std::make_unique<FileSegmentProvider>(options_.directory, options_.stream);
  batch_.clock = options.clock;
  publish_instruments();
  attach();
}

void SubscriberCore::attach() {
  const std::optional<SegmentView> view = provider_->find_new_segment();
  if (!view) return;
  view_.reset();
  gap_cause_ = gap_cause_.value_or(GapCause::kHostRecovery);
  batch_.fresh_until_ns = kNeverFreshNs;
  const SegmentGeometry& geometry = view->get_geometry();
  table_.reserve_ids(geometry.max_instruments);
  publish_instruments();
  snapshot_.reserve(geometry.max_instruments);
  max_age_ns_ = options_.max_age_ns != 0 ? options_.max_age_ns : geometry.max_age_ns;
  max_lag_ns_ = options_.max_lag_ns != 0 ? options_.max_lag_ns : std::max(kMinMaxLagNs, 4 * max_age_ns_);
  view_ = view;
  attach_error_.clear();
  if (!publishes_counters_) return;
  try {
    statistics_file_ =
        std::make_unique<StatisticsFile>(options_.directory, options_.stream, Role::kReader, options_.name);
    counters_ = &statistics_file_->get_counters();
    (*counters_)[Counter::kReaderStatus].set(static_cast<std::uint64_t>(batch_.status));
  } catch (const std::runtime_error&) {
    // Prices do not depend on monitoring: on a read-only mount, for example, the counters stay private.
    counters_ = private_counters_.get();
  }
}

void SubscriberCore::check_segment() noexcept {
  next_segment_check_ns_ = now_ns_ + kSegmentCheckIntervalNs;
  try {
    attach();
  } catch (const std::exception& error) {
    attach_error_ = error.what();
  }
}

PollStep SubscriberCore::advance_poll() noexcept {
  PollStep step = PollStep::kDone;
  while (step == PollStep::kDone) {
    switch (stage_) {
      case Stage::kRead:
        stage_ = Stage::kDeliver;
        begin_poll();
        step = read_batch();
        break;
      case Stage::kDeliver:
        if (batch_.next_update_index < batch_.update_count) return PollStep::kUpdates;
        poll_update_count_ += std::exchange(batch_.update_count, 0);
        if (can_read_more()) {
          step = read_batch();
          break;
        }
        stage_ = Stage::kRecover;
        step = finish_batch();
        break;
      case Stage::kRecover:
        stage_ = Stage::kReportStatus;
        step = recover();
        break;
      case Stage::kReportSnapshot:
        stage_ = Stage::kReportStatus;
        return PollStep::kSnapshot;
      case Stage::kReportStatus:
        stage_ = Stage::kFinish;
        step = report_status();
        break;
      case Stage::kFinish:
        stage_ = Stage::kRead;
        return PollStep::kDone;
    }
  }
  return step;
}

void SubscriberCore::begin_poll() noexcept {
  now_ns_ = batch_.clock();
  (*counters_)[Counter::kLastPollTimeNs].set(now_ns_);
  if (stale_since_ns_ == kNoTimeNs) stale_since_ns_ = now_ns_;
  if (batch_.status != Status::kLive && now_ns_ >= next_segment_check_ns_) check_segment();
  if (!reader_.may_have_backlog()) replay_since_ns_ = now_ns_;
  if (snapshot_start_ns_ != kNoTimeNs) [[unlikely]] {
    snapshot_cost_ns_ = now_ns_ - std::exchange(snapshot_start_ns_, kNoTimeNs);
  }
  if (!gap_cause_ && check_lateness()) gap_cause_ = GapCause::kLate;
  const bool is_long = now_ns_ - std::exchange(poll_start_ns_, now_ns_) < kFastPollNs && reader_.has_long_backlog();
  poll_update_limit_ = detail::PollBatch::kMaxUpdateCount * (is_long ? kBacklogBatchesPerPoll : 1);
  poll_end_position_ = reader_.get_state().ring_position + poll_update_limit_;
  poll_update_count_ = 0;
}

inline bool SubscriberCore::can_read_more() const noexcept {
  // A poll that followed a busy writer slot by slot would withhold its first updates from a program that acts after it.
  if (reader_.is_near_writer() && reader_.get_fresh_until_ns() > now_ns_ + get_allowed_age_ns(max_age_ns_) - kRecentNs)
    return false;
  return !gap_cause_ && !has_feed_gap_ && reader_.may_have_backlog() &&
         reader_.get_state().ring_position < poll_end_position_;
}

inline PollStep SubscriberCore::read_batch() noexcept {
  std::int64_t fresh_until_ns = kNeverFreshNs;
  if (!gap_cause_) {
    gap_cause_ = reader_.read(
        batch_, std::min<std::uint64_t>(detail::PollBatch::kMaxUpdateCount, poll_update_limit_ - poll_update_count_));
    has_feed_gap_ = gap_cause_ == GapCause::kFeedGap;
    if (has_feed_gap_) gap_cause_.reset();
    publish_instruments();
    if (batch_.update_count != 0) {
      fresh_until_ns = batch_.deadline_rule.get_deadline(batch_.updates[0].origin_time_ns);
      if (poll_update_count_ == 0) first_deadline_ns_ = fresh_until_ns;
    } else if (!gap_cause_) {
      fresh_until_ns = reader_.get_fresh_until_ns();
    }
  }
  if (now_ns_ <= fresh_until_ns || batch_.status != Status::kLive) return PollStep::kDone;
  // The program hears that it is stale before it gets the late updates.
  batch_.fresh_until_ns = kNeverFreshNs;
  return change_status(Status::kStale);
}

// True if a snapshot should replace the replay.
bool SubscriberCore::check_lateness() noexcept {
  if (options_.replay_until_lapped || reader_.get_fresh_until_ns() >= now_ns_ + max_age_ns_ - max_lag_ns_) return false;
  // Every update is old when the publisher itself is late, and loading the cursor at each poll would slow it further.
  if (now_ns_ < next_lag_check_ns_) return false;
  next_lag_check_ns_ = now_ns_ + max_lag_ns_ / kLagChecksPerMaxLag;
  const BatchReader::Lag lag = reader_.measure_lag();
  const bool is_replay_slow = now_ns_ - replay_since_ns_ > max_lag_ns_;
  // Another snapshot would leave this subscriber as far behind as the last one did, so that lag does not count.
  return lag.duration_ns > max_lag_ns_ + snapshot_cost_ns_ && (lag.record_count > kShortBacklog || is_replay_slow);
}

PollStep SubscriberCore::finish_batch() noexcept {
  if (poll_update_count_ != 0) {
    (*counters_)[Counter::kUpdatesDelivered].add(poll_update_count_);
    if (first_deadline_ns_ > kNoTimeNs / 2) {
      counters_->record_latency(
          std::max<std::int64_t>(0, now_ns_ + get_allowed_age_ns(max_age_ns_) - first_deadline_ns_));
    }
  }
  publish_position();
  if (!std::exchange(has_feed_gap_, false)) return PollStep::kDone;
  (*counters_)[Counter::kGaps].add();
  return PollStep::kGap;
}

PollStep SubscriberCore::recover() noexcept {
  if (!gap_cause_ || !view_ || now_ns_ < next_snapshot_ns_) return PollStep::kDone;
  const StreamState previous = reader_.get_state();
  const std::int64_t start_ns = batch_.clock();
  // A wiped host can come back on a lower epoch whose publisher is the only one left. Its prices are true as well.
  const bool accepts_lower_epoch = batch_.status != Status::kLive && now_ns_ - stale_since_ns_ >= kLowerEpochDelayNs &&
                                   is_segment_fresh(*view_, max_age_ns_, start_ns);
  const std::optional<StreamState> state = snapshot_.take(*view_, previous, accepts_lower_epoch);
  publish_instruments();
  now_ns_ = batch_.clock();
  // Copying takes cache lines from the writer, so it gets at most a third of this subscriber's time. Any time beyond
  // what a full table takes was spent descheduled.
  const std::int64_t copy_ns = std::min(now_ns_ - start_ns, kEntryCopyNs * view_->get_geometry().max_instruments);
  next_snapshot_ns_ = now_ns_ + std::clamp(2 * copy_ns, kSnapshotRetryNs, 100 * kMillisecondNs);
  (*counters_)[state ? Counter::kLocalSnapshots : Counter::kLocalSnapshotRetries].add();
  if (!state) return PollStep::kDone;

  const std::uint64_t sequence = state->next_sequence - 1;
  batch_.gap = state->epoch == previous.epoch
                   ? Gap{*gap_cause_, previous.epoch, previous.next_sequence, sequence}
                   : Gap{GapCause::kEpochChange, previous.epoch, previous.next_sequence, kUnknownSequence};
  batch_.snapshot = {state->epoch, sequence, state->get_feed_position(), snapshot_.get_changed_instruments()};
  gap_cause_.reset();
  snapshot_start_ns_ = start_ns;
  reader_.start(*view_, *state, max_age_ns_);
  batch_.is_all_valid = snapshot_.is_all_valid();
  publish_position();
  (*counters_)[Counter::kEpochCounter].set(state->epoch.counter);
  stage_ = Stage::kReportSnapshot;
  if (previous.epoch == Epoch{} || batch_.gap.first_sequence > batch_.gap.last_sequence) return PollStep::kDone;
  (*counters_)[Counter::kGaps].add();
  return PollStep::kGap;
}

void SubscriberCore::publish_position() noexcept {
  const StreamState& state = reader_.get_state();
  batch_.epoch = state.epoch;
  batch_.sequence = state.next_sequence - 1;
  batch_.feed_gap = state.feed_gap;
  batch_.is_all_valid = batch_.is_all_valid && state.feed_gap.sequence == 0;
  batch_.fresh_until_ns = gap_cause_ ? kNeverFreshNs : reader_.get_fresh_until_ns();
  (*counters_)[Counter::kSequence].set(batch_.sequence);
  (*counters_)[Counter::kRingPosition].set(state.ring_position);
}

void SubscriberCore::publish_instruments() noexcept {
  batch_.instruments = table_.get_instruments().data();
  batch_.instrument_count = static_cast<std::uint32_t>(table_.get_instruments().size());
}

PollStep SubscriberCore::report_status() noexcept {
  // now_ns_ predates the callbacks. That can only delay a change to stale until the next poll, where it comes first.
  if (batch_.status != Status::kLive) now_ns_ = batch_.clock();
  const Status status = get_status(now_ns_);
  // Hysteresis. A subscriber that is catching up and barely fresh would be stale again after its own on_status
  // callback, and so on at every poll, without ever gaining on the writer. It ends where stale would become blind.
  const bool can_withhold_live = batch_.status == Status::kBlind ||
                                 (batch_.status == Status::kStale && now_ns_ - stale_since_ns_ < kBlindTimeoutNs);
  if (status == Status::kLive && can_withhold_live && batch_.fresh_until_ns - now_ns_ < max_age_ns_ / 2 &&
      reader_.may_have_backlog() && reader_.has_new_records()) {
    return PollStep::kDone;
  }
  return status == batch_.status ? PollStep::kDone : change_status(status);
}

PollStep SubscriberCore::change_status(Status status) noexcept {
  if (status == Status::kStale) {
    stale_since_ns_ = now_ns_;
    (*counters_)[Counter::kStaleTransitions].add();
  } else if (status == Status::kBlind) {
    (*counters_)[Counter::kBlindTransitions].add();
  } else {
    snapshot_start_ns_ = kNoTimeNs;
    snapshot_cost_ns_ = 0;
  }
  (*counters_)[Counter::kReaderStatus].set(static_cast<std::uint64_t>(status));
  batch_.status = status;
  return PollStep::kStatus;
}

Status SubscriberCore::get_status(std::int64_t now_ns) const noexcept {
  if (now_ns <= batch_.fresh_until_ns) return Status::kLive;
  const bool is_timer_running = batch_.status != Status::kLive && stale_since_ns_ != kNoTimeNs;
  return is_timer_running && now_ns - stale_since_ns_ >= kBlindTimeoutNs ? Status::kBlind : Status::kStale;
}

bool SubscriberCore::has_work(std::int64_t now_ns) const noexcept {
  if (get_status(now_ns) != batch_.status) return true;
  if (batch_.status != Status::kLive && now_ns >= next_segment_check_ns_) return true;
  return gap_cause_ ? view_ && now_ns >= next_snapshot_ns_ : reader_.has_new_records();
}

void SubscriberCore::wait(std::int64_t timeout_ns) noexcept {
  if (stage_ != Stage::kRead || (!gap_cause_ && reader_.may_have_backlog() && reader_.has_new_records())) return;
  const std::int64_t sleep_interval_ns = options_.sleep_interval_ns != 0
                                             ? options_.sleep_interval_ns
                                             : std::clamp(max_age_ns_ / 4, 10 * kMicrosecondNs, 10 * kMillisecondNs);
  std::int64_t now_ns = batch_.clock();
  const std::int64_t deadline_ns = now_ns + std::clamp<std::int64_t>(timeout_ns, 0, kMaxAgeLimitNs);
  while (now_ns < deadline_ns) {
    if (options_.wait_strategy == WaitStrategy::kSleep) {
      // Sleeping comes before the check: on a busy stream there is always a new record, and the core would never idle.
      const std::int64_t interval_ns = view_ ? sleep_interval_ns : kSegmentCheckIntervalNs;
      std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(interval_ns, deadline_ns - now_ns)));
      if (!gap_cause_) reader_.expect_backlog();
    } else {
      for (int spin = 0; spin < kSpinsPerClockReading; ++spin) {
        if (!gap_cause_ && reader_.has_new_records()) return;
        pause_cpu();
      }
    }
    now_ns = batch_.clock();
    if (has_work(now_ns)) return;
  }
}

std::string SubscriberCore::describe_staleness() const {
  const std::int64_t now_ns = batch_.clock();
  if (get_status(now_ns) == Status::kLive) return {};
  if (!attach_error_.empty()) return attach_error_;
  if (!view_) {
    return "no segment: path=" + get_stream_path(options_.directory, options_.stream, ".segment") +
           "; check the stream name, and that this host's publisher or receiver runs";
  }
  if (gap_cause_) return "waiting for a snapshot of the host's segment";
  const StreamState& state = reader_.get_state();
  if ((state.flags & kInLossFlag) != 0) return "the host is recovering lost updates";
  if (!state.clock_bound.is_known()) return "the host has no bound on the publisher's clock";
  if (reader_.measure_lag().duration_ns > max_age_ns_) return "the subscriber is behind the host's writer";
  return "no update or heartbeat within max_age_ns=" + std::to_string(max_age_ns_);
}

}  // namespace furlong
