// Two publishers whose feeds have sessions of their own, as unsequenced and file feeds do.

#include <gtest/gtest.h>

#include "furlong/subscriber.hpp"
#include "simulation/host.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kStepNs = 500 * kMicrosecondNs;

thread_local std::int64_t reader_time_ns = 0;

class ParallelSessions : public testing::Test {
 protected:
  struct Handler {
    std::int64_t start_ns = 0;
    std::int64_t delay_ns = 0;  // Of its data behind the market.
    std::uint64_t next_sequence = 1;
    std::uint32_t instrument_id = 0;
    std::int64_t source_time_offset_ns = 0;
  };

  ParallelSessions() {
    for (std::uint32_t index = 0; index < config_.hosts.size(); ++index) {
      hosts_.push_back(std::make_unique<Host>(config_, index, network_, random_, 1));
      hosts_.back()->step(0);
    }
    const SubscriberOptions options{
        .stream = config_.stream, .symbols = {"A"}, .clock = []() noexcept { return reader_time_ns; }};
    subscriber_ = std::make_unique<Subscriber>(options, hosts_.back()->make_provider());
  }

  // The bid is the market's time. The only trade is at 100 ms.
  void publish_updates(std::uint32_t host_index) {
    Handler& handler = handlers_[host_index];
    Host& host = *hosts_[host_index];
    host.set_time(now_ns_);
    if (!host.can_publish() || now_ns_ < handler.start_ns) return;
    const std::int64_t time_ns = now_ns_ - handler.delay_ns;
    const std::int64_t source_time_ns = time_ns + handler.source_time_offset_ns;
    std::vector<Update> updates;
    if (handler.next_sequence == 1) updates.push_back(make_definition(handler.instrument_id, source_time_ns, {{'A'}}));
    if (time_ns == 100 * kMillisecondNs)
      updates.push_back(make_trade(handler.instrument_id, source_time_ns, {1, 5000}));
    if (time_ns < quiet_start_ns_)
      updates.push_back(make_quote(handler.instrument_id, source_time_ns, {time_ns, time_ns + 1, 1, 1}));
    host.publish(
        FeedBatch{make_private_session(host_index), handler.next_sequence, kNoFeedTime, host.read_time_ns(), updates});
    handler.next_sequence += updates.size();
  }

  void run_until(std::int64_t end_ns) {
    struct Strategy {
      void on_status(Status /*status*/) {}
    };
    for (; now_ns_ < end_ns; now_ns_ += kStepNs) {
      for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
        network_.advance(now_ns_, [&](const Packet& packet) { hosts_[packet.host_index]->deliver(packet); });
        if (index < handlers_.size()) publish_updates(index);
        hosts_[index]->step(now_ns_);
      }
      reader_time_ns = hosts_.back()->get_local_time_ns(now_ns_);
      subscriber_->poll(Strategy{});
      if (const auto quote = subscriber_->get_fresh_quote({0})) {
        ASSERT_GE(quote->bid_price, std::exchange(last_bid_, quote->bid_price));
      }
      if (now_ns_ > 200 * kMillisecondNs) {
        ASSERT_EQ(subscriber_->get_fresh_volume({0}).value_or(5000), 5000U);
      }
    }
  }

  void crash_first_publisher() { hosts_[0]->crash_writer(1000 * kSecondNs); }

  ClusterConfig config_{
      .stream = "simulation",
      .max_instruments = 8,
      .max_age_ns = 5 * kMillisecondNs,
      .hosts = {{.address = 0x0A00'0001, .is_publisher = true, .is_recovery = true, .ring_slots = 512},
                {.address = 0x0A00'0002, .is_publisher = true, .is_recovery = true, .ring_slots = 512},
                {.address = 0x0A00'0003, .ring_slots = 512}},
      .reorder_window_updates = 1024,
      .retained_feed_updates = 1024};
  Random random_{1};
  Network network_{config_, random_};
  std::vector<std::unique_ptr<Host>> hosts_;
  std::unique_ptr<Subscriber> subscriber_;
  std::array<Handler, 2> handlers_{};
  std::int64_t now_ns_ = 0;
  std::int64_t quiet_start_ns_ = INT64_MAX;  // From then on, the feed has only heartbeats.
  Price last_bid_ = 0;
};

TEST_F(ParallelSessions, StandbyWithTheSameStateKeepsIt) {
  run_until(kSecondNs);
  EXPECT_TRUE(hosts_[1]->get_publisher()->is_ready());
  crash_first_publisher();
  run_until(1100 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, StandbyWithOtherIdsAndEarlierSourceTimesTakesOverInAQuietMarket) {
  handlers_[1] = {.instrument_id = 3, .source_time_offset_ns = -1};
  quiet_start_ns_ = 900 * kMillisecondNs;
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1150 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, ReplayThatStartedLateWaitsUntilItHasCaughtUp) {
  handlers_[1] = {.start_ns = 12 * kSecondNs, .delay_ns = 12 * kSecondNs};
  run_until(13 * kSecondNs);
  EXPECT_FALSE(hosts_[1]->get_publisher()->is_ready());
  crash_first_publisher();
  run_until(25'100 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 5000U);
}

TEST_F(ParallelSessions, HandlerThatMissedATradeStartsWithAFeedGap) {
  handlers_[1] = {.start_ns = 500 * kMillisecondNs};
  run_until(kSecondNs);
  crash_first_publisher();
  run_until(1150 * kMillisecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_FALSE(subscriber_->get_fresh_volume({0}));
  EXPECT_EQ(hosts_[1]->get_counters()[Counter::kFeedGaps].get(), 1U);
}

}  // namespace
}  // namespace furlong::simulation
