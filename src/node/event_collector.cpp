#include "node/event_collector.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "config/config_values.hpp"
#include "feed/wall_clock.hpp"
#include "furlong/events.hpp"
#include "node/host_diagnosis.hpp"
#include "node/node_context.hpp"
#include "node/path_monitor.hpp"
#include "node/version.hpp"
#include "os/logger.hpp"
#include "segment/segment_file.hpp"
#include "wire/wire.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMinLoggedDurationNs = 100 * kMillisecondNs;

struct CounterRule {
  Counter counter;
  const char* kind;
  const char* cause;
};

constexpr auto kCounterRules = std::to_array<CounterRule>({
    {Counter::kFeedGaps, "gap", "feed_gap"},
    {Counter::kFeedResets, "feed", "reset"},
    {Counter::kSnapshotsInstalled, "snapshot", "installed"},
});

}  // namespace

EventCollector::EventCollector(const ClusterConfig& config, const HostConfig& host, Role role, const Counters& counters,
                               const SegmentView& view, StatisticsMirror& readers)
    : config_(config),
      directory_(host.directory),
      role_(role),
      counters_(counters),
      view_(view),
      readers_(readers),
      source_id_(generate_random_seed()),
      now_ns_(get_time_ns()),
      wall_clock_offset_ns_(get_wall_offset_ns()),
      epoch_(read_head_with_retries(view).value_or(StreamState{}).epoch) {
  open_history();
}

void EventCollector::open_history() try {
  history_.emplace(open_history_for_writer(directory_, config_.stream, config_.segment_group));
  conditions_.clear();
  collect_conditions();
} catch (const std::runtime_error& error) {
  history_.reset();
  if (!std::exchange(has_open_failed_, true)) get_logger()->warn("{}; retrying", error.what());
}

void EventCollector::collect_events() {
  previous_call_ns_ = std::exchange(now_ns_, get_time_ns());
  wall_clock_offset_ns_ = get_wall_offset_ns();
  if (!history_ || history_->is_removed()) open_history();
  if (!history_) return;
  for (const ReaderEventBatch& batch : readers_.read_events()) collect_reader_events(batch);
  collect_counter_changes();
  collect_conditions();
}

void EventCollector::collect_reader_events(const ReaderEventBatch& batch) {
  const std::uint64_t source_id = hash_bytes(std::as_bytes(std::span(batch.id)));
  std::uint64_t next_index = batch.first_index;
  // The next stale event then stands for its whole period so far.
  bool is_start_lost = batch.has_lost_events && batch.first_index > history_->get_next_source_index(source_id);
  for (const ReaderEvent& source : batch.events) {
    if (next_index++ < history_->get_next_source_index(source_id)) continue;  // The last writer collected it.
    const bool is_stale = source.kind == ReaderEvent::Kind::kStale;
    // The reader's file is not trusted to stay clear of overflow.
    const std::int64_t start_ns = std::clamp(source.start_ns, -wall_clock_offset_ns_, now_ns_ + kSecondNs);
    const std::int64_t duration_ns = std::clamp<std::int64_t>(source.duration_ns, 0, now_ns_ + kSecondNs - start_ns);
    const Event event{.kind = is_stale ? "stale" : "gap",
                      .subject = batch.name,
                      .cause = std::string(is_stale ? get_name(static_cast<StaleReason>(source.cause))
                                                    : get_name(static_cast<GapCause>(source.cause))),
                      .process_id = batch.process_id,
                      .start_time_ns = start_ns + wall_clock_offset_ns_,
                      .end_time_ns = start_ns + wall_clock_offset_ns_ + duration_ns,
                      .duration_ns = duration_ns,
                      .skipped_count = source.skipped_count,
                      .source_id = source_id,
                      .next_source_index = next_index};
    if (is_stale && std::exchange(is_start_lost, false)) {
      history_->add_period_end(event, source.earlier_duration_ms * kMillisecondNs);
    } else {
      history_->add_event(event, source.is_continuation != 0);
    }
    if (!is_stale || source.is_continuation != 0 || duration_ns < kMinLoggedDurationNs) continue;
    // An outage has the same cause for all readers, so one line stands for them.
    if (std::int64_t& next_log_time_ns = next_log_times_ns_[event.cause]; now_ns_ >= next_log_time_ns) {
      next_log_time_ns = now_ns_ + kSecondNs;
      get_logger()->warn("reader \"{}\" was stale for at least {}: reason={} process_id={}", escape_text(batch.name),
                         format_duration(duration_ns), event.cause, batch.process_id);
    }
  }
}

void EventCollector::collect_counter_changes() {
  const auto has_changed = [this](Counter counter) {
    const std::uint64_t value = counters_[counter].get();
    return std::exchange(counter_values_[counter], value) != value;
  };
  for (const CounterRule& rule : kCounterRules) {
    if (has_changed(rule.counter)) add_writer_event({rule.kind, rule.cause, ""});
  }
  // The counter spares the writer a read of its cursor.
  if (counters_[Counter::kEpochCounter].get() == epoch_.counter || counters_[Counter::kEpochCounter].get() == 0) return;
  const std::optional<StreamState> head = read_head_with_retries(view_);
  if (!head || std::exchange(epoch_, head->epoch) == head->epoch) return;
  add_writer_event({"epoch", head->epoch_start.is_continuation() ? "continued" : "new_state",
                    fmt::format("epoch={}", epoch_.counter)});
}

void EventCollector::collect_conditions() {
  std::set<Condition> conditions{{"daemon", "running", fmt::format("version={}", get_version())}};
  if (role_ == Role::kPublisher) {
    const bool is_active = counters_[Counter::kIsActive].get() != 0;
    conditions.emplace("readiness", is_active ? "active" : get_name(get_readiness(counters_)), "");
  }
  if (counters_[Counter::kFeedConflict].get() != 0) conditions.emplace("feed", "conflict", "");
  if (counters_[Counter::kFeedExcessDelayNs].get() != 0) conditions.emplace("feed", "late", "");
  for (const PathCounters& path : get_paths(counters_)) {
    if (get_state(path) == PathState::kUp) continue;
    conditions.emplace("path", get_name(get_state(path)),
                       fmt::format("kind={} path={}", get_name(get_kind(path)), get_path_name(config_, path)));
  }
  for (const Condition& condition : conditions) add_writer_event(condition, conditions_.contains(condition));
  conditions_ = std::move(conditions);
}

void EventCollector::add_writer_event(const Condition& condition, bool is_continuation) {
  const auto& [kind, cause, detail] = condition;
  const std::int64_t duration_ns = is_continuation ? now_ns_ - previous_call_ns_ : 0;
  history_->add_event({.kind = kind,
                       .subject = std::string(get_name(role_)),
                       .cause = cause,
                       .detail = detail,
                       .process_id = getpid(),
                       .start_time_ns = now_ns_ + wall_clock_offset_ns_ - duration_ns,
                       .end_time_ns = now_ns_ + wall_clock_offset_ns_,
                       .duration_ns = duration_ns,
                       .source_id = source_id_},
                      is_continuation);
}

}  // namespace furlong
