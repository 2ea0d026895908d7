// If a program was given a fresh price that then expires or becomes invalid, a callback says so. A strategy that
// cancels its orders only in the documented callbacks runs through random pauses, slow callbacks, exceptions and gaps.

#include <gtest/gtest.h>

#include <map>

#include "furlong/subscriber.hpp"
#include "support/event_order_checker.hpp"
#include "support/random_feed.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {

struct PollObserver {
  // Subscriber::poll_pending, with a call of observe_poll after each of its polls.
  static void poll_pending(Subscriber& subscriber, auto& handler, auto observe_poll) {
    subscriber.poll_pending_while(handler, [&] {
      observe_poll();
      return true;
    });
  }
};

namespace {

constexpr std::int64_t kMaxAgeNs = kMillisecondNs;

struct CallbackError : std::exception {};

class TradingHistory {
 public:
  TradingHistory(std::uint64_t seed, bool has_host_faults)
      : has_host_faults_(has_host_faults),
        random_(seed),
        feed_(~seed, seed % 2 == 0 ? 100 : 5000),
        host_({.max_instruments = RandomFeed::kInstrumentCount,
               .ring_slots = std::uint64_t{64} << (random_() % 8),
               .max_age_ns = kMaxAgeNs,
               .user_kind_count = RandomFeed::kUserKindCount}),
        subscriber_(generate_options(), host_.make_provider()) {}

  // Returns the number of orders.
  std::uint64_t run_steps() {
    for (int step = 0; step < 400 && !testing::Test::HasFailure(); ++step) {
      if (random_() % 2 == 0) advance_time();
      poll_and_check();
    }
    has_faults_ = false;
    for (int step = 0; step < 400; ++step, test_time_ns += kMaxAgeNs / 4) {
      host_.publish_heartbeat();
      poll_and_check();
    }
    EXPECT_EQ(event_order_.get_status(), Status::kLive);
    return order_count_;
  }

  void on_update(const Update&, const Delivery& delivery) {
    if (delivery.fresh_until_ns != kNeverFreshNs && delivery.fresh_until_ns < poll_start_ns_) {
      EXPECT_TRUE(orders_.empty() && event_order_.get_status() != Status::kLive) << "a late update precedes kStale";
    }
    replace_order(delivery.instrument);
    finish_callback();
  }
  void on_change(const InstrumentState&, const Change& change) {
    replace_order(change.instrument);
    finish_callback();
  }
  void on_gap(const Gap&) {
    orders_.clear();
    finish_callback();
  }
  void on_snapshot(const Snapshot& snapshot) {
    for (const InstrumentHandle instrument : snapshot.changed_instruments) replace_order(instrument);
    finish_callback();
  }
  void on_status(Status status) {
    event_order_.check_status(status, test_time_ns);
    if (status != Status::kLive) {
      orders_.clear();
      expiry_poll_index_.reset();
    }
    finish_callback();
  }

 private:
  SubscriberOptions generate_options() {
    SubscriberOptions options{.stream = "test", .clock = &get_test_time_ns, .conflate = random_() % 2 == 0};
    if (random_() % 2 == 0) options.symbols = {"S0", "S1", "S2", "S3", "S4"};
    return options;
  }

  // Up to 4 max_age, in which the stream is busy, quiet or silent; rarely an outage that makes the subscriber blind.
  void advance_time() {
    if (random_() % 50 == 0) test_time_ns += kSecondNs;
    if (has_host_faults_ && random_() % 16 == 0) replace_host_state();
    const std::uint64_t activity = random_() % 4;
    for (std::uint64_t count = 1 + random_() % (std::uint64_t{2} << random_() % 8); count != 0; --count) {
      test_time_ns += kMaxAgeNs / 64;
      if (activity == 1) host_.publish_heartbeat();
      if (activity >= 2) host_.publish(feed_.generate_update(host_.get_epoch()));
    }
  }

