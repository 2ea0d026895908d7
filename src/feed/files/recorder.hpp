#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <optional>

#include "feed/files/block_queue.hpp"
#include "feed/files/recording_output.hpp"
#include "furlong/subscriber.hpp"

namespace furlong {

// Writes everything that a subscriber delivers as a recording. Another thread compresses and writes, so that neither
// makes the subscriber stale. Its errors are thrown by poll or finish, as std::runtime_error.
class Recorder {
 public:
  // A killed recorder loses this much, and whatever its writing thread had not caught up with.
  static constexpr std::int64_t kFlushIntervalNs = 10 * kMillisecondNs;

  struct Totals {
    std::uint64_t update_count = 0;
    std::uint64_t gap_count = 0;
    std::uint64_t snapshot_count = 0;
  };

  // A recording in parts continues after its last update, which replaces subscriber_options.start_after.
  Recorder(SubscriberOptions subscriber_options, const RecordingOptions& options)
      : Recorder(std::move(subscriber_options), options, lock_parts(options.path)) {}
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() { queue_.close(); }

  // Polls the subscriber once, and returns the number of updates.
  std::size_t poll();
  // Returns when the kernel has everything so far.
  void flush();
  // Returns when everything is on disk. No call may follow.
  void finish();
  // For waiting and for queries. Only the recorder may poll it.
  [[nodiscard]] Subscriber& get_subscriber() noexcept { return subscriber_; }
  [[nodiscard]] const Totals& get_totals() const noexcept { return totals_; }
  // What the recording says about the time of the last poll.
  [[nodiscard]] bool is_live() const noexcept { return is_live_; }

  void on_update(const Update& update, const Delivery& delivery);
  void on_event_end() noexcept { is_inside_event_ = false; }
  void on_gap(const Gap& gap);
  void on_snapshot(const Snapshot& snapshot);
  void on_status(Status status);

 private:
  static constexpr std::size_t kMaxQueuedBlockCount = 512;   // 96 MiB.
  static constexpr std::size_t kMaxUnflushedBlockCount = 8;  // With is_trades_only.
  static constexpr std::int64_t kSlewIntervalNs = 10 * kMillisecondNs;
  static constexpr std::int64_t kMaxSlewStepNs = 10 * kMicrosecondNs;

  Recorder(SubscriberOptions subscriber_options, const RecordingOptions& options, FileDescriptor lock);

  [[nodiscard]] std::uint32_t choose_id(InstrumentHandle instrument);
  void assign_ids();
  [[nodiscard]] std::uint32_t& get_recorded_id(InstrumentHandle instrument);
  [[nodiscard]] bool record_symbol_change(const Snapshot& snapshot);
  [[nodiscard]] MarketTable copy_table(const Snapshot& snapshot);
  void record_position(const ReaderPosition& position);
  void read_clock();
  void adopt_deadline(std::int64_t deadline_ns);
  void append_entry(std::int64_t time_ns, const Update& entry);
  [[nodiscard]] std::string_view get_stale_cause() const noexcept;
  void record_freshness(bool is_live, std::int64_t time_ns);
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept;
  void slew_clock();
  void submit_full_block();
  void submit_block();
  void write_blocks(const ReaderPosition& start_position, const std::function<MarketTable()>& read_resumed_table);
  void submit_comparison(const Snapshot& snapshot);
  void write_comparison(std::int64_t time_ns);

  RecordingOptions options_;
  // Until the first snapshot: the symbols that an earlier run's entries and this one's give. Only the writing thread
  // has their state, because the ring would be lapped while that is decoded.
  std::optional<PartEnd> resumed_;
  std::optional<MarketTable> compared_table_;  // The first snapshot's, which submit_comparison passes to that thread.
  Subscriber subscriber_;
  // These are on the subscriber's clock.
  std::int64_t start_time_ns_;                    // Entry time 0.
  std::int64_t deadline_ns_ = kNeverFreshNs;      // Of the state that has been recorded.
  std::int64_t max_deadline_ns_ = kNeverFreshNs;  // Of anything that originated before the last clock reading.
  // These count from start_time_ns_.
  std::int64_t poll_time_ns_ = 0;  // The last clock reading.
  std::int64_t last_entry_time_ns_ = 0;
  std::int64_t next_flush_ns_ = 0;
  std::int64_t next_slew_ns_ = kSlewIntervalNs;
  ReaderPosition position_;
  std::optional<GapCause> gap_cause_;  // From a gap until its snapshot.
  bool is_stale_reported_ = false;     // By the subscriber, since the last freshness marker.
  bool is_live_ = false;
  bool was_live_ = false;         // At any time of this run.
  bool is_inside_event_ = false;  // The recorded state has a part of a feed event.
  bool is_gap_one_definition_ = false;
  // By handle, and in a first run equal to it until a symbol changes. Unlike the stream's ids, they are stable across
  // epochs.
  std::vector<std::uint32_t> recorded_ids_;
  std::optional<std::uint32_t> unused_id_;
  std::uint32_t id_count_ = 0;
  Totals totals_;
  TraceBlock block_;
  std::size_t event_index_ = 0;  // While is_inside_event_: no entry of block_ below it belongs to that event.
  BlockQueue queue_{kMaxQueuedBlockCount};
  RecordingOutput output_;  // It changes no file unless subscriber_ could be created.
  std::future<void> writing_;
};

}  // namespace furlong
