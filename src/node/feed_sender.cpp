#include "furlong/feed_sender.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>
#include <vector>

#include "config/config.hpp"
#include "config/config_values.hpp"
#include "core/no_time.hpp"
#include "feed/feed_source.hpp"
#include "feed/live/session_clock.hpp"
#include "feed/live/threaded_line_sender.hpp"
#include "feed/partition_router.hpp"
#include "feed/refresh_cycle.hpp"
#include "feed/wall_clock.hpp"
#include "node/event_end_policy.hpp"
#include "os/logger.hpp"
#include "protocol/sequencer/update_check.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxSessionStartAgeNs = kMillisecondNs;

// An empty address_text selects the first sender address that this machine has.
LineSenderOptions select_lines(const Config& config, const std::string& address_text) {
  if (config.feed.source != FeedSourceKind::kUdp) {
    throw ConfigError(fmt::format(
        R"({}: a feed sender needs a [feed] table with source = "udp", line_a and sender_addresses)", config.path));
  }
  const auto& addresses = config.feed.sender_addresses;
  const auto address = std::ranges::find_if(addresses, [&](std::uint32_t candidate) {
    return address_text.empty() ? find_interface(candidate).has_value() : format_address(candidate) == address_text;
  });
  if (address == addresses.end()) {
    throw ConfigError(fmt::format("{}: feed.sender_addresses does not contain {}", config.path,
                                  address_text.empty() ? "any address of this machine" : escape_text(address_text)));
  }
  LineSenderOptions options = make_sender_options(config.feed, config.cluster);
  options.source_address = *address;
  options.needs_clock_probes = config.cluster.feed_clock != FeedClock::kDeclared;
  options.may_repeat_position = config.cluster.feed_clock != FeedClock::kArrival;
  if (!address_text.empty()) options.line_addresses.clear();
  return options;
}

std::vector<LineSenderOptions> list_lines(std::span<const Config* const> partitions, const std::string& address_text) {
  std::vector<LineSenderOptions> lines;
  for (const Config* config : partitions) {
    LineSenderOptions& options = lines.emplace_back(select_lines(*config, address_text));
    options.retained_bytes /= (partitions.size() + 3) / 4;  // They share the rate of one thread.
  }
  return lines;
}

// Numbers, dates and refreshes the feed of one partition.
class PartitionSender {
 public:
  // line_index selects the partition in `lines`, which outlives this.
  PartitionSender(const Config& config, const FeedSenderOptions& options, ThreadedLineSender& lines,
                  std::size_t line_index)
      : lines_(lines),
        line_index_(line_index),
        cluster_(config.cluster),
        clock_(config.feed.session_file.value_or("/dev/shm/furlong-" + cluster_.stream + ".feed-session"),
               cluster_.feed_clock, get_wall_offset_ns),
        refresh_cycle_ns_(options.sends_refreshes ? config.feed.refresh_cycle_ns.value_or(kDefaultRefreshCycleNs) : 0) {
    buffer_.reserve(2 * LineSender::get_batch_size());
    end_session();
  }

  PublishResult send(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
    if (updates.empty() && arrival_time_ns < time_ns_ + kFeedHeartbeatIntervalNs) return PublishResult::kAccepted;
    return send(updates, arrival_time_ns, get_time_ns());
  }

