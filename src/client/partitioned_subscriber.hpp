#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "client/handle_map.hpp"
#include "client/partition_provider.hpp"
#include "client/subscriber_core.hpp"

namespace furlong {

// What a subscriber keeps when its stream gets another partition rule.
struct SubscriberImage {
  SubscriberOptions options;    // Without symbols and prefixes.
  std::vector<Symbol> symbols;  // By handle.
  std::vector<bool> is_listed;  // By handle.
  PrefixSet prefixes;
  Status status = Status::kStale;
  std::int64_t stale_since_ns = kNoTimeNs;  // Of the partition that has not been live for longest.
  PartitionSet fresh_partitions = 0;        // Those whose prices the program can still take for fresh.
  // Of any partition that has had a snapshot. Every new partition then starts with a gap.
  ReaderPosition position;
};

[[nodiscard]] SubscriberImage make_subscriber_image(SubscriberCore& core);

// A subscriber of a stream with partitions: one SubscriberCore for each partition that the subscription needs, which
// share nothing but the thread. A poll gives each of them one poll in turn (journal/spanning-subscriber.md).
//
// Invariants:
// - A subscribed symbol is subscribed in the core of its partition, and a prefix in that of every partition that can
//   have a symbol with it. A core that has neither is destroyed by the next poll, which ends the host's demand.
// - Each status step of a core that is not kLive is followed by a kCombinedStatus step that is not kLive.
// - While the program has a part of one partition's open event, the combined status is not kLive: on_event_end has no
//   partition, so another partition's would pass for the end of that event.
class PartitionedSubscriber {
 public:
  // `provider` must outlive it.
  PartitionedSubscriber(SubscriberImage image, PartitionRule rule, PartitionProvider& provider);
  PartitionedSubscriber(const PartitionedSubscriber&) = delete;
  PartitionedSubscriber& operator=(const PartitionedSubscriber&) = delete;
  ~PartitionedSubscriber() = default;

  [[nodiscard]] SubscriberImage make_image() const;
  [[nodiscard]] const PartitionRule& get_rule() const noexcept { return rule_; }
  // Whether the rule may be outdated, and no event of it is left to deliver.
  [[nodiscard]] bool can_rule_change() const noexcept;

  [[nodiscard]] detail::PollStep start_poll(bool reports_next_partition) noexcept;
  [[nodiscard]] detail::PollStep advance_poll() noexcept;
  // That of the latest step. After a poll, that of its last callback.
  [[nodiscard]] detail::PollBatch& get_batch() const noexcept { return *batch_; }
  [[nodiscard]] const detail::PartitionIndex& get_index() const noexcept { return index_; }
  [[nodiscard]] std::span<SubscriberCore* const> get_cores() const noexcept { return cores_; }
  // Null if the partition is not subscribed.
  [[nodiscard]] SubscriberCore* find_core(std::uint32_t partition) const noexcept {
    return partition < partitions_.size() ? partitions_[partition].core.get() : nullptr;
  }
  // Whether a poll has work that none of the cores knows of.
  [[nodiscard]] bool has_own_work() const noexcept;

  // Subscriber documents the rest.
  [[nodiscard]] bool skip_turn() noexcept;
  void finish_change() noexcept;
  void begin_pending_work() noexcept;
  [[nodiscard]] bool update_pending_work() noexcept;

  InstrumentHandle subscribe(std::string_view text);
  void subscribe_prefix(std::string_view text);
  [[nodiscard]] bool has_pending_additions() const noexcept;
  bool unsubscribe(std::string_view text);
  bool unsubscribe_prefix(std::string_view text);
  [[nodiscard]] std::vector<std::string> get_undefined_symbols() const;
  [[nodiscard]] std::optional<InstrumentHandle> find_instrument(const Symbol& symbol) const noexcept;
  // The handle must have been issued.
  [[nodiscard]] const Symbol& get_symbol(InstrumentHandle instrument) const noexcept;

  [[nodiscard]] Status get_status(std::int64_t now_ns) const noexcept;
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept;
  [[nodiscard]] std::vector<ReaderPosition> get_resume_positions() const;
  [[nodiscard]] std::string describe_staleness() const;
  [[nodiscard]] StaleReason get_stale_cause() const noexcept;

