// A wrong wall clock must not make an earlier reset look new.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

// The primary has lost its segment, and learns of the reset only while it is active.
class LateReset : public ScriptedClusterFixture {
 protected:
  static constexpr std::int64_t kHourMs = 3'600'000;

  struct TradeCounter {
    std::uint64_t trade_count = 0;
    std::uint64_t gap_count = 0;

    void on_update(const Update& update, const Delivery& /*delivery*/) {
      if (update.kind == UpdateKind::kTrade) ++trade_count;
    }
    void on_gap(const Gap& /*gap*/) { ++gap_count; }
  };

  explicit LateReset(std::int64_t max_age_ns = 20 * kMillisecondNs) : ScriptedClusterFixture(2, max_age_ns) {}

  // Afterwards only the standby's segment and the plain host's have the reset.
  void SetUp() override {
    open_session();
    hosts_[kPrimary]->wall_offset_ms = reset_offset_ms_;
    hosts_[kPrimary]->reset_feed();
    hosts_[kPrimary]->wall_offset_ms = 0;
    poll_openings_for(500 * kMillisecondNs);
    ASSERT_EQ(get_fresh_bid(), 101);
    hosts_[kStandby]->crash_writer(kNeverNs);
    hosts_[kPrimary]->crash_writer(now_ns_ + kMillisecondNs);
    hosts_[kPrimary]->crash_server(now_ns_ + kMillisecondNs);
    hosts_[kPrimary]->wipe_segment();
    drop_datagrams(~(1U << kPrimary), 1U << kPrimary, kSecondNs);
    const SubscriberOptions options{.stream = "simulation", .clock = []() noexcept { return local_time_ns_; }};
    local_subscriber_ = std::make_unique<Subscriber>(options, hosts_[kPrimary]->make_provider());
    poll_openings_for(900 * kMillisecondNs);
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_EQ(hosts_[kPrimary]->get_position().feed_generation, 0U);
    ASSERT_TRUE(local_subscriber_->get_fresh_quote(InstrumentHandle{0}));
    local_reader_ = {};
  }
  void poll_for(std::int64_t duration_ns) {
    run_for(duration_ns);
    local_time_ns_ = hosts_[kPrimary]->read_time_ns();
    while (local_subscriber_ && local_subscriber_->poll(local_reader_) != 0) continue;
  }
  void poll_openings_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; poll_for(kMillisecondNs))
      send_message(make_opening(101));
  }
  // Sends only heartbeats, until the partition has ended and the primary knows the reset.
  void wait_for_reset() {
    for (int count = 0; count < 300; ++count, poll_for(kMillisecondNs)) send_heartbeat();
    ASSERT_NE(hosts_[kPrimary]->get_position().feed_generation, 0U);
  }
  void send_trade(std::uint64_t sequence, std::int64_t feed_time_ns) {
    std::vector<Update> updates = make_opening(101);
    updates.push_back(make_trade(0, 1, {101, 1}));
    hosts_[kPrimary]->publish(
        FeedMessage{kWallOriginNs, sequence, feed_time_ns, hosts_[kPrimary]->read_time_ns(), updates});
    poll_for(kMillisecondNs);
  }

  static inline std::int64_t local_time_ns_ = 0;
  std::unique_ptr<Subscriber> local_subscriber_;
  TradeCounter local_reader_;
  std::int64_t reset_offset_ms_ = 0;  // The error of the primary's wall clock during the reset in SetUp.
};

