#include "node/feed_queue.hpp"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <thread>
#include <tuple>

namespace furlong {
namespace {

constexpr std::int64_t kSessionStartNs = 1'700'000'000 * kSecondNs;
constexpr std::uint64_t kCapacity = 64;

struct StoredCall {
  FeedBatch batch;
  bool is_one_message = false;

  [[nodiscard]] FeedCall get_call() const { return {batch, is_one_message}; }
};

// A FeedAdmission, and what it has passed on.
class AdmittedFeed final : private FeedSink {
 public:
  // The feed sequence, the feed step and the bid. A feed gap has only the first.
  using Item = std::tuple<std::uint64_t, UpdateRun::Numbering, Price>;

  ClusterConfig config{.max_instruments = 8, .feed_clock = FeedClock::kArrival};
  PublisherClocks clocks{get_time_ns, [] { return kSessionStartNs; }};
  StreamState stream;
  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  FeedAdmission admission{config, clocks, stream, *counters, *this};
  FeedQueue queue{config, kCapacity, false};
  std::vector<Item> items;
  std::vector<std::int64_t> origin_times_ns;  // Of each update.
  std::uint64_t run_count = 0;
  std::uint64_t queued_count = 0;

  PublishResult publish_call(const StoredCall& stored) {
    const FeedCall call = stored.get_call();
    if (queue.push_call(call, get_time_ns())) return ++queued_count, PublishResult::kAccepted;
    queue.admit_calls(admission);
    const PublishResult result = call.admit_to(admission, get_time_ns());
    queue.follow_call(call, result, admission);
    return result;
  }

