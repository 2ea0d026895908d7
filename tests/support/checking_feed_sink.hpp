#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "protocol/sequencer/feed_admission.hpp"
#include "protocol/sequencer/update_check.hpp"
#include "protocol/state_table.hpp"

namespace furlong {

// A FeedAdmission whose output is applied to a table, and checked against the contract of FeedSink.
class CheckingFeedSink final : private FeedSink {
 public:
  static constexpr std::int64_t kWallOffsetNs = 1'800'000'000 * kSecondNs;

  explicit CheckingFeedSink(std::uint32_t max_instruments, bool is_feed_shared = false)
      : config{.max_instruments = max_instruments, .feed_clock = FeedClock::kDeclared},
        admission(config, clocks, stream, *counters, *this, is_feed_shared),
        table_(max_instruments) {}

  [[nodiscard]] std::string_view get_violation() const noexcept { return violation_; }
  [[nodiscard]] const StateTable& get_table() const noexcept { return table_; }
  // The newest origin time at which the table is known to be current.
  [[nodiscard]] std::int64_t get_origin_time_ns() const noexcept { return origin_time_ns_; }

  std::int64_t now_ns = kSecondNs;
  std::int64_t wall_error_ns = 0;
  ClusterConfig config;
  PublisherClocks clocks{[this] { return now_ns; }, [this] { return kWallOffsetNs + now_ns + wall_error_ns; }};
  StreamState stream;
  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  FeedAdmission admission;

 private:
  void start_session(std::int64_t /*now_ns*/) noexcept override {
    table_.reset(admission.get_position().session_id);
    origin_time_ns_ = kNoTimeNs;
    next_sequence_ = 1;
    if (admission.get_position().next_sequence != 1) apply_gap(admission.get_position().next_sequence, true, now_ns);
  }
  void apply_gap(std::uint64_t next_sequence, bool /*is_local*/, std::int64_t /*now_ns*/) noexcept override {
    table_.apply(std::array{make_gap_update(next_sequence_, next_sequence)});
    advance_to(next_sequence);
  }
  void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept override {
    if (run.first_sequence != next_sequence_) violation_ = "a sequence is out of order";
    if (run.numbering == UpdateRun::Numbering::kOneEach) next_sequence_ += run.updates.size();
    for (const Update& update : run.updates) {
      if (update.reserved != 0 || validate_update(update, config.max_instruments) != PublishResult::kAccepted) {
        violation_ = "an update is invalid";
      }
    }
    if (violation_.empty()) table_.apply(run.updates);
    if (origin_time_ns < origin_time_ns_) violation_ = "an update is older than a message before it";
    origin_time_ns_ = origin_time_ns;
  }
  [[nodiscard]] bool needs_snapshot() const noexcept override {
    return table_.get_position().coverage.lacks_snapshot != 0;
  }
  void load_snapshot(std::span<const Update> updates, std::int64_t /*now_ns*/) noexcept override {
    table_.reset(admission.get_position().session_id);
    apply_gap(next_sequence_, true, now_ns);
    for (const Update& update : updates) table_.apply(std::array{make_publishable(update, config)});
    table_.mark_handler_snapshot();
  }
  void confirm_position(std::uint64_t next_sequence, const FeedTimes& times) noexcept override {
    advance_to(next_sequence);
    if (times.origin_ns < origin_time_ns_) violation_ = "an origin time decreases";
    origin_time_ns_ = times.origin_ns;
  }
  void advance_to(std::uint64_t sequence) noexcept {
    if (next_sequence_ == 0 || sequence < next_sequence_) violation_ = "a sequence repeats";
    next_sequence_ = sequence;
  }

  StateTable table_;
  std::uint64_t next_sequence_ = 0;
  std::int64_t origin_time_ns_ = kNoTimeNs;
  std::string_view violation_;
};

}  // namespace furlong
