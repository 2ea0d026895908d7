// Random histories of a host that joins partitions on demand, and of a subscriber that changes its subscription, pauses
// and throws. Every event and every fresh answer is compared with the model of its partition.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "furlong/subscriber.hpp"
#include "support/partitioned_host.hpp"
#include "support/random_feed.hpp"

namespace furlong::test_support {
namespace {

constexpr std::int64_t kMaxAgeNs = PartitionedHost::kMaxAgeNs;
constexpr std::uint32_t kPartitionCount = 3;

struct CallbackError : std::exception {};

// The symbols of partition 0 are "A0" to "A11", and so on.
class PartitionHistory {
 public:
  explicit PartitionHistory(std::uint64_t seed)
      : random_(seed), feed_(~seed, seed % 2 == 0 ? 100 : 5000), host_(std::uint64_t{64} << (random_() % 4)) {
    host_.set_rule(PartitionRule(kPartitionCount, {"B", "C"}));
    subscriber_.emplace(SubscriberOptions{.stream = "test",
                                          .directory = host_.get_directory(),
                                          .clock = &get_test_time_ns,
                                          .starts_empty = is_filtered_,
                                          .conflate = random_() % 3 == 0});
  }

  // Returns the number of orders.
  std::uint64_t run_steps() {
    for (int step = 0; step < 500 && !testing::Test::HasFailure(); ++step) {
      if (random_() % 2 == 0) advance_time();
      if (random_() % 16 == 0) change_subscription();
      poll_and_check();
    }
    has_faults_ = false;
    for (int step = 0; step < 500; ++step, test_time_ns += kMaxAgeNs / 4) {
      follow_demand();
      for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) host_.publish_heartbeat(partition);
      poll_and_check();
    }
    check_final_state();
    return order_count_;
  }

  void on_update(const Update& update, const Delivery& delivery) {
    const EpochModel& epoch = host_.get_epoch(delivery.partition);
    const std::uint32_t instrument_id = epoch.get_event(delivery.sequence).update.instrument_id;
    EXPECT_EQ(update.instrument_id, instrument_id * kPartitionCount + delivery.partition);
    EXPECT_EQ(update.source_time_ns, epoch.get_event(delivery.sequence).update.source_time_ns);
    EXPECT_EQ(subscriber_->get_symbol(delivery.instrument),
              epoch.get_state(instrument_id, delivery.sequence).symbol.get_text());
    EXPECT_EQ(delivery.epoch, epoch.get_epoch());
    EXPECT_GT(delivery.sequence, sequences_[delivery.partition]);
    skip_through(delivery.partition, delivery.sequence - 1);
    sequences_[delivery.partition] = delivery.sequence;
    replace_order(delivery.instrument);
    finish_callback();
  }
  void on_change(const InstrumentState& state, const Change& change) {
    EXPECT_EQ(change.partition, subscriber_->get_partition(change.instrument));
    EXPECT_EQ(state.sequence, subscriber_->get_last_state(change.instrument).sequence);
    replace_order(change.instrument);
    finish_callback();
  }
  void on_gap(const Gap& gap) {
    cancel_orders(gap.partition);
    if (!gap.is_part_of_snapshot()) {
      skip_through(gap.partition, gap.first_sequence - 1);
      sequences_[gap.partition] = gap.last_sequence;
    }
    finish_callback();
  }
  void on_snapshot(const Snapshot& snapshot) {
    if (sequences_[snapshot.partition] != 0) skip_through(snapshot.partition, snapshot.sequence);
    sequences_[snapshot.partition] = snapshot.sequence;
    for (const InstrumentHandle instrument : snapshot.changed_instruments) {
      EXPECT_EQ(subscriber_->get_partition(instrument), snapshot.partition);
      replace_order(instrument);
    }
    finish_callback();
  }
  void on_partition_status(std::uint32_t partition, Status status) {
    EXPECT_FALSE(std::exchange(is_status_due_, status != Status::kLive));
    if (status != Status::kLive) cancel_orders(partition);
    finish_callback();
  }
  void on_status(Status status) {
    EXPECT_TRUE(status != Status::kLive || (!is_status_due_ && status_ != Status::kLive));
    is_status_due_ = false;
    status_ = status;
    finish_callback();
  }