  PublishResult send(std::span<const Update> updates, std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept {
    now_ns_ = now_ns;
    if (!is_valid_arrival_time(arrival_time_ns, now_ns_)) [[unlikely]] {
      if (!updates.empty()) report_feed_gap();
      return PublishResult::kInvalidArrivalTime;
    }
    time_ns_ = std::max(time_ns_, std::min(arrival_time_ns, now_ns_));
    if (session_start_ns_ == 0) [[unlikely]] {
      // An old first input must not date the session before that of a sender which has failed since.
      const std::int64_t start_ns = now_ns_ - time_ns_ > kMaxSessionStartAgeNs ? now_ns_ : time_ns_;
      session_start_ns_ = clock_.start_session(start_ns);
      get_logger()->info("started a feed session: session_start_ns={}", session_start_ns_);
    }
    // Refreshes share the updates' system call.
    collect_refreshes(LineSender::get_batch_size() - std::min(updates.size(), LineSender::get_batch_size() / 2));
    const std::size_t copied_count =
        buffer_.empty() ? 0 : std::min(updates.size(), buffer_.capacity() - buffer_.size());
    std::ranges::copy(updates.first(copied_count), std::back_inserter(buffer_));
    if (!buffer_.empty()) send_batch(buffer_);
    if (buffer_.empty() || copied_count != updates.size()) send_batch(updates.subspan(copied_count));
    return apply_updates(updates);
  }

  // The jump in the sequence shows the gap, also if the next datagrams are lost.
  void report_feed_gap() noexcept {
    ++next_sequence_;
    if (refresh_cycle_) refresh_cycle_->apply_entry(make_feed_gap(0), time_ns_);
    if (!has_updates_) return;  // An update would supersede another sender's session.
    now_ns_ = get_time_ns();
    send_batch(std::array{make_invalidation(0, 0, 0)});  // A heartbeat does not move the publishers' position.
  }

  void end_session() {
    if (has_updates_ && cluster_.feed_clock != FeedClock::kArrival) {
      now_ns_ = get_time_ns();
      send_batch({});  // It reveals a loss at the end.
    }
    session_start_ns_ = 0;
    next_sequence_ = 1;
    has_updates_ = false;
    if (refresh_cycle_ns_ == 0) return;
    refresh_cycle_.emplace(refresh_cycle_ns_, cluster_.max_instruments);
    refresh_cycle_->allocate_rows(cluster_.user_kind_count, cluster_.book_depth);
  }

  // Among several partitions, whose heartbeats at the usual interval would take the whole thread.
  [[nodiscard]] std::int64_t get_heartbeat_time_ns() const noexcept {
    return time_ns_ + std::max(cluster_.max_age_ns / 4, kFeedHeartbeatIntervalNs);
  }
  [[nodiscard]] FeedPosition get_position() const noexcept {
    return {static_cast<std::uint64_t>(session_start_ns_), next_sequence_};
  }

 private:
  // Calls can be max_age apart, so each sends up to that part of a cycle or half a socket buffer, and leaves one batch
  // of it in buffer_.
  void collect_refreshes(std::size_t update_limit) noexcept {
    buffer_.clear();
    if (!refresh_cycle_) return;
    refresh_cycle_->skip_missed_cycles(time_ns_);
    const std::uint64_t max_sequence = next_sequence_ + cluster_.socket_buffer_bytes / 2 / sizeof(Update);
    for (std::size_t count = 0; refresh_cycle_->is_refresh_due(time_ns_); ++count) {
      if (buffer_.size() >= update_limit) {
        if (count >= refresh_cycle_->count_refreshes(cluster_.max_age_ns) ||
            next_sequence_ + buffer_.size() >= max_sequence)
          break;
        send_batch(buffer_);
        buffer_.clear();
      }
      refresh_cycle_->refresh_instrument([this](const Update& update) { buffer_.push_back(update); });
    }
  }

  void send_batch(std::span<const Update> updates) noexcept {
    has_updates_ = has_updates_ || !updates.empty();
    // Publishers without a state follow heartbeats past a gap, which would supersede another sender's session.
    const FeedBatch message{session_start_ns_, has_updates_ ? next_sequence_ : 1, clock_.get_feed_time_ns(time_ns_), 0,
                            updates};
    lines_.send(line_index_, message, clock_.get_constant_offset_ns(), now_ns_);
    next_sequence_ += updates.size();
  }

  // As a publisher does, so that a refresh never restates a value that an invalid update could have changed, and never
  // ends that update's event.
  PublishResult apply_updates(std::span<const Update> updates) noexcept {
    PublishResult first_error = PublishResult::kAccepted;
    for (const Update& update : updates) {
      const PublishResult result = check_update(update, cluster_);
      if (first_error == PublishResult::kAccepted) first_error = result;
      if (!refresh_cycle_) continue;
      const bool is_applicable = result == PublishResult::kAccepted || update.kind == UpdateKind::kFeedGap;
      refresh_cycle_->apply_entry(is_applicable ? update : make_publishable(update, cluster_), time_ns_);
    }
    return first_error;
  }

  ThreadedLineSender& lines_;
  std::size_t line_index_;
  ClusterConfig cluster_;
  SessionClock clock_;
  std::int64_t refresh_cycle_ns_;
  std::optional<RefreshCycle> refresh_cycle_;
  std::vector<Update> buffer_;
  std::int64_t session_start_ns_ = 0;
  std::uint64_t next_sequence_ = 1;
  std::int64_t time_ns_ = 0;  // The latest arrival time that was sent.
  std::int64_t now_ns_ = 0;   // At the start of the current call.
  bool has_updates_ = false;  // This session has sent one.
};

}  // namespace

class FeedSender::Implementation {
 public:
  Implementation(std::span<const Config* const> configs, const FeedSenderOptions& options)
      : lines_(list_lines(configs, options.address), options.queues_updates) {
    for (const Config* config : configs)
      partitions_.push_back(std::make_unique<PartitionSender>(*config, options, lines_, partitions_.size()));
    if (configs.size() == 1) return;
    const Config& first = *configs.front();
    router_.emplace(first.cluster.partition_rule, first.feed.partition_id_limits);
    whole_config_ = {.max_instruments = router_->get_id_limit(),
                     .user_kind_count = first.cluster.user_kind_count,
                     .book_depth = first.cluster.book_depth};
    router_->reserve_outputs(kMaxRoutedCount * PartitionRouter::kMaxOutputCount + 1);
  }

