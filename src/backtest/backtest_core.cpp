#include "backtest/backtest_core.hpp"

#include <algorithm>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>

#include "client/partition_provider.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kDefaultMaxAgeNs = kMillisecondNs;
constexpr std::int64_t kMaxBatchDurationNs = 100 * kMicrosecondNs;
constexpr std::int64_t kSnapshotRetryStepNs = 100 * kMicrosecondNs;
constexpr std::int64_t kStaleStepNs = 10 * kMillisecondNs;  // So that the subscriber becomes blind on time.

std::int64_t require_range(const char* name, std::int64_t value, std::int64_t minimum, std::int64_t maximum) {
  if (value >= minimum && value <= maximum) return value;
  throw std::invalid_argument(std::string(name) + "=" + std::to_string(value) + " must be " + std::to_string(minimum) +
                              " to " + std::to_string(maximum));
}

std::int64_t get_max_age_ns(const SubscriberOptions& options) {
  return options.max_age_ns == 0 ? kDefaultMaxAgeNs
                                 : require_range("max_age_ns", options.max_age_ns, 0, kMaxAgeLimitNs);
}

SubscriberOptions adapt_options(SubscriberOptions options, ClockFunction clock) {
  if (options.start_after.epoch != Epoch{} || !options.start_after_partitions.empty())
    throw std::invalid_argument("start_after does not apply to a backtest; use begin_time_ns");
  if (options.recording) throw std::invalid_argument("recording does not apply to a backtest; use paths");
  options.stream = "backtest";
  options.replay_until_lapped = true;
  options.clock = clock;
  return options;
}

bool selects_everything(const SubscriberOptions& options) noexcept {
  return options.symbols.empty() && options.prefixes.empty() && !options.starts_empty;
}

using Players = std::vector<std::unique_ptr<TracePlayer>>;

class MissingSegmentProvider final : public SegmentProvider {
 public:
  std::optional<SegmentView> find_new_segment() override { return std::nullopt; }
  [[nodiscard]] bool is_real_time() const noexcept override { return false; }
};

class PlayerProvider final : public PartitionProvider {
 public:
  PlayerProvider(PartitionRule rule, const Players& players) : new_rule_(std::move(rule)), players_(players) {}

  std::optional<PartitionRule> find_new_rule(std::int64_t /*now_ns*/) override { return std::exchange(new_rule_, {}); }
  std::unique_ptr<SegmentProvider> open_partition(const PartitionRule& /*rule*/, std::uint32_t partition) override {
    if (!players_[partition]) return std::make_unique<MissingSegmentProvider>();
    return players_[partition]->get_host().make_provider();
  }

 private:
  std::optional<PartitionRule> new_rule_;
  const Players& players_;
};

// Sets now_ns to the earliest start.
Players make_players(std::vector<std::unique_ptr<Trace>> traces, TracePlayer::Options options, std::int64_t& now_ns) {
  Players players(traces.size());
  now_ns = INT64_MAX;
  for (; options.partition < traces.size(); ++options.partition) {
    std::unique_ptr<Trace>& trace = traces[options.partition];
    if (!trace) continue;
    now_ns = std::min(now_ns, require_range("the input's first time_ns", trace->get_start_time_ns(),
                                            -kMaxScheduledTimeNs / 4, 3 * kMaxScheduledTimeNs / 2));
    players[options.partition] = std::make_unique<TracePlayer>(std::move(trace), options, now_ns);
  }
  return players;
}

}  // namespace

BacktestCore::BacktestCore(std::vector<std::unique_ptr<Trace>> traces, const PartitionRule& rule,
                           const BacktestOptions& options, const SubscriberOptions& subscriber_options)
    : max_age_ns_(get_max_age_ns(subscriber_options)),
      poll_interval_ns_(require_range("poll_interval_ns", options.poll_interval_ns, 0, max_age_ns_ / 2)),
      allows_long_batches_(poll_interval_ns_ == 0 && !subscriber_options.conflate &&
                           (options.is_subscription_fixed || selects_everything(subscriber_options))),
      players_(make_players(std::move(traces),
                            {static_cast<std::uint32_t>(
                                 require_range("max_instruments", options.max_instruments, 1, kMaxInstrumentLimit)),
                             max_age_ns_, rule},
                            now_ns_)),
      subscriber_(std::make_unique<PlayerProvider>(rule, players_),
                  adapt_options(subscriber_options, clock_.get_function())) {
  for (const std::unique_ptr<TracePlayer>& player : players_) {
    if (player && player->get_trace().get_start_time_ns() <= heartbeat_ns_) player->publish_start();
  }
}

