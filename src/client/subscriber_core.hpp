#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "client/batch_reader.hpp"
#include "client/change_delivery.hpp"
#include "client/delivery_metrics.hpp"
#include "client/expiry_monitor.hpp"
#include "client/history_reader.hpp"
#include "client/instrument_table.hpp"
#include "client/lateness_policy.hpp"
#include "client/segment_attachment.hpp"
#include "client/sleep_schedule.hpp"
#include "client/snapshot_recovery.hpp"
#include "client/stale_diagnosis.hpp"
#include "client/status_tracker.hpp"
#include "client/subscription.hpp"
#include "furlong/subscriber.hpp"

namespace furlong {

// For a stream of one partition. A position from when it had several is of another epoch, and so gives a gap.
[[nodiscard]] ReaderPosition get_start_position(const SubscriberOptions& options) noexcept;

// Orders the steps of a poll, and says when the next one is due. Its members do the work: BatchReader reads,
// SnapshotRecovery ends a gap, StatusTracker derives the status from the clock, and ChangeDelivery conflates.
class SubscriberCore {
 public:
  // Without a provider it reads the segment file and publishes its counters.
  SubscriberCore(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider);
  // Throws std::runtime_error for a segment that it cannot read. Without this call, the first poll attaches.
  void attach_segment() {
    if (segment_.attach()) adopt_segment();
  }

  [[nodiscard]] detail::PollStep start_poll() noexcept;
  [[nodiscard]] detail::PollStep advance_poll() noexcept;
  // Follows the callback of a kChange step.
  void finish_change() noexcept;
  void report_expiry() noexcept { expiry_.record_expiry(); }
  void repeat_change(InstrumentHandle instrument) noexcept { changes_.repeat_change(instrument); }
  // Precedes a callback for another partition, in which the program can act on this one's state.
  // A deadline that has passed counts too: that callback finds the state expired, so kStale and kLive must follow.
  void record_state_deadline() noexcept {
    if (expiry_.is_armed()) expiry_.record_deadline(batch_.fresh_until_ns);
  }
  // Whether the program can have seen a fresh price since its last kStale or kBlind.
  [[nodiscard]] bool has_shown_fresh_price() const noexcept { return expiry_.is_armed(); }
  // Whether a callback has thrown, and its poll has events left.
  [[nodiscard]] bool is_poll_interrupted() const noexcept {
    return stage_ != Stage::kBegin && stage_ != Stage::kDeliverChanges;
  }
  // The clock's last reading in a poll.
  [[nodiscard]] std::int64_t get_poll_time_ns() const noexcept { return now_ns_; }
  [[nodiscard]] detail::PendingWork get_pending_work() const noexcept;
  [[nodiscard]] bool update_pending_work(detail::PendingWork& work, std::size_t delivered_count) const noexcept;
  [[nodiscard]] bool has_work() const noexcept;
  [[nodiscard]] std::int64_t get_poll_timeout_ns() const noexcept;

