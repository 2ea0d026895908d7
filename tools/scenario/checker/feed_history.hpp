#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "scenario/checker/run_description.hpp"
#include "scenario/records/feed_schedule.hpp"
#include "scenario/records/record_file.hpp"
#include "scenario/records/time_samples.hpp"

namespace furlong::scenario {

// What the feeders gave to the publishers, and when.
class FeedHistory {
 public:
  explicit FeedHistory(const RunDescription& run);

  [[nodiscard]] const FeedSchedule& get_schedule() const noexcept { return schedule_; }
  [[nodiscard]] const std::deque<RecordFile<FeederHeader>>& get_feeders() const noexcept { return feeders_; }
  // The feeder that got furthest.
  [[nodiscard]] const FeederHeader& get_header() const noexcept { return header_; }
  [[nodiscard]] std::uint64_t get_published_count() const noexcept {
    return static_cast<std::uint64_t>(header_.feed_count);
  }
  // When the last update was published, or was due if no feeder lived to publish it.
  [[nodiscard]] std::int64_t get_workload_end_ns() const noexcept;
  [[nodiscard]] bool allows_feed_gaps() const noexcept { return allows_feed_gaps_; }
  [[nodiscard]] FeedSchedule::Cursor make_cursor(std::uint64_t index) const noexcept {
    return {schedule_, header_.start_time_ns, index};
  }
  [[nodiscard]] std::optional<std::uint32_t> find_instrument_id(const Symbol& symbol) const;

  // A state with feed_count updates is, at time_ns, at least as old as the result: the arrival of the next update or,
  // if the feed was silent, of its last message. kNoEndNs if neither is known.
  [[nodiscard]] std::int64_t get_age_origin_ns(std::uint64_t feed_count, std::int64_t time_ns) const noexcept;

  // When the send of the first copy began. Empty without a UDP feed.
  [[nodiscard]] std::span<const std::int64_t> get_send_times_ns() const noexcept { return send_times_.get_times_ns(); }
  // When the first copy arrived at a publisher's host. Without complete taps these are the send times, which are
  // earlier.
  [[nodiscard]] std::span<const std::int64_t> get_arrival_times_ns() const noexcept {
    return arrival_times_ ? arrival_times_->get_times_ns() : get_send_times_ns();
  }
  [[nodiscard]] bool has_arrival_times() const noexcept { return arrival_times_.has_value(); }

 private:
  std::deque<RecordFile<FeederHeader>> feeders_;
  const FeederHeader& header_;
  MappedFile file_;
  FeedSchedule schedule_;
  std::int64_t feed_delay_ns_;
  bool allows_feed_gaps_;
  std::map<std::uint64_t, std::vector<SendGroup>> sends_by_line_;
  TimeSamples send_times_;
  std::optional<TimeSamples> arrival_times_;
  std::unordered_map<std::string_view, std::uint32_t> instrument_ids_;
};

}  // namespace furlong::scenario