 private:
  static std::string get_prefix(std::uint32_t partition) { return {static_cast<char>('A' + partition)}; }

  // A subscriber of every instrument gets every update that is in no gap.
  void skip_through(std::uint32_t partition, std::uint64_t last_sequence) {
    const EpochModel& epoch = host_.get_epoch(partition);
    if (is_filtered_ || subscriber_->is_conflating()) return;
    for (std::uint64_t sequence = sequences_[partition] + 1; sequence <= last_sequence; ++sequence) {
      EXPECT_EQ(epoch.get_state(epoch.get_event(sequence).update.instrument_id, sequence).is_defined, 0)
          << "an update was skipped silently";
    }
  }

  void follow_demand() {
    const PartitionSet demand = host_.read_demand();
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      if (has_partition(demand, partition) == host_.has_joined(partition)) continue;
      host_.has_joined(partition) ? host_.leave_partition(partition) : host_.join_partition(partition);
    }
  }

  // Each partition is busy, quiet or silent by itself.
  void advance_time() {
    if (random_() % 100 == 0) test_time_ns += kSecondNs;
    if (random_() % 4 == 0) follow_demand();
    const std::array activities{random_() % 8, random_() % 8, random_() % 8};
    for (std::uint64_t count = 1 + random_() % (std::uint64_t{2} << random_() % 7); count != 0; --count) {
      test_time_ns += kMaxAgeNs / 64;
      for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
        if (activities[partition] > 4) host_.publish_heartbeat(partition);
        if (activities[partition] == 0 || activities[partition] > 4) continue;
        Update update = feed_.generate_update(host_.get_epoch(partition));
        if (update.kind == UpdateKind::kDefinition) update.symbol.bytes[0] = get_prefix(partition)[0];
        host_.publish(partition, update);
      }
    }
  }

  void change_subscription() {
    if (!is_filtered_) return;
    const bool is_prefix = random_() % 2 == 0;
    const std::string text = get_prefix(random_() % kPartitionCount) + (is_prefix ? "" : "1");
    if (patterns_.erase(text) != 0) {
      EXPECT_TRUE(is_prefix ? subscriber_->unsubscribe_prefix(text) : subscriber_->unsubscribe(text));
      std::erase_if(orders_, [&](const auto& order) { return subscriber_->get_symbol({order.first})[0] == text[0]; });
      return;
    }
    patterns_.insert(text);
    if (is_prefix) return subscriber_->subscribe_prefix(text);
    EXPECT_EQ(subscriber_->get_symbol(subscriber_->subscribe(text)), text);
  }

  void replace_order(InstrumentHandle instrument) {
    orders_.erase(instrument.index);
    const std::optional<Quote> quote = subscriber_->get_fresh_quote(instrument);
    if (!quote) return;
    const std::uint32_t partition = subscriber_->get_partition(instrument);
    const EpochModel& epoch = host_.get_epoch(partition);
    const std::uint64_t sequence = subscriber_->get_partition_state(partition).sequence;
    EXPECT_EQ(quote, epoch.find_state(subscriber_->get_symbol(instrument), sequence).quote);
    EXPECT_LE(test_time_ns, epoch.get_exact_until_ns(sequence) + kMaxAgeNs);
    if (!is_requested(subscriber_->get_symbol(instrument))) return;
    orders_[instrument.index] = *quote;
    ++order_count_;
  }
  void cancel_orders(std::uint32_t partition) {
    std::erase_if(orders_, [&](const auto& order) { return subscriber_->get_partition({order.first}) == partition; });
    expiry_poll_indexes_.erase(partition);
  }
  [[nodiscard]] bool is_requested(std::string_view symbol) const {
    return !is_filtered_ || patterns_.contains(std::string(symbol)) || patterns_.contains(std::string(1, symbol[0]));
  }

  void detect_expiries() {
    std::set<std::uint32_t> partitions;
    for (const auto& order : orders_) partitions.insert(subscriber_->get_partition({order.first}));
    for (const std::uint32_t partition : partitions) {
      if (test_time_ns > subscriber_->get_partition_state(partition).fresh_until_ns)
        expiry_poll_indexes_.emplace(partition, poll_index_);
    }
  }

  void finish_callback() {
    if (!has_faults_) return;
    if (random_() % 64 == 0) advance_time();
    detect_expiries();
    if (random_() % 64 == 0) change_subscription();
    if (random_() % 32 == 0) throw CallbackError();
  }

  void poll_and_check() {
    detect_expiries();
    ++poll_index_;
    if (random_() % 2 == 0) subscriber_->wait(0);
    try {
      random_() % 2 == 0 ? subscriber_->poll(*this) : subscriber_->poll_pending(*this);
    } catch (const CallbackError&) {
      is_resumed_ = true;
      return;
    }
    EXPECT_FALSE(is_status_due_);
    // A resumed poll only finishes the turn of the partition whose callback threw.
    if (std::exchange(is_resumed_, false)) return;
    for (const auto& [partition, poll_index] : expiry_poll_indexes_) {
      const bool has_orders = std::ranges::any_of(orders_, [&, index = partition](const auto& order) {
        return subscriber_->get_partition({order.first}) == index;
      });
      EXPECT_TRUE(poll_index == poll_index_ || !has_orders) << "a whole poll did not report an expiry";
    }
    std::erase_if(expiry_poll_indexes_, [&](const auto& entry) { return entry.second != poll_index_; });
    for (std::uint32_t index = 0; index < subscriber_->get_instrument_count(); ++index) {
      const std::string symbol(subscriber_->get_symbol({index}));
      EXPECT_EQ(handles_.emplace(symbol, index).first->second, index) << "a symbol has changed its handle";
      const std::optional<Quote> quote = subscriber_->get_fresh_quote({index});
      const bool is_live =
          subscriber_->get_partition_state(subscriber_->get_partition({index})).status == Status::kLive;
      if (orders_.contains(index) && is_live && subscriber_->get_pending_change_count() == 0) {
        EXPECT_EQ(quote, orders_[index]) << "an order rests on an old or invalid price";
      }
    }
    if (subscriber_->get_instrument_count() != 0)
      replace_order({static_cast<std::uint32_t>(random_() % subscriber_->get_instrument_count())});
  }

  void check_final_state() {
    EXPECT_EQ(status_, Status::kLive);
    EXPECT_FALSE(subscriber_->has_pending_additions());
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const std::string prefix = get_prefix(partition);
      EXPECT_EQ(has_partition(host_.read_demand(), partition), is_requested(prefix + "1"));
      const EpochModel& epoch = host_.get_epoch(partition);
      for (const InstrumentState& state : epoch.get_table(epoch.get_last_sequence())) {
        if (state.is_defined == 0) continue;
        const std::optional<InstrumentHandle> instrument = subscriber_->find_instrument(state.symbol.get_text());
        EXPECT_EQ(instrument.has_value(), is_requested(state.symbol.get_text()));
        EXPECT_TRUE(!instrument || subscriber_->get_last_state(*instrument) == state);
      }
    }
  }

  std::mt19937_64 random_;
  RandomFeed feed_;
  PartitionedHost host_;
  bool is_filtered_ = random_() % 3 != 0;
  std::optional<Subscriber> subscriber_;
  bool has_faults_ = true;
  bool is_resumed_ = false;
  bool is_status_due_ = false;
  Status status_ = Status::kStale;
  std::set<std::string> patterns_;
  std::array<std::uint64_t, kPartitionCount> sequences_{};
  std::map<std::string, std::uint32_t> handles_;
  std::map<std::uint32_t, Quote> orders_;  // By handle: the price that each is based on.
  std::uint64_t order_count_ = 0;
  std::uint64_t poll_index_ = 0;
  std::map<std::uint32_t, std::uint64_t> expiry_poll_indexes_;  // By partition: in or after which a price expired.
};

TEST(PartitionsProperty, EventsAndAnswersAgreeWithEachPartitionsModel) {
  const char* const seed_count_text = std::getenv("FURLONG_PROPERTY_SEEDS");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 60;
  std::uint64_t order_count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    order_count += PartitionHistory(seed).run_steps();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed=" << seed;
  }
  EXPECT_GT(order_count, 100 * seed_count);
}

}  // namespace
}  // namespace furlong::test_support
