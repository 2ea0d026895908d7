#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "support/checking_feed_sink.hpp"

namespace furlong {

// The calls of a linked handler whose feed has IBM at id 0.
class LinkedAdmissionFixture : public testing::Test {
 protected:
  using Updates = std::vector<Update>;
  using enum PublishResult;

  void TearDown() override { EXPECT_EQ(sink_.get_violation(), ""); }

  static Update make_bid(Price bid_price) { return make_quote(0, 0, {bid_price, bid_price + 1, 1, 1}); }
  static Updates make_opening(Price bid_price) {
    return {make_definition(0, 0, Symbol::parse("IBM").value_or(Symbol{})), make_bid(bid_price)};
  }

  PublishResult admit_message(std::uint64_t sequence, const Updates& updates) {
    return admission_.admit_message({session_start_ns_, sequence, get_feed_time_ns(), now_ns_, updates}, now_ns_);
  }
  PublishResult admit_heartbeat(std::uint64_t next_sequence) {
    return admission_.admit_heartbeat({session_start_ns_, next_sequence, get_feed_time_ns(), now_ns_}, now_ns_);
  }
  PublishResult admit_snapshot(std::uint64_t next_sequence, const Updates& updates) {
    return admission_.admit_snapshot({session_start_ns_, next_sequence, updates}, now_ns_);
  }

  [[nodiscard]] std::int64_t get_feed_time_ns() const { return sink_.clocks.get_wall_time_ns() - feed_delay_ns_; }
  [[nodiscard]] bool is_field_valid(std::uint8_t field) const {
    const StateTable& table = sink_.get_table();
    return !table.get_entries().empty() &&
           (detail::get_valid_fields(table.get_entries()[0], table.get_position().feed_gap) & field) != 0;
  }
  [[nodiscard]] std::optional<Price> get_valid_bid() const {
    if (!is_field_valid(kQuoteValid)) return std::nullopt;
    return sink_.get_table().get_entries()[0].quote.bid_price;
  }

  CheckingFeedSink sink_{8};
  FeedAdmission& admission_ = sink_.admission;
  std::int64_t& now_ns_ = sink_.now_ns;
  std::int64_t session_start_ns_ = CheckingFeedSink::kWallOffsetNs;
  std::int64_t feed_delay_ns_ = 0;
};

}  // namespace furlong
