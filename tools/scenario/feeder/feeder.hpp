#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "scenario/feeder/feed_sink.hpp"
#include "scenario/records/schedule_file.hpp"
#include "scenario/records/time_samples.hpp"

namespace furlong::scenario {

struct FeederOptions {
  // If set, the feeder joins a trace that has this start, at the update that is due. Otherwise the runner sets
  // FeederHeader::requested_start_time_ns.
  std::int64_t start_time_ns = 0;
  ScheduleHeader* schedule_header = nullptr;  // If set, it gets the start time.
  std::int64_t wall_clock_offset_ns = 0;      // The feed's wall clock minus the oracle's clock.
  // Whether no other feeder sends these updates. The feed time is then the time of the send, and otherwise a function
  // of the schedule, on which all feeders agree.
  bool is_only_source = false;
  bool answers_clock_probes = false;
  // Of a feed time that follows the schedule. The updates of a batch have one feed time, so this limits a batch's span,
  // and a publisher that counts ages from the feed time adds up to this much.
  std::int64_t feed_time_resolution_ns = 20 * kMicrosecondNs;
  std::int64_t handover_timeout_ns = 0;   // How long an active publisher waits for a standby after a stop request.
  std::int64_t idle_sleep_ns = 0;         // 0: spin.
  std::int64_t min_send_interval_ns = 0;  // For a network that limits packets rather than bytes.
  // The error of the recorded send times, which makes the checker underestimate an age by as much.
  std::int64_t send_time_resolution_ns = 20 * kMicrosecondNs;
};

// Replays a schedule open-loop: a late feeder sends all that is due, and latency counts from the scheduled time.
class Feeder {
 public:
  Feeder(const FeedSchedule& schedule, FeedSink& sink, RecordWriter<FeederHeader>& records,
         const FeederOptions& options);

  // Sends heartbeats, the trace, and heartbeats again, until is_stop_requested.
  void run(const std::atomic<bool>& is_stop_requested);

 private:
  void read_clock() noexcept;
  void set_state(FeederState state) noexcept { store_word(header_.state, static_cast<std::int64_t>(state)); }
  [[nodiscard]] std::int64_t truncate_time_ns(std::int64_t time_ns) const noexcept {
    return time_ns - time_ns % options_.feed_time_resolution_ns;
  }
  void start_trace();
  [[nodiscard]] bool is_trace_finished() const noexcept;
  void send_due_updates();
  void record_batch(std::span<const std::int64_t> times_ns, std::int64_t previous_update_time_ns) noexcept;
  void run_idle_step();
  void answer_requests();
  [[nodiscard]] std::int64_t get_feed_time_ns(std::int64_t arrival_time_ns) const noexcept;
  void send_message(std::span<const Update> updates, std::int64_t arrival_time_ns);
  void append_window();
  void append_sends(bool is_last);

  const FeedSchedule& schedule_;
  FeedSink& sink_;
  RecordWriter<FeederHeader>& records_;
  FeederHeader& header_;
  const FeederOptions options_;
  const bool is_paced_;
  const std::int64_t heartbeat_interval_ns_;

  FeedSchedule::Cursor cursor_;
  std::uint64_t end_index_ = 0;
  std::vector<Update> batch_;
  std::vector<std::int64_t> scheduled_times_ns_;  // Of batch_.
  std::int64_t clock_offset_ns_ = 0;
  std::int64_t now_ns_ = 0;  // On the oracle's clock.

  PublisherWindowRecord window_;
  Histogram window_latency_;
  std::vector<BucketCount> buckets_;
  std::vector<SendGroup> sends_;
  TimeSamples send_times_;
};

}  // namespace furlong::scenario