std::int64_t BacktestCore::read_clock() const noexcept {
  if (players_.size() != 1 || !players_.front()->has_batch()) return now_ns_;
  return players_.front()->get_batch_time_ns(subscriber_.get_sequence());
}

bool BacktestCore::advance_clock(std::int64_t timeout_ns, bool acts_between_polls) {
  if (subscriber_.has_work()) return true;
  if (players_.size() != 1) return advance_partitions(timeout_ns);
  TracePlayer& player = *players_.front();
  PrivateHost& host = player.get_host();
  player.forget_batch();
  std::int64_t step_ns = kSnapshotRetryStepNs;
  if (host.is_inside_event() ||
      host.get_position() == ReaderPosition{subscriber_.get_epoch(), subscriber_.get_sequence()}) {
    if (!player.has_entry()) return false;
    const bool is_stale = subscriber_.get_status() == Status::kStale;
    step_ns = std::clamp<std::int64_t>(timeout_ns, 0, is_stale ? kStaleStepNs : kMaxScheduledTimeNs);
    const std::int64_t delay_ns = std::max<std::int64_t>(0, player.get_entry_time_ns() - now_ns_);
    if (delay_ns <= step_ns) {
      if (acts_between_polls || !allows_long_batches_) {
        step_ns = std::min(step_ns, delay_ns + (poll_interval_ns_ != 0 ? poll_interval_ns_ : kMaxBatchDurationNs));
      }
      player.publish_next_entries(add_times(now_ns_, step_ns));
      if (poll_interval_ns_ != 0) player.forget_batch();
      return true;
    }
  }
  now_ns_ += step_ns;
  host.publish_heartbeat(now_ns_);
  return true;
}

// A step publishes the entries of one partition, and of one time unless poll_interval_ns is set. The subscriber has
// read a recent heartbeat of every partition by then, so that a callback finds the others fresh.
bool BacktestCore::advance_partitions(std::int64_t timeout_ns) {
  std::int64_t step_ns = std::clamp<std::int64_t>(timeout_ns, 0, kMaxScheduledTimeNs);
  TracePlayer* next_player = nullptr;
  std::int64_t next_time_ns = INT64_MAX;
  for (std::uint32_t partition = 0; partition < players_.size(); ++partition) {
    const PartitionState state = subscriber_.get_partition_state(partition);
    if (state.is_subscribed && state.status == Status::kStale) step_ns = std::min(step_ns, kStaleStepNs);
    TracePlayer* const player = players_[partition].get();
    if (player == nullptr) continue;
    const PrivateHost& host = player->get_host();
    if (state.is_subscribed && player->has_started() && !host.is_inside_event() &&
        host.get_position() != ReaderPosition{state.epoch, state.sequence}) {
      return publish_heartbeats(kSnapshotRetryStepNs);
    }
    if (player->has_started() && !player->has_entry()) continue;
    const std::int64_t time_ns =
        player->has_started() ? player->get_entry_time_ns() : player->get_trace().get_start_time_ns();
    if (time_ns >= next_time_ns) continue;
    next_player = player;
    next_time_ns = time_ns;
  }
  if (next_player == nullptr) return false;
  next_time_ns = std::max(next_time_ns, now_ns_);
  const std::int64_t end_ns = std::min(add_times(now_ns_, step_ns), heartbeat_ns_ + max_age_ns_ / 2);
  if (next_time_ns > end_ns) return publish_heartbeats(std::min(step_ns, next_time_ns - now_ns_));
  if (next_player->has_started()) {
    next_player->publish_next_entries(std::min(next_time_ns + poll_interval_ns_, end_ns));
  } else {
    next_player->publish_start();
  }
  return true;
}

// A partition whose files have ended becomes stale. Returns true.
bool BacktestCore::publish_heartbeats(std::int64_t step_ns) {
  heartbeat_ns_ = now_ns_ += step_ns;
  for (const std::unique_ptr<TracePlayer>& player : players_) {
    if (player && player->has_started() && player->has_entry() && !player->get_host().is_inside_event())
      player->get_host().publish_heartbeat(now_ns_);
  }
  return true;
}

}  // namespace furlong
