#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "furlong/subscriber.hpp"
#include "scenario/reader/change_sampler.hpp"
#include "scenario/reader/freshness_sampler.hpp"
#include "scenario/records/digest.hpp"
#include "scenario/records/schedule_file.hpp"
#include "scenario/records/time_samples.hpp"

namespace furlong::scenario {

// The handler of a scenario's reader. Its callback reads the clock and hashes the update; the histograms come later.
// With a backlog, one clock reading after at most kMaxPendingCount callbacks times them all, which overstates latency.
class Recorder {
 public:
  Recorder(PartitionView view, RecordWriter<ReaderHeader>& records, ScheduledTimes& scheduled_times,
           std::int64_t checkpoint_interval_ns, bool samples_delivery_times);

  [[nodiscard]] PartitionView& get_view() noexcept { return view_; }

  // These surround each poll. The first makes min_query_count fresh queries, or one if that is due.
  void begin_poll(std::uint32_t min_query_count);
  void finish_poll(std::uint64_t data_path_allocation_count);
  // Whether the current poll had an event for which this class allocates.
  [[nodiscard]] bool has_state_event() const noexcept { return has_state_event_; }
  // Reads the clock and records the latency of the pending deliveries.
  EventTime time_pending_deliveries();
  // Appends the final state.
  void finish();

  void on_update(const Update& update, const Delivery& delivery) {
    if (delivery.epoch.counter > epoch_.counter) [[unlikely]] {
      append_continuation(delivery.epoch);
    }
    record_deadline(delivery.fresh_until_ns);
    if (is_timing_each_) callback_times_ns_[pending_count_] = read_clock_ns();
    const std::uint64_t sequence = delivery.sequence;
    const std::uint32_t index = pending_count_;
    if (sequence <= last_sequence_ || delivery.epoch.counter != epoch_.counter) [[unlikely]] {
      append_order_error({{delivery.epoch.counter}, sequence, last_sequence_});
    }
    last_sequence_ = sequence;
    digest_ += hash_update(sequence + feed_offset_, update);
    pending_[index].fresh_until_ns = delivery.fresh_until_ns;
    pending_[index].sequence = sequence;
    pending_count_ = index + 1;
    if (sequence % kBookSampleInterval == 0 && is_book_kind(update.kind)) [[unlikely]] {
      sample_book(delivery.instrument);
    }
    if (index + 1 == pending_limit_) [[unlikely]] {
      end_batch();
    }
  }
  void on_change(const InstrumentState& state, const Change& change);
  void on_gap(const Gap& gap);
  void on_snapshot(const Snapshot& snapshot);
  void on_status(Status status);

 private:
  static constexpr std::uint32_t kMaxPendingCount = 64;
  static constexpr std::uint64_t kBookSampleInterval = 256;

  struct PendingDelivery {
    std::int64_t scheduled_time_ns;  // Looked up after the callbacks have been timed.
    std::int64_t fresh_until_ns;     // On this process's clock.
    std::uint64_t sequence;
  };

  [[nodiscard]] std::int64_t read_clock_ns() const noexcept { return get_time_ns() - clock_offset_ns_; }
  [[nodiscard]] DeliveryTotals get_totals() const noexcept { return {update_count_, digest_}; }

  // Called in each callback and after each poll. A live subscriber may repeat no status, whatever its deadline.
  // The deadline of a delivery is the subscriber's, unless its instrument is invalid.
  void record_deadline(std::int64_t deadline_ns = kNeverFreshNs) noexcept {
    if (status_ == Status::kLive) return;
    if (deadline_ns == kNeverFreshNs) deadline_ns = view_.get_fresh_until_ns();
    fresh_until_ns_ = std::max(fresh_until_ns_, deadline_ns);
  }
  void find_scheduled_time(PendingDelivery& delivery) noexcept {
    delivery.scheduled_time_ns = scheduled_times_.get_time_ns(delivery.sequence + feed_offset_);
  }
  void append_status(Status status);
  // In the callback of one of its updates, where a book is the most likely to be mixed.
  void sample_book(InstrumentHandle instrument);
  [[nodiscard]] std::uint64_t hash_last_book(InstrumentHandle instrument, const InstrumentState& state) const noexcept;
  void end_batch();
  void append_continuation(const Epoch& epoch);
  void record_latency(const PendingDelivery& delivery, std::int64_t now_ns, std::uint64_t count) noexcept;
  void sample_freshness(const PendingDelivery& delivery, std::int64_t now_ns) noexcept;
  void store_open_checkpoint(const EventTime& time);
  void append_periodic_records(std::int64_t now_ns);
  void append_order_error(const OrderErrorRecord& error);
  // False if every symbol was already recorded. All 40,000 at once would delay the reader by a millisecond.
  bool append_some_symbols();
  void append_state(StateRecord record, std::span<const InstrumentHandle> changed_instruments);

  PartitionView view_;
  const Subscriber& subscriber_ = view_.get_subscriber();
  RecordWriter<ReaderHeader>& records_;
  ReaderHeader& header_;
  ScheduledTimes& scheduled_times_;
  FreshnessSampler freshness_;
  ChangeSampler changes_{records_};
  const std::int64_t checkpoint_interval_ns_;
  TimeSamples delivery_times_;

  Epoch epoch_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t feed_offset_ = 0;  // Feed sequence minus stream sequence, modulo 2^64.
  std::uint64_t digest_ = 0;
  std::uint64_t update_count_ = 0;  // Without the pending deliveries.
  std::array<std::int64_t, kMaxPendingCount> callback_times_ns_{};
  bool is_timing_each_ = false;
  std::uint32_t pending_count_ = 0;
  std::uint32_t pending_limit_ = kMaxPendingCount;  // 1 while the reader is slowed.
  std::array<PendingDelivery, kMaxPendingCount> pending_{};

  std::int64_t late_limit_ns_ = 0;
  std::int64_t clock_offset_ns_ = 0;
  std::int64_t delay_per_update_ns_ = 0;
  std::int64_t last_poll_end_ns_ = 0;
  std::int64_t previous_poll_ns_ = 0;
  std::int64_t next_query_ns_ = 0;
  std::int64_t max_age_ns_ = 0;
  std::int64_t query_interval_ns_ = 0;
  std::int64_t next_checkpoint_ns_ = 0;
  std::int64_t next_memory_sample_ns_ = 0;
  std::uint32_t order_error_count_ = 0;
  std::uint32_t recorded_symbol_count_ = 0;
  std::int64_t status_time_ns_ = 0;              // Of the last on_status.
  std::int64_t fresh_until_ns_ = kNeverFreshNs;  // The latest deadline since then, on this process's clock.
  Status status_ = Status::kStale;
  bool has_status_record_ = false;
  bool has_state_event_ = false;
  std::vector<std::uint8_t> state_tail_;
};

}  // namespace furlong::scenario
