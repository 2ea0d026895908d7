#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "furlong/feed_message.hpp"
#include "protocol/publisher/feed_sink.hpp"
#include "protocol/state_table.hpp"

namespace furlong {

// Applies an admitted feed to a table, and checks the contract of FeedSink.
class CheckingFeedSink final : public FeedSink {
 public:
  explicit CheckingFeedSink(std::uint32_t max_instruments)
      : max_instruments_(max_instruments), table_(max_instruments) {}

  void start_session(std::uint64_t session_id) noexcept override {
    session_ids_.push_back(session_id);
    table_.reset(session_id);
  }
  void apply_gap(const Update& feed_gap, std::int64_t /*origin_time_ns*/) noexcept override {
    check_sequence(feed_gap.feed_gap.first_missing_sequence);
    if (feed_gap.feed_gap.next_sequence <= feed_gap.feed_gap.first_missing_sequence) violation_ = "a sequence repeats";
    table_.apply({&feed_gap, 1});
  }
  void apply_updates(std::uint64_t first_sequence, std::span<const Update> updates,
                     std::int64_t origin_time_ns) noexcept override {
    check_sequence(first_sequence);
    for (const Update& update : updates) {
      if (validate_update(update, max_instruments_) != PublishResult::kAccepted) violation_ = "an update is invalid";
    }
    if (violation_.empty()) table_.apply(updates);
    origin_time_ns_ = origin_time_ns;
  }

  [[nodiscard]] std::string_view get_violation() const noexcept { return violation_; }
  [[nodiscard]] const std::vector<std::uint64_t>& get_session_ids() const noexcept { return session_ids_; }
  [[nodiscard]] const StateTable& get_table() const noexcept { return table_; }
  // The newest origin time at which the table is known to be current.
  [[nodiscard]] std::int64_t get_origin_time_ns() const noexcept { return origin_time_ns_; }

 private:
  void check_sequence(std::uint64_t sequence) noexcept {
    if (session_ids_.empty() || sequence != table_.get_position().get_feed_position().next_sequence) {
      violation_ = "a sequence is out of order";
    }
  }

  std::uint32_t max_instruments_;
  StateTable table_;
  std::vector<std::uint64_t> session_ids_;
  std::int64_t origin_time_ns_ = kNoTimeNs;
  std::string_view violation_;
};

}  // namespace furlong