  // The steps of a wait, in their order.
  [[nodiscard]] bool has_known_work() const noexcept;
  // The program has stopped acting on the state. False if that had expired before.
  [[nodiscard]] bool begin_wait(std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_spinning() const noexcept { return options_.wait_strategy == WaitStrategy::kSpin; }
  [[nodiscard]] bool has_new_records() const noexcept { return !gap_cause_ && reader_.has_new_records(); }
  [[nodiscard]] SleepSchedule::Sleep plan_sleep(std::int64_t now_ns) noexcept;
  [[nodiscard]] std::int64_t get_earliest_wake_ns() const noexcept { return sleep_schedule_.get_earliest_wake_ns(); }
  void finish_sleep(std::int64_t now_ns) noexcept;
  [[nodiscard]] bool check_for_work(std::int64_t now_ns) noexcept;

  [[nodiscard]] detail::PollBatch& get_batch() noexcept { return batch_; }
  [[nodiscard]] const SubscriberOptions& get_options() const noexcept { return options_; }
  [[nodiscard]] StatusTracker& get_status_tracker() noexcept { return status_; }
  [[nodiscard]] SegmentAttachment& get_segment() noexcept { return segment_; }
  [[nodiscard]] const InstrumentTable& get_table() const noexcept { return table_; }
  [[nodiscard]] Status get_status(std::int64_t now_ns) const noexcept { return status_.get_status(now_ns); }
  [[nodiscard]] ReaderPosition get_resume_position() noexcept;
  [[nodiscard]] std::int64_t get_max_age_ns() const noexcept { return batch_.max_age_ns; }
  [[nodiscard]] std::string describe_staleness() const;
  [[nodiscard]] StaleReason get_stale_cause() const noexcept { return status_.get_period_cause(); }
  void request_change(std::uint32_t handle) { changes_.request_change(handle); }
  [[nodiscard]] std::size_t get_pending_change_count() const noexcept { return changes_.get_pending_count(); }

  [[nodiscard]] bool has_pending_additions() const noexcept {
    return subscription_.has_additions() || recovery_.has_added_instruments();
  }
  // Whether updates from before the first snapshot are still to be delivered.
  [[nodiscard]] bool has_pending_history() const noexcept { return history_.find_position().has_value(); }
  // apply_subscription must follow each change but add_prefix.
  [[nodiscard]] Subscription& get_subscription() noexcept { return subscription_; }
  void apply_subscription() noexcept;
  // Gives `symbol` the next handle, without subscribing to it.
  void add_handle(const Symbol& symbol) {
    static_cast<void>(table_.find_or_add_symbol(symbol));
    publish_instruments();
  }
  [[nodiscard]] bool is_subscribed(std::uint32_t handle) const noexcept {
    return table_.is_followed(handle) || subscription_.is_listed(handle);
  }

 private:
  enum class Stage : std::uint8_t {
    kBegin,
    kRead,
    kExtend,
    kDeliver,
    kRecover,
    kReportSnapshot,
    kReportIncompleteState,
    kReportStatus,
    kDeliverChanges
  };

  [[nodiscard]] detail::PollStep advance_stages() noexcept;
  [[nodiscard]] detail::PollStep find_next_step() noexcept;
  void arm_expiry_if_fresh() noexcept;
  [[nodiscard]] bool resume_poll() noexcept;
  void finish_poll() noexcept;
  [[nodiscard]] bool open_batch() noexcept;
  [[nodiscard]] bool extend_batch() noexcept;
  [[nodiscard]] detail::PollStep begin_poll() noexcept;
  [[nodiscard]] detail::PollStep report_stale() noexcept;
  [[nodiscard]] bool is_event_end_due() const noexcept { return batch_.is_event_end_due && !batch_.is_conflating; }
  [[nodiscard]] detail::PollStep report_event_end() noexcept;
  [[nodiscard]] detail::PollStep prepare_updates() noexcept;
  [[nodiscard]] bool check_expiry_before(std::int64_t deadline_ns) noexcept;
  [[nodiscard]] bool is_freshness_withheld(std::int64_t deadline_ns) const noexcept;
  [[nodiscard]] bool can_read_more() const noexcept;
  void read_batch() noexcept;
  [[nodiscard]] std::uint64_t get_remaining_update_count() const noexcept {
    return poll_update_limit_ - poll_update_count_ - (batch_.update_count - first_open_index_);
  }
  [[nodiscard]] bool can_defer_states() const noexcept;
  [[nodiscard]] bool can_continue_batch() const noexcept;
  void close_batch() noexcept;
  void clear_batch() noexcept;
  [[nodiscard]] std::int64_t get_next_deadline_ns() const noexcept;
  [[nodiscard]] detail::PollStep finish_batch() noexcept;
  [[nodiscard]] detail::PollStep report_stale_before_symbol_change() noexcept;
  [[nodiscard]] detail::PollStep change_symbol() noexcept;
  [[nodiscard]] detail::PollStep recover() noexcept;
  void finish_recovery() noexcept;
  [[nodiscard]] detail::PollStep replay_recording(const SegmentView& view) noexcept;
  [[nodiscard]] detail::PollStep read_history() noexcept;
  [[nodiscard]] detail::PollStep add_instruments() noexcept;
  void schedule_snapshot_event() noexcept;
  [[nodiscard]] bool prepare_change() noexcept;
  [[nodiscard]] detail::PollStep report_status() noexcept;
  [[nodiscard]] bool has_undelivered_events() const noexcept;
  [[nodiscard]] SharedValue& get_counter(Counter counter) const noexcept { return segment_.get_counters()[counter]; }
  [[nodiscard]] detail::PollStep report_incomplete_state() noexcept;
  void remove_undelivered_updates() noexcept;
  void publish_position() noexcept;
  void publish_instruments() noexcept;
  void check_segment(std::int64_t now_ns) noexcept;
  void adopt_segment();
  void apply_max_age(const SegmentGeometry& geometry) noexcept;

  SubscriberOptions options_;
  SegmentAttachment segment_;
  InstrumentTable table_;
  Subscription subscription_;
  BatchReader reader_{table_};
  LatenessPolicy lateness_;
  ExpiryMonitor expiry_;
  detail::PollBatch batch_;
  std::optional<GapCause> gap_cause_ = GapCause::kHostRecovery;  // Set from a gap until its snapshot.
  SnapshotRecovery recovery_{batch_, segment_, table_, subscription_, reader_, options_.updates_only};
  HistoryReader history_{options_, get_start_position(options_), table_};
  ChangeDelivery changes_{batch_, table_};
  StaleDiagnosis diagnosis_{batch_, segment_, reader_, gap_cause_};
  StatusTracker status_{batch_, segment_, reader_, diagnosis_};
  DeliveryMetrics metrics_{batch_, segment_};
  SleepSchedule sleep_schedule_{options_.sleep_interval_ns};

  Stage stage_ = Stage::kBegin;
  std::int64_t now_ns_ = 0;
  // A poll reads and delivers batches until it passes poll_end_position_.
  std::uint64_t poll_end_position_ = 0;
  std::uint64_t poll_update_count_ = 0;  // Of its closed batches.
  std::uint64_t poll_update_limit_ = 0;
  std::int64_t poll_start_ns_ = kNoTimeNs;
  std::uint32_t first_open_index_ = 0;        // Updates of batch_ below it belong to closed batches.
  bool is_read_interrupted_ = false;          // This poll stopped reading at a gap of one record or a new epoch.
  std::optional<GapCause> record_gap_cause_;  // Of the one record after the batch: kFeedGap or kSymbolChange.
  std::optional<detail::DeadlineRule> withheld_rule_;  // That of the batch, while none of its updates is fresh.
  std::uint64_t recovery_count_ = 0;
};

}  // namespace furlong