 private:
  struct Partition {
    std::unique_ptr<SubscriberCore> core;
    std::vector<Symbol> former_symbols;           // While it has no core: that of each of its handles.
    std::size_t pattern_count = 0;                // The symbols and prefixes that need it.
    ReaderPosition start_after;                   // For its first core.
    std::optional<ReaderPosition> lost_position;  // Its first snapshot follows a gap from there.
    detail::PendingWork pending_work;
    std::optional<std::int64_t> open_event_since_ns;  // Each of its turns since then has ended with an open event.
    std::size_t change_count = 0;                     // Delivered since pending_work was updated.
  };

  // In partitioned_subscription.cpp.
  SubscriberCore& open_partition(std::uint32_t index);
  void close_partitions(PartitionSet partitions) noexcept;
  void update_cores() noexcept;
  void forget_unsubscribed_gaps() noexcept;
  SubscriberCore& add_pattern(std::uint32_t partition);
  void remove_pattern(std::uint32_t partition) noexcept;
  void add_handles(std::uint32_t partition) noexcept;

  [[nodiscard]] detail::PollStep poll_next_partitions() noexcept;
  [[nodiscard]] detail::PollStep translate_step(detail::PollStep step) noexcept;
  void translate_updates() noexcept;
  [[nodiscard]] detail::PollStep translate_snapshot() noexcept;
  [[nodiscard]] detail::PollStep report_partition_status() noexcept;
  [[nodiscard]] detail::PollStep report_former_partition() noexcept;
  [[nodiscard]] detail::PollStep finish_poll() noexcept;
  void finish_turn() noexcept;
  [[nodiscard]] bool has_open_event(const detail::PollBatch& batch) const noexcept {
    return batch.has_open_event() && !batch.is_conflating && cores_.size() > 1;
  }
  // Subscriber::poll marks one batch as polling, and its end unmarks the batch that is current by then.
  void switch_batch(detail::PollBatch& batch) noexcept {
    batch.is_polling = std::exchange(batch_->is_polling, false);
    batch_ = &batch;
  }
  [[nodiscard]] std::uint32_t translate_id(std::uint32_t instrument_id) const noexcept {
    return instrument_id * rule_.get_count() + current_;
  }
  [[nodiscard]] Status get_event_status(const Partition& partition) const noexcept;
  template <typename GetStatus>
  [[nodiscard]] Status combine_statuses(GetStatus get_status) const noexcept;
  [[nodiscard]] Status combine_reported_statuses() const noexcept;

  SubscriberOptions options_;
  PartitionRule rule_;
  PartitionProvider& provider_;
  PrefixSet prefixes_;
  detail::PollBatch idle_batch_;  // Of every partition without a core.
  std::vector<Partition> partitions_;
  std::vector<detail::PollBatch*> batches_;
  std::vector<SubscriberCore*> cores_;
  detail::PartitionIndex index_;
  HandleMap handles_;

  PartitionSet open_ = 0;    // They have a core.
  PartitionSet needed_ = 0;  // The subscription selects them.
  // Added by a change of the subscription, and without a snapshot or a status so far. Like any pending addition, they
  // do not count for the subscriber's status.
  PartitionSet joining_ = 0;
  PartitionSet former_fresh_ = 0;  // Partitions of the previous rule whose kStale is due.
  PartitionSet pending_ = 0;       // The running poll_pending has not finished them.
  PartitionSet skipped_ = 0;       // They had work at a skip_turn, and no turn since.
  PartitionSet overdue_ = 0;       // Those of skipped_ that an earlier poll_pending skipped.

  PartitionSet unpolled_ = 0;  // In this poll.
  std::uint32_t current_ = 0;  // The partition whose turn it is, or the first candidate for the next turn.
  bool is_in_turn_ = false;
  bool is_turn_announced_ = false;  // By kNextPartition.
  bool reports_next_partition_ = false;
  bool has_callbacks_ = false;  // This poll.
  bool has_snapshot_ = false;   // This turn.
  bool is_change_translated_ = false;
  std::uint32_t reported_partition_ = 0;                    // Of the latest callback.
  std::uint32_t recovered_partition_ = 0;                   // The latest that became live.
  detail::PollStep queued_step_ = detail::PollStep::kDone;  // It follows the current one, with the same batch.
  detail::PollBatch* batch_ = &idle_batch_;

  std::vector<DeliveredUpdate> translated_updates_;
  std::vector<InstrumentHandle> changed_instruments_;
};

}  // namespace furlong