TEST_F(LateReset, StepBackOfTheWallClockRepeatsNoTrade) {
  const std::uint64_t opening_sequence = next_sequence_++;
  const std::uint64_t trade_sequence = next_sequence_++;
  const std::int64_t feed_time_ns = kWallOriginNs + now_ns_;
  send_trade(opening_sequence, feed_time_ns);
  send_trade(trade_sequence, feed_time_ns);
  ASSERT_EQ(local_reader_.trade_count, 2U);
  hosts_[kPrimary]->wall_offset_ms = -kHourMs;
  wait_for_reset();
  hosts_[kPrimary]->wall_offset_ms = 0;

  send_trade(opening_sequence, feed_time_ns);  // A slower line's copies.
  poll_for(100 * kMillisecondNs);              // Longer than a held gap.
  send_trade(trade_sequence, feed_time_ns);
  EXPECT_EQ(local_reader_.trade_count, 2U);
  EXPECT_EQ(local_reader_.gap_count, 0U);
  for (int count = 0; count < 300; ++count, poll_for(kMillisecondNs)) send_message({make_bid(102)});
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(LateReset, NextResetStillVoidsTheState) {
  hosts_[kPrimary]->wall_offset_ms = -kHourMs;
  wait_for_reset();
  hosts_[kPrimary]->wall_offset_ms = 0;
  hosts_[kPrimary]->reset_feed();
  next_sequence_ = 1;
  run_for(200 * kMillisecondNs);
  send_message(make_opening(103));
  send_updates_for(300 * kMillisecondNs, make_bid(103));
  EXPECT_EQ(get_fresh_bid(), 103);
}

// Only the standby's segment still has a generation that the reader has followed.
using RepeatedGeneration = ScriptedClusterFixture;

TEST_F(RepeatedGeneration, TakesNoPriceBackWithinOneSegment) {
  open_session();
  hosts_[kPrimary]->reset_feed();
  send_openings_for(500 * kMillisecondNs, 101);
  crash_host(kStandby);
  for (const std::uint32_t index : {kPrimary, 2U}) {
    hosts_[index]->crash_writer(now_ns_ + kMillisecondNs);
    hosts_[index]->crash_server(now_ns_ + kMillisecondNs);
    hosts_[index]->wipe_segment();
  }
  send_openings_for(kSecondNs, 102);
  ASSERT_EQ(get_fresh_bid(), 102);
  ASSERT_EQ(hosts_.back()->get_position().feed_generation, 0U);

  // The standby returns cut off, on a line that is 3 messages late.
  drop_datagrams(1U << kStandby, ~(1U << kStandby), 600 * kMillisecondNs);
  drop_datagrams(~(1U << kStandby), 1U << kStandby, 600 * kMillisecondNs);
  hosts_[kStandby]->crash_writer(now_ns_);
  hosts_[kStandby]->crash_server(now_ns_);
  const std::uint64_t first_sequence = next_sequence_;
  std::int64_t last_bid = 0;
  for (std::int64_t count = 0; count < 1000; ++count, run_for(kMillisecondNs)) {
    send_message(make_opening(1000 + count), count == 100 ? 0 : 1U << kPrimary);  // The standby is the more complete.
    if (count >= 3) {
      publish_to_hosts(FeedMessage{kWallOriginNs, first_sequence + count - 3,
                                   kWallOriginNs + now_ns_ - 3 * kMillisecondNs, 0, make_opening(997 + count)},
                       1U << kStandby);
    }
    if (get_fresh_bid() == 0) continue;
    ASSERT_GE(get_fresh_bid(), last_bid);
    last_bid = get_fresh_bid();
  }
  EXPECT_NE(hosts_.back()->get_position().feed_generation, 0U);
  EXPECT_GT(get_fresh_bid(), 1900);
}

// The faster feed line fails before the primary learns of the reset, which the local reader has never seen.
class LateResetWithASlowLine : public LateReset {
 protected:
  static constexpr std::int64_t kLineDelayNs = 600 * kMillisecondNs;
  static constexpr int kBidIntervalMs = 400;

  LateResetWithASlowLine() : LateReset(kSecondNs) {}

  // The faster line has the bid 102, and 103 after kBidIntervalMs. Returns just before the slower line's copy of 103.
  void send_bids_on_both_lines() {
    drop_datagrams(~(1U << kPrimary), 1U << kPrimary, (kBidIntervalMs + 50) * kMillisecondNs);
    const std::uint64_t sequence = next_sequence_;
    const std::int64_t start_ns = now_ns_;
    const std::vector<Update> updates = make_opening(102);
    send_message(updates);
    for (int count = 0; count < kBidIntervalMs; ++count, poll_for(kMillisecondNs)) send_heartbeat();
    send_message({make_bid(103)});
    poll_for(kMillisecondNs);
    ASSERT_EQ(get_local_fresh_bid(), 103);
    Host& primary = *hosts_[kPrimary];
    ASSERT_EQ(primary.get_position().feed_generation, 0U);
    while (now_ns_ < start_ns + kLineDelayNs) poll_for(kMillisecondNs);
    ASSERT_NE(primary.get_position().feed_generation, 0U);

    primary.publish(FeedMessage{kWallOriginNs, sequence, kWallOriginNs + start_ns, primary.read_time_ns(), updates});
    for (int count = 0; count < kBidIntervalMs; ++count, poll_for(kMillisecondNs)) {
      primary.publish(
          FeedHeartbeat{kWallOriginNs, sequence + 1, kWallOriginNs + now_ns_ - kLineDelayNs, primary.read_time_ns()});
    }
  }
  // 0 if the reader has none.
  [[nodiscard]] Price get_local_fresh_bid() const {
    return local_subscriber_->get_fresh_quote(InstrumentHandle{0}).value_or(Quote{}).bid_price;
  }
};

TEST_F(LateResetWithASlowLine, TakesNoPriceBack) {
  ASSERT_NO_FATAL_FAILURE(send_bids_on_both_lines());
  EXPECT_EQ(get_local_fresh_bid(), 103);
}

// The reset is dated after the state that the primary started without its segment.
class LateResetDatedInTheFuture : public LateResetWithASlowLine {
 protected:
  LateResetDatedInTheFuture() { reset_offset_ms_ = kHourMs; }
};

TEST_F(LateResetDatedInTheFuture, TakesNoPriceBack) {
  ASSERT_NO_FATAL_FAILURE(send_bids_on_both_lines());
  EXPECT_NE(get_local_fresh_bid(), 102);
}

// The reader's host lost its segment, and its wall clock is behind when the reader attaches to the next one.
class ReaderClockBehind : public ScriptedClusterFixture {
 protected:
  void wipe_host(std::uint32_t host_index) {
    hosts_[host_index]->crash_writer(now_ns_ + 50 * kMillisecondNs);
    hosts_[host_index]->crash_server(now_ns_ + 50 * kMillisecondNs);
    hosts_[host_index]->wipe_segment();
  }
};

TEST_F(ReaderClockBehind, EarlierResetTakesNoPriceBack) {
  constexpr std::uint32_t kReaderHost = 2;
  open_session();
  hosts_[kPrimary]->reset_feed();
  send_openings_for(500 * kMillisecondNs, 101);
  const std::uint64_t late_sequence = next_sequence_;

  // The standby is down during a second reset, so its segment keeps the first one.
  hosts_[kStandby]->crash_writer(now_ns_ + 700 * kMillisecondNs);
  hosts_[kStandby]->crash_server(now_ns_ + 700 * kMillisecondNs);
  hosts_[kPrimary]->reset_feed();
  send_openings_for(300 * kMillisecondNs, 102);
  send_openings_for(300 * kMillisecondNs, 103);
  ASSERT_EQ(get_fresh_bid(), 103);
  const std::uint64_t end_sequence = next_sequence_;
  crash_host(kPrimary);
  hosts_[kReaderHost]->wall_offset_ms = -3'600'000;
  wipe_host(kReaderHost);
  run_for(150 * kMillisecondNs);

  // The standby's handler replays from where it stopped, up to the last bid of 102.
  for (next_sequence_ = late_sequence; next_sequence_ < late_sequence + 300;) {
    send_message(make_opening(102));
    for (int count = 0; count < 4; ++count, run_for(kMillisecondNs)) send_heartbeat();
    ASSERT_EQ(get_fresh_bid(), 0);
  }
  ASSERT_EQ(hosts_[kReaderHost]->get_position().epoch, hosts_[kStandby]->get_active_epoch());
  ASSERT_LT(next_sequence_, end_sequence);

  hosts_[kStandby]->reset_feed();
  send_openings_for(500 * kMillisecondNs, 104);
  EXPECT_EQ(get_fresh_bid(), 104);
}

}  // namespace
}  // namespace furlong::simulation