  PublishResult send(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
    return event_end_policy_.publish_updates(updates, false, [&](auto batch) {
      return router_ ? send_routed(batch, arrival_time_ns) : partitions_.front()->send(batch, arrival_time_ns);
    });
  }
  void set_event_ends(EventEnds event_ends) { event_end_policy_.set_event_ends(event_ends); }
  void report_feed_gap() noexcept { std::ranges::for_each(partitions_, &PartitionSender::report_feed_gap); }
  void end_session() {
    std::ranges::for_each(partitions_, &PartitionSender::end_session);
    if (router_) router_->forget_instruments();
    has_updates_ = false;
  }

  [[nodiscard]] FeedPosition get_position() const noexcept {
    FeedPosition position{0, 1};
    for (const auto& partition : partitions_) {
      position.session_id = std::max(position.session_id, partition->get_position().session_id);
      position.next_sequence += partition->get_position().next_sequence - 1;
    }
    return position;
  }
  [[nodiscard]] const ThreadedLineSender& get_lines() const noexcept { return lines_; }

 private:
  static constexpr std::size_t kMaxRoutedCount = 8192;  // Between two sends.
  static constexpr std::size_t kPrefetchDistance = 16;

  PublishResult send_routed(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
    if (updates.empty() && arrival_time_ns < next_heartbeat_ns_) return PublishResult::kAccepted;
    const std::int64_t now_ns = get_time_ns();
    if (!is_valid_arrival_time(arrival_time_ns, now_ns)) [[unlikely]] {
      if (!updates.empty()) report_feed_gap();
      return PublishResult::kInvalidArrivalTime;
    }
    PublishResult result = check_updates(updates, whole_config_);
    if (!updates.empty() && !std::exchange(has_updates_, true)) [[unlikely]] {
      // Only an update supersedes an earlier session, also in a partition that this one leaves empty.
      router_->append_to_all(make_invalidation(0, 0, 0));
    }
    do {
      const std::size_t count = std::min(updates.size(), kMaxRoutedCount);
      for (std::size_t index = 0; index < count; ++index) {
        if (index + kPrefetchDistance < count) router_->prefetch_route(updates[index + kPrefetchDistance]);
        router_->route_entry(updates[index]);
      }
      updates = updates.subspan(count);
      for (PartitionSet pending = router_->get_output_partitions(); pending != 0; pending &= pending - 1) {
        const auto index = static_cast<std::uint32_t>(std::countr_zero(pending));
        const PublishResult sent = partitions_[index]->send(router_->get_output(index), arrival_time_ns, now_ns);
        if (result == PublishResult::kAccepted) result = sent;
      }
      router_->clear_outputs();
    } while (!updates.empty());
    if (arrival_time_ns >= next_heartbeat_ns_) send_heartbeats(arrival_time_ns, now_ns);
    return result;
  }

  void send_heartbeats(std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept {
    next_heartbeat_ns_ = INT64_MAX;
    for (const auto& partition : partitions_) {
      if (arrival_time_ns >= partition->get_heartbeat_time_ns())
        static_cast<void>(partition->send({}, arrival_time_ns, now_ns));
      next_heartbeat_ns_ = std::min(next_heartbeat_ns_, partition->get_heartbeat_time_ns());
    }
  }

  ThreadedLineSender lines_;
  std::vector<std::unique_ptr<PartitionSender>> partitions_;
  EventEndPolicy event_end_policy_;
  std::optional<PartitionRouter> router_;       // With several partitions.
  ClusterConfig whole_config_;                  // The limits of the updates that it routes.
  bool has_updates_ = false;                    // In this session.
  std::int64_t next_heartbeat_ns_ = kNoTimeNs;  // No partition needs one before this arrival time.
};

FeedSender::FeedSender(const FeedSenderOptions& options) {
  const ClusterFile file = load_cluster_file(options.config_path);
  implementation_ = std::make_unique<Implementation>(find_partitions(file, options.stream), options);
}
FeedSender::FeedSender(FeedSender&&) noexcept = default;
FeedSender& FeedSender::operator=(FeedSender&&) noexcept = default;

// A signal handler that calls exit must not wait for the thread, which may wait for the interrupted call.
FeedSender::~FeedSender() {
  if (implementation_ && implementation_->get_lines().is_call_interrupted()) {
    [[maybe_unused]] const Implementation* const leaked = implementation_.release();
  }
}

void FeedSender::set_event_ends(EventEnds event_ends) { implementation_->set_event_ends(event_ends); }
PublishResult FeedSender::send(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
  return implementation_->send(updates, arrival_time_ns);
}
void FeedSender::report_feed_gap() noexcept { implementation_->report_feed_gap(); }
void FeedSender::end_session() noexcept { implementation_->end_session(); }
FeedPosition FeedSender::get_position() const noexcept { return implementation_->get_position(); }
std::uint64_t FeedSender::get_failed_send_count() const noexcept {
  return implementation_->get_lines().count_failed_sends();
}

}  // namespace furlong