  // A network snapshot, a failover that cannot continue the stream, or a new session; each also in a new segment.
  void replace_host_state() {
    if (random_() % 4 == 0) host_.replace_segment(SegmentGeometry(host_.get_writer().get_geometry()));
    EpochModel& epoch = host_.get_epoch();
    for (std::uint64_t count = random_() % 4; count != 0; --count)
      host_.publish_elsewhere(feed_.generate_update(epoch));
    const std::uint64_t kind = random_() % 3;
    if (kind == 0) return host_.begin_epoch(epoch.get_table(epoch.get_last_sequence() / 2));
    if (kind == 1) host_.get_model().continue_in_new_epoch(epoch.get_last_sequence());
    host_.install_current_state();
  }

  void replace_order(InstrumentHandle instrument) {
    orders_.erase(instrument.index);
    if (const std::optional<Quote> quote = subscriber_.get_fresh_quote(instrument)) {
      orders_[instrument.index] = *quote;
      ++order_count_;
    }
  }

  void detect_expiry() {
    if (!orders_.empty() && test_time_ns > subscriber_.get_fresh_until_ns() && !expiry_poll_index_)
      expiry_poll_index_ = poll_index_;
  }

  void finish_callback() {
    event_order_.record_deadline(subscriber_.get_fresh_until_ns());
    if (has_faults_ && random_() % 32 == 0) advance_time();
    detect_expiry();
    if (has_faults_ && random_() % 32 == 0) throw CallbackError();
  }

  void poll_and_check() {
    detect_expiry();
    ++poll_index_;
    poll_start_ns_ = test_time_ns;
    if (expiry_poll_index_) {
      EXPECT_TRUE(subscriber_.has_work());
    }
    if (random_() % 2 == 0) subscriber_.wait(0);
    try {
      if (random_() % 2 == 0) {
        subscriber_.poll(*this);
      } else if (has_host_faults_) {
        // One inner poll can end fresh without a callback, and the next report that a host recovery ended that.
        PollObserver::poll_pending(subscriber_, *this,
                                   [&] { event_order_.record_deadline(subscriber_.get_fresh_until_ns()); });
      } else {
        subscriber_.poll_pending(*this);
      }
    } catch (const CallbackError&) {
      return;
    }
    event_order_.record_deadline(subscriber_.get_fresh_until_ns());
    EXPECT_EQ(expiry_poll_index_.value_or(poll_index_), poll_index_) << "a whole poll did not report an expiry";
    if (subscriber_.get_status() == Status::kLive && subscriber_.get_pending_change_count() == 0) {
      for (const auto& [index, quote] : orders_)
        EXPECT_EQ(subscriber_.get_fresh_quote({index}), quote) << "an order rests on an old or invalid price";
    }
    if (random_() % 4 == 0) replace_order({static_cast<std::uint32_t>(random_() % RandomFeed::kSymbolCount)});
  }

  bool has_host_faults_;
  std::mt19937_64 random_;
  RandomFeed feed_;
  TestHost host_;
  Subscriber subscriber_;
  EventOrderChecker event_order_{[](const char* violation) { ADD_FAILURE() << violation; }};
  bool has_faults_ = true;
  std::map<std::uint32_t, Quote> orders_;  // By handle: the price that each is based on.
  std::uint64_t order_count_ = 0;
  std::uint64_t poll_index_ = 0;
  std::int64_t poll_start_ns_ = 0;
  std::optional<std::uint64_t> expiry_poll_index_;  // In or after which an order's price expired, until the status.
};

void check_histories(bool has_host_faults) {
  const char* const seed_count_text = std::getenv("FURLONG_PROPERTY_SEEDS");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 200;
  std::uint64_t order_count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    order_count += TradingHistory(seed, has_host_faults).run_steps();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed=" << seed;
  }
  EXPECT_GT(order_count, 100 * seed_count);
}

TEST(OrderCancellationProperty, EveryExpiredOrInvalidPriceIsReported) { check_histories(false); }

// A callback throws, and its update expires while the next record is still fresh.
TEST(OrderCancellationProperty, ResumedPollReportsAnExpiry) { TradingHistory(10'032, false).run_steps(); }

TEST(OrderCancellationProperty, HoldsAcrossHostRecoveriesEpochsAndSegments) { check_histories(true); }

TEST(OrderCancellationProperty, StatusIsRepeatedOnlyAfterAnInnerPollEndedFresh) {
  for (const std::uint64_t seed : {22, 105, 12'062}) TradingHistory(seed, true).run_steps();
}

}  // namespace
}  // namespace furlong::test_support