 private:
  void start_session(std::int64_t /*now_ns*/) noexcept override {}
  void apply_gap(std::uint64_t next_sequence, bool /*is_local*/, std::int64_t /*now_ns*/) noexcept override {
    items.emplace_back(next_sequence, UpdateRun::Numbering::kOneEach, kNoPrice);
  }
  void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept override {
    ++run_count;
    std::uint64_t sequence = run.first_sequence;
    for (const Update& update : run.updates) {
      items.emplace_back(sequence, run.numbering, update.quote.bid_price);
      origin_times_ns.push_back(origin_time_ns);
      if (run.numbering == UpdateRun::Numbering::kOneEach) ++sequence;
    }
  }
  [[nodiscard]] bool needs_snapshot() const noexcept override { return false; }
  void load_snapshot(std::span<const Update> /*updates*/, std::int64_t /*now_ns*/) noexcept override {}
  void confirm_position(std::uint64_t /*next_sequence*/, const FeedTimes& /*times*/) noexcept override {}
};

Update make_bid(Price price, std::uint32_t instrument_id = 0) {
  return make_quote(instrument_id, 1, {price, price + 1, 1, 1});
}

// The message `sequence` has that many microseconds as its feed time and its arrival time.
StoredCall make_call(std::uint64_t sequence, std::span<const Update> updates, bool is_one_message = true) {
  const std::int64_t time_ns = static_cast<std::int64_t>(sequence) * kMicrosecondNs;
  return {{kSessionStartNs, sequence, kSessionStartNs + time_ns, time_ns, updates}, is_one_message};
}

TEST(FeedQueue, RepeatOfTheLastMessageBeforeAHeartbeatIsNoConflict) {
  AdmittedFeed feed;
  const std::array updates{make_bid(100)};
  for (std::uint64_t sequence = 1; sequence <= 8; ++sequence)
    ASSERT_EQ(feed.publish_call(make_call(sequence, updates)), PublishResult::kAccepted);
  StoredCall heartbeat = make_call(50, {}, false);
  heartbeat.batch.first_sequence = 9;
  ASSERT_EQ(feed.publish_call(heartbeat), PublishResult::kAccepted);
  ASSERT_EQ(feed.queued_count, 8U);
  feed.queue.admit_calls(feed.admission);
  EXPECT_EQ(make_call(8, updates).get_call().admit_to(feed.admission, get_time_ns()), PublishResult::kAccepted);
}

TEST(FeedQueue, GivesTheResultsAndUpdatesOfDirectCalls) {
  AdmittedFeed direct;
  AdmittedFeed queued;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<StoredCall> calls;
  std::vector<std::vector<Update>> updates(20'000);
  std::uint64_t sequence = 1;
  for (std::vector<Update>& call_updates : updates) {
    const std::uint64_t choice = random() % 100;
    call_updates.resize(choice < 70 ? 1 : choice < 99 ? random() % 6 : 2 * kCapacity);
    for (Update& update : call_updates) update = make_bid(random() % 1000, random() % 400 == 0 ? 99 : 0);
    if (random() % 200 == 0) sequence += 3;
    StoredCall call = make_call(sequence, call_updates, random() % 2 == 0);
    if (random() % 10 == 0 && calls.size() > 3) call = calls[calls.size() - 1 - random() % 3];
    if (random() % 300 == 0) call.batch.arrival_time_ns = kMaxTimeNs;
    const PublishResult expected = call.get_call().admit_to(direct.admission, get_time_ns());
    ASSERT_EQ(queued.publish_call(call), expected) << "sequence=" << call.batch.first_sequence;
    calls.push_back(call);
    sequence = std::max(sequence, call.get_call().get_end_sequence());
    if (random() % 40 == 0) queued.queue.admit_calls(queued.admission);
  }
  queued.queue.admit_calls(queued.admission);
  ASSERT_EQ(queued.items, direct.items);
  EXPECT_EQ(queued.admission.get_position(), direct.admission.get_position());
  for (std::size_t index = 0; index < direct.origin_times_ns.size(); ++index) {
    ASSERT_LE(queued.origin_times_ns[index], direct.origin_times_ns[index]) << "index=" << index;
    ASSERT_GE(queued.origin_times_ns[index], direct.origin_times_ns[index] - 20 * kMicrosecondNs) << "index=" << index;
  }
  EXPECT_GT(queued.queued_count, updates.size() * 8 / 10);
}

TEST(FeedQueue, AdmitsSingleMessagesInBatchesAndTheLastOneWithItsOwnTimes) {
  AdmittedFeed feed;
  const std::array updates{make_bid(100)};
  for (std::uint64_t sequence = 1; sequence <= 12; ++sequence)
    ASSERT_EQ(feed.publish_call(make_call(sequence, updates)), PublishResult::kAccepted);
  ASSERT_EQ(feed.items.size(), 1U);
  feed.queue.admit_calls(feed.admission);
  EXPECT_EQ(feed.items.size(), 12U);
  EXPECT_EQ(feed.run_count, 3U);
  EXPECT_EQ(feed.admission.make_mark().feed_time_ns, make_call(12, updates).batch.feed_time_ns);
}

TEST(FeedQueue, CallWithAnEarlierFeedTimeIsAConflictAtOnce) {
  AdmittedFeed feed;
  const std::array updates{make_bid(100)};
  for (const std::uint64_t sequence : {1, 2})
    ASSERT_EQ(feed.publish_call(make_call(sequence, updates)), PublishResult::kAccepted);
  StoredCall call = make_call(3, updates);
  call.batch.feed_time_ns = kSessionStartNs;
  EXPECT_EQ(feed.publish_call(call), PublishResult::kFeedConflict);
}

TEST(FeedQueue, ConflictWithTheStreamIsTheResultOfTheCallAfterTheNextAdmission) {
  AdmittedFeed feed;
  const std::array updates{make_bid(100)};
  for (const std::uint64_t sequence : {1, 2})
    ASSERT_EQ(feed.publish_call(make_call(sequence, updates)), PublishResult::kAccepted);
  feed.stream.feed_session_id = kSessionStartNs;
  feed.stream.feed_mark = {.next_sequence = FeedMark::kConflictSequence};
  feed.queue.admit_calls(feed.admission);
  EXPECT_EQ(feed.items.size(), 1U);
  EXPECT_EQ(feed.publish_call(make_call(3, updates)), PublishResult::kFeedConflict);
}

TEST(FeedQueue, SpinningHeartbeatsDoNotFillIt) {
  AdmittedFeed feed;
  ASSERT_EQ(feed.publish_call(make_call(1, std::array{make_bid(100)})), PublishResult::kAccepted);
  StoredCall heartbeat = make_call(2, {}, false);
  for (int count = 0; count < 10'000; ++count) {
    heartbeat.batch.feed_time_ns += 50;
    heartbeat.batch.arrival_time_ns += 50;
    ASSERT_TRUE(feed.queue.push_call(heartbeat.get_call(), get_time_ns())) << "count=" << count;
  }
  feed.queue.admit_calls(feed.admission);
  EXPECT_GE(feed.admission.get_times().origin_ns, heartbeat.batch.arrival_time_ns - 20 * kMicrosecondNs);
}

TEST(FeedQueue, PassesEveryMessageToAnotherThread) {
  constexpr std::uint64_t kMessageCount = 20'000;
  AdmittedFeed feed;
  ASSERT_EQ(feed.publish_call(make_call(1, std::array{make_bid(1)})), PublishResult::kAccepted);
  std::jthread consumer([&] {
    for (; feed.items.size() < kMessageCount; std::this_thread::yield()) feed.queue.admit_calls(feed.admission);
  });
  for (std::uint64_t sequence = 2; sequence <= kMessageCount; ++sequence) {
    const std::array updates{make_bid(static_cast<Price>(sequence))};
    while (!feed.queue.push_call(make_call(sequence, updates).get_call(), get_time_ns())) std::this_thread::yield();
  }
  consumer.join();
  for (std::uint64_t sequence = 1; sequence <= kMessageCount; ++sequence)
    ASSERT_EQ(feed.items[sequence - 1], AdmittedFeed::Item(sequence, UpdateRun::Numbering::kOneEach, sequence));
}

}  // namespace
}  // namespace furlong
