#include "scenario/feeder/feeder.hpp"

#include <chrono>
#include <optional>
#include <thread>
#include <utility>

namespace furlong::scenario {

Feeder::Feeder(const FeedSchedule& schedule, FeedSink& sink, RecordWriter<FeederHeader>& records,
               const FeederOptions& options)
    : schedule_(schedule),
      sink_(sink),
      records_(records),
      header_(records.get_header()),
      options_(options),
      is_paced_(header_.mode != FeederMode::kApiUnpaced),
      heartbeat_interval_ns_(sink.get_heartbeat_interval_ns()),
      cursor_(schedule, 0, 0),
      batch_(sink.get_max_batch_size()),
      scheduled_times_ns_(batch_.size()),
      send_times_(header_.mode == FeederMode::kUdp) {
  buckets_.reserve(Histogram::kBucketCount);
  sends_.reserve(4096);
}

void Feeder::run(const std::atomic<bool>& is_stop_requested) {
  std::optional<std::int64_t> stop_time_ns;
  const auto should_run = [&] {
    if (!is_stop_requested.load(std::memory_order_relaxed)) return true;
    if (!stop_time_ns) {
      stop_time_ns = now_ns_ + options_.handover_timeout_ns;
      if (options_.handover_timeout_ns > 0) sink_.request_handover();
    }
    return sink_.is_active() && now_ns_ < *stop_time_ns;
  };
  read_clock();
  window_.begin_time_ns = now_ns_;
  while (should_run() && options_.start_time_ns == 0 && load_word(header_.requested_start_time_ns) == 0) {
    run_idle_step();
    if (sink_.is_ready()) set_state(FeederState::kReady);
  }
  if (should_run()) start_trace();
  while (should_run() && !is_trace_finished()) {
    if (now_ns_ < (is_paced_ ? cursor_.get_time_ns() : header_.start_time_ns)) {
      run_idle_step();
    } else {
      send_due_updates();
      if (options_.min_send_interval_ns > 0 && now_ns_ - cursor_.get_time_ns() < options_.min_send_interval_ns) {
        std::this_thread::sleep_for(std::chrono::nanoseconds(options_.min_send_interval_ns));
        read_clock();
      }
    }
  }
  if (should_run()) set_state(FeederState::kFinished);
  while (should_run()) run_idle_step();
  append_window();
  append_sends(true);
  send_times_.append_to(records_);
}

void Feeder::read_clock() noexcept {
  clock_offset_ns_ = load_word(header_.clock_offset_ns);
  now_ns_ = get_time_ns() - clock_offset_ns_;
}

void Feeder::start_trace() {
  std::uint64_t first_index = 0;
  if (options_.start_time_ns != 0) {
    header_.start_time_ns = options_.start_time_ns;
    first_index =
        std::min(schedule_.count_updates_before(now_ns_ - header_.start_time_ns), schedule_.get_update_count());
  } else {
    // No update may be scheduled before a heartbeat that was already sent, even after kBurstBit is cleared.
    header_.start_time_ns = std::max(load_word(header_.requested_start_time_ns), header_.last_send_time_ns + 1);
  }
  if (options_.schedule_header != nullptr) store_word(options_.schedule_header->start_time_ns, header_.start_time_ns);
  const bool is_endless = !is_paced_ && header_.trace_options.duration_ns != 0;
  end_index_ = is_endless ? UINT64_MAX : schedule_.get_update_count();
  cursor_ = {schedule_, header_.start_time_ns, first_index};
  store_word(header_.feed_count, static_cast<std::int64_t>(first_index));
  set_state(FeederState::kRunning);
}

bool Feeder::is_trace_finished() const noexcept {
  if (end_index_ != UINT64_MAX) return cursor_.get_index() >= end_index_;
  return now_ns_ - header_.start_time_ns >= header_.trace_options.duration_ns;
}

void Feeder::send_due_updates() {
  // A local copy stays in registers while the loop stores to batch_.
  FeedSchedule::Cursor cursor = cursor_;
  const std::size_t max_count = std::min<std::uint64_t>(batch_.size(), end_index_ - cursor.get_index());
  std::int64_t due_time_ns = is_paced_ ? now_ns_ : INT64_MAX;
  if (!options_.is_only_source) {
    due_time_ns = std::min(due_time_ns, truncate_time_ns(cursor.get_time_ns()) + options_.feed_time_resolution_ns - 1);
  }
  Update* const batch = batch_.data();
  std::int64_t* const times_ns = scheduled_times_ns_.data();
  std::size_t count = 0;
  for (; count < max_count && cursor.get_time_ns() <= due_time_ns; cursor.advance()) {
    cursor.prefetch();
    times_ns[count] = cursor.get_time_ns();
    cursor.write_update(batch[count++]);
  }
  cursor_ = cursor;

  const std::span<const Update> updates(batch, count);
  // The last update is never discarded, so that every reader can reach the end of the trace.
  if (load_word(header_.is_discarding) != 0 && cursor.get_index() != end_index_) {
    header_.discarded_count += count;
    sink_.poll();
    read_clock();
  } else {
    send_message(updates, is_paced_ ? times_ns[0] : now_ns_);
    record_batch({times_ns, count}, std::exchange(header_.last_update_time_ns, now_ns_));
  }
  store_word(header_.feed_count, static_cast<std::int64_t>(cursor.get_index()));
  if (now_ns_ - window_.begin_time_ns >= kPublisherWindowNs) append_window();
}

void Feeder::record_batch(std::span<const std::int64_t> times_ns, std::int64_t previous_update_time_ns) noexcept {
  window_.update_count += times_ns.size();
  if (!is_paced_) return;
  // Scheduled times do not decrease. A feeder with a backlog has one bucket for a whole batch, so the cost of the
  // histogram does not limit the highest rate.
  const std::int64_t max_latency_ns = now_ns_ - times_ns.front();
  if (Histogram::get_bucket_index(max_latency_ns) == Histogram::get_bucket_index(now_ns_ - times_ns.back())) {
    window_latency_.record(max_latency_ns, times_ns.size());
  } else {
    for (const std::int64_t time_ns : times_ns) window_latency_.record(now_ns_ - time_ns);
  }
  if ((times_ns.back() & kBurstBit) == 0) return;
  // A burst has updates in each of its windows, so a longer idle time precedes the burst and is not part of it.
  const std::int64_t first_time_ns = times_ns.front();
  const bool was_idle = first_time_ns - previous_update_time_ns > kMillisecondNs;
  header_.burst_update_count += times_ns.size();
  header_.burst_elapsed_ns += now_ns_ - (was_idle ? first_time_ns : previous_update_time_ns);
}

void Feeder::run_idle_step() {
  if (now_ns_ - header_.last_send_time_ns >= heartbeat_interval_ns_ && load_word(header_.is_discarding) == 0) {
    send_message({}, now_ns_);
  } else {
    sink_.poll();
    answer_requests();
    if (options_.idle_sleep_ns > 0) std::this_thread::sleep_for(std::chrono::nanoseconds(options_.idle_sleep_ns));
    read_clock();
  }
  if (now_ns_ - window_.begin_time_ns >= kPublisherWindowNs) append_window();
}

void Feeder::answer_requests() {
  const std::optional offset_ns = options_.wall_clock_offset_ns - clock_offset_ns_;
  sink_.answer_requests(header_.session_start_ns, options_.answers_clock_probes ? offset_ns : std::nullopt);
}

std::int64_t Feeder::get_feed_time_ns(std::int64_t arrival_time_ns) const noexcept {
  const std::int64_t time_ns = options_.is_only_source ? now_ns_ : truncate_time_ns(arrival_time_ns);
  return std::max(time_ns + options_.wall_clock_offset_ns, header_.session_start_ns);
}

void Feeder::send_message(std::span<const Update> updates, std::int64_t arrival_time_ns) {
  const std::int64_t begin_time_ns = now_ns_;
  const std::uint64_t feed_count = cursor_.get_index();
  header_.last_send_time_ns = begin_time_ns;
  sink_.send({header_.session_start_ns, feed_count - updates.size() + 1, get_feed_time_ns(arrival_time_ns),
              arrival_time_ns + clock_offset_ns_, updates});
  read_clock();
  answer_requests();  // After the clock, since the checker counts ages from the end of the send.
  if (header_.mode == FeederMode::kApi) return;  // The schedule gives the arrival times.
  send_times_.record_time(feed_count - updates.size() + 1, feed_count, begin_time_ns);
  if (sends_.empty() || now_ns_ - sends_.back().begin_time_ns > options_.send_time_resolution_ns) {
    sends_.push_back({begin_time_ns});
  }
  sends_.back().end_time_ns = now_ns_;
  sends_.back().feed_count = feed_count;
}

void Feeder::append_window() {
  buckets_.clear();
  std::uint64_t remaining_count = is_paced_ ? window_.update_count : 0;
  for (std::uint32_t index = 0; remaining_count != 0; ++index) {
    const std::uint64_t count = std::exchange(window_latency_.counts[index], 0);
    if (count != 0) buckets_.push_back({index, static_cast<std::uint32_t>(count)});
    remaining_count -= count;
  }
  window_.end_time_ns = now_ns_;
  records_.append(window_, std::span<const BucketCount>(buckets_));
  window_ = {now_ns_};
  if (!sends_.empty()) append_sends(false);
  store_word(header_.is_active, sink_.is_active() ? 1 : 0);
}

void Feeder::append_sends(bool is_last) {
  records_.append(SendsRecord{is_last ? 1U : 0U}, std::span<const SendGroup>(sends_));
  sends_.clear();
}

}  // namespace furlong::scenario
