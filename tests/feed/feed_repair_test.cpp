#include <deque>
#include <map>
#include <random>

#include "feed/live/live_format.hpp"
#include "feed/live/repair_client.hpp"
#include "feed/live/repair_server.hpp"
#include "feed/trace_helpers.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kStartNs = 1'700'000'000 * kSecondNs;  // The wall clock at virtual time 0.
constexpr std::int64_t kStepNs = 100 * kMicrosecondNs;
constexpr std::int64_t kHoldNs = 2 * kMillisecondNs;
constexpr std::size_t kDatagramSize = 1472;
constexpr Endpoint kSender{1, 1};
constexpr Endpoint kPublisher{2, 2};

constexpr Endpoint kOtherSender{9, 9};  // It answers nothing.

using Bytes = std::vector<std::byte>;

// A link of limited speed behind a queue that drops what does not fit, however small.
struct Bottleneck {
  // When a datagram of `size` bytes has passed it.
  [[nodiscard]] std::optional<std::int64_t> add_datagram(std::size_t size, std::int64_t now_ns) {
    if (bytes_per_second == 0) return now_ns;
    while (!departures_ns.empty() && departures_ns.front() <= now_ns) departures_ns.pop_front();
    if (departures_ns.size() == max_datagram_count) return std::nullopt;
    passed_bytes += size;
    const std::int64_t start_ns = departures_ns.empty() ? now_ns : departures_ns.back();
    return departures_ns.emplace_back(start_ns + static_cast<std::int64_t>(size) * kSecondNs / bytes_per_second);
  }
  [[nodiscard]] std::int64_t get_max_delay_ns() const {
    return bytes_per_second == 0 ? 0
                                 : static_cast<std::int64_t>(max_datagram_count) * 9000 * kSecondNs / bytes_per_second;
  }

  std::int64_t bytes_per_second = 0;  // 0: unlimited.
  std::size_t max_datagram_count = 160;
  std::size_t passed_bytes = 0;
  std::deque<std::int64_t> departures_ns;
};

// One direction of a path, in virtual time.
struct Link final : DatagramSink {
  Link(const std::int64_t& clock_ns, Bottleneck& shared_link) : now_ns(clock_ns), bottleneck(shared_link) {}

  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    sent_bytes += batch.bytes.size();
    visit_datagrams(batch, [&](std::span<const std::byte> bytes) {
      last_datagram.assign(bytes.begin(), bytes.end());
      const std::optional<std::int64_t> departure_ns = bottleneck.add_datagram(bytes.size(), now_ns);
      if (random() % 100 >= loss_percent && bytes.size() <= max_size && departure_ns)
        datagrams.emplace(*departure_ns + delay_ns + static_cast<std::int64_t>(random() % jitter_ns), last_datagram);
    });
    return batch.bytes.size();
  }

  [[nodiscard]] std::optional<Bytes> take_datagram() {
    if (datagrams.empty() || datagrams.begin()->first > now_ns) return std::nullopt;
    return std::move(datagrams.extract(datagrams.begin()).mapped());
  }

  const std::int64_t& now_ns;
  Bottleneck& bottleneck;
  std::mt19937_64 random;
  std::int64_t delay_ns = kMillisecondNs;
  std::uint64_t jitter_ns = 1;
  std::uint64_t loss_percent = 0;
  std::size_t max_size = SIZE_MAX;
  std::size_t sent_bytes = 0;
  Bytes last_datagram;
  std::multimap<std::int64_t, Bytes> datagrams;
};

// A sender and a publisher. Each update's source time is its sequence.
struct FeedPath {
  explicit FeedPath(std::size_t retained_bytes = 1U << 20U, std::size_t hold_capacity = 4096,
                    std::int64_t listen_start_ns = 0, std::size_t max_datagram_size = kDatagramSize)
      : datagram_size(max_datagram_size),
        server(options, retained_bytes),
        arbiter(
            kHoldNs, [] { return kStartNs; }, hold_capacity, listen_start_ns) {}

  // Without updates, a heartbeat.
  void send_updates(std::size_t count) {
    std::vector<Update> updates;
    while (updates.size() != count) {
      const std::uint64_t sequence = end_sequence + updates.size();
      const std::uint64_t bits = has_random_prices ? sequence * sequence * 0x9E37'79B9'7F4A'7C15 : 0;
      updates.push_back(make_trade(bits >> 48U, static_cast<std::int64_t>(sequence),
                                   {.price = static_cast<std::int64_t>(bits >> 16U & 0xFFFF'FFFF),
                                    .size = static_cast<std::uint32_t>(bits >> 8U & 0xFFFF)}));
    }
    FeedBatch message{kStartNs, std::exchange(end_sequence, end_sequence + count), kStartNs + now_ns, 0, updates};
    do {
      const DatagramBatch batch = encoder.encode_batch(message);
      line.send(kPublisher, batch);
      server.retain_batch(batch, now_ns);
    } while (!message.updates.empty());
  }

  void send_other_datagram(std::int64_t session_start_ns, std::uint64_t first_sequence, std::size_t update_count) {
    const std::vector<Update> updates(update_count, make_trade(0, 0, {}));
    FeedBatch message{session_start_ns, first_sequence, session_start_ns + now_ns, 0, updates};
    line.send(kPublisher, encoder.encode_batch(message));
  }

  void lose_updates(std::size_t count) {
    const std::uint64_t loss_percent = std::exchange(line.loss_percent, 100);
    send_updates(count);
    line.loss_percent = loss_percent;
  }

  void run_steps(std::int64_t duration_ns, std::size_t updates_per_step = 0) {
    for (const std::int64_t end_ns = now_ns + duration_ns; now_ns < end_ns; now_ns += kStepNs) {
      if (now_ns >= sender_resume_ns) {
        send_updates(updates_per_step);
        while (const auto bytes = requests.take_datagram()) server.add_request(*bytes, kSender, answers);
        while (const auto bytes = second_requests.take_datagram())
          server.add_request(*bytes, kPublisher, second_answers);
        server.send_repairs(now_ns);
      }
      if (now_ns >= publisher_resume_ns) poll_publisher();
    }
  }

  // The arrival bound is the time of its previous poll.
  void poll_publisher() {
    FeedBatch datagram;
    for (const std::size_t line_index : {0, 1}) {
      while (const auto bytes = (line_index == 0 ? answers : second_answers).take_datagram()) {
        client.add_status(line_index, *bytes, now_ns);
        if (decoder.decode_datagram(*bytes, datagram) != FeedDropReason::kNone) continue;
        client.record_repair(datagram, now_ns);
        datagram.arrival_time_ns = arrival_bound_ns;
        static_cast<void>(arbiter.add_datagram(datagram, now_ns, true));
        take_messages();
      }
    }
    bool is_blocked = false;
    while (!is_blocked && !line.datagrams.empty() && line.datagrams.begin()->first <= now_ns) {
      ASSERT_EQ(decoder.decode_datagram(line.datagrams.begin()->second, datagram), FeedDropReason::kNone);
      client.record_offer(0, datagram.session_start_ns == kStartNs ? kSender : kOtherSender, datagram.session_start_ns,
                          now_ns);
      if (has_second_line) client.record_offer(1, kSender, datagram.session_start_ns, now_ns);
      datagram.arrival_time_ns = arrival_bound_ns;
      is_blocked = arbiter.add_datagram(datagram, now_ns) == LineArbiter::Result::kRetry;
      if (!is_blocked) line.datagrams.erase(line.datagrams.begin());
      take_messages();
    }
    if (!is_blocked) arrival_bound_ns = now_ns;
    take_messages();
    if (const auto request = client.make_request(now_ns); request && request->destination == kSender)
      (request->line_index == 0 ? requests : second_requests).send(request->destination, {request->bytes});
  }

  void take_messages() {
    while (const FeedBatch* message = arbiter.take_message(now_ns)) {
      if (message->session_start_ns != kStartNs) continue;
      if (!message->updates.empty() || message->first_sequence == next_sequence) arbiter.confirm_message();
      if (message->updates.empty()) {
        heartbeat_sequence = message->first_sequence;
        continue;
      }
      // No later than its first copy would have arrived.
      ASSERT_LE(message->arrival_time_ns, message->feed_time_ns - kStartNs + line.delay_ns +
                                              static_cast<std::int64_t>(line.jitter_ns) +
                                              downstream.get_max_delay_ns());
      max_delay_ns = std::max(max_delay_ns, now_ns - (message->feed_time_ns - kStartNs));
      ASSERT_GE(message->first_sequence, next_sequence);
      if (message->first_sequence != next_sequence) gaps.push_back({next_sequence, message->first_sequence});
      next_sequence = message->first_sequence;
      for (const Update& update : message->updates) ASSERT_EQ(update.source_time_ns, next_sequence++);
    }
  }

  [[nodiscard]] bool is_complete() const { return next_sequence == end_sequence && gaps.empty(); }

  std::size_t datagram_size;
  bool has_random_prices = false;  // An update then takes about 10 bytes.
  std::int64_t now_ns = 0;
  EnvelopeOptions options{
      "test", std::make_shared<KeyStore>(kFeedKeyPurpose, "test", [] { return std::vector<SecretKey>(1); })};
  Bottleneck downstream;
  Bottleneck upstream;
  Link line{now_ns, downstream};
  Link requests{now_ns, upstream};
  Link answers{now_ns, downstream};
  bool has_second_line = false;  // It carries only repairs.
  Link second_requests{now_ns, upstream};
  Link second_answers{now_ns, downstream};

  FeedEncoder encoder{options, datagram_size, true};
  FeedRepairServer server;
  std::uint64_t end_sequence = 1;
  std::int64_t sender_resume_ns = 0;

  FeedDecoder decoder{options};
  LineArbiter arbiter;
  FeedRepairClient client{options, datagram_size, arbiter};
  std::int64_t publisher_resume_ns = 0;
  std::int64_t arrival_bound_ns = 0;
  std::uint64_t next_sequence = 1;
  std::uint64_t heartbeat_sequence = 0;
  std::int64_t max_delay_ns = 0;  // From an update's send until its release.
  std::vector<Range> gaps;
};

class FeedRepairTest : public testing::Test, protected FeedPath {
 protected:
  FeedRepairTest() { run_steps(5 * kMillisecondNs); }
};

TEST_F(FeedRepairTest, HeartbeatRevealsATailLossAndDoesNotPassIt) {
  lose_updates(500);
  run_steps(2 * kMillisecondNs);
  EXPECT_EQ(heartbeat_sequence, 1U);
  run_steps(4 * kMillisecondNs);
  EXPECT_TRUE(is_complete());
  EXPECT_EQ(heartbeat_sequence, 501U);
}

// Idle senders have later sessions, some with a reported gap or an impossible start. Superseded ones have holes.
TEST(FeedRepair, IdleAndSupersededSendersChangeNeitherTheUpdatesNorTheirDelay) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    std::array<std::int64_t, 2> max_delays_ns{};
    for (const bool has_other_senders : {false, true}) {
      std::mt19937_64 random(seed);
      FeedPath path;
      path.run_steps(5 * kMillisecondNs, 1);
      const std::uint64_t sender_count = 1 + seed % 8;
      for (std::uint64_t step = 0; step < 300; ++step) {
        const auto index = static_cast<std::int64_t>(1 + random() % sender_count);
        const std::int64_t idle_start_ns = kStartNs + (index == 5 ? 3600 * kSecondNs : index);
        if (has_other_senders && (index + seed) % 2 == 0) path.send_other_datagram(kStartNs - index, 1 + 3 * step, 2);
        if (has_other_senders && (index + seed) % 2 != 0) path.send_other_datagram(idle_start_ns, 1 + index / 3, 0);
        if (random() % 20 == 0) path.lose_updates(1 + random() % 100);
        path.run_steps(kMillisecondNs, random() % 3);
      }
      path.run_steps(20 * kMillisecondNs);
      ASSERT_TRUE(path.is_complete()) << "seed=" << seed;
      max_delays_ns[has_other_senders ? 1 : 0] = path.max_delay_ns;
    }
    ASSERT_LE(max_delays_ns[1], max_delays_ns[0] + kMillisecondNs) << "seed=" << seed;
  }
}

TEST(FeedRepair, FirstLossAfterAnAcceptedHeartbeatIsRepaired) {
  FeedPath path(1U << 20U, 4096, kSecondNs);
  path.arrival_bound_ns = path.now_ns = 2 * kSecondNs;
  path.next_sequence = path.end_sequence = 500;  // As in the segment of a restarted publisher.
  path.run_steps(5 * kMillisecondNs);
  path.lose_updates(10);
  path.run_steps(20 * kMillisecondNs, 1);
  path.run_steps(5 * kMillisecondNs);
  EXPECT_TRUE(path.is_complete());
}

TEST_F(FeedRepairTest, LastUpdatesOfASessionAreRepairedAfterTheNextOneHasStarted) {
  lose_updates(10);
  send_updates(0);
  for (const std::int64_t start_ns : {kStartNs + 1, kStartNs + 2}) {
    FeedBatch heartbeat{start_ns, 1, start_ns};
    server.retain_batch(encoder.encode_batch(heartbeat), now_ns);
    send_other_datagram(start_ns, 1, 0);
  }
  for (int count = 0; count < 100; ++count, now_ns += kStepNs) {
    while (const auto bytes = requests.take_datagram()) server.add_request(*bytes, kSender, answers);
    server.send_repairs(now_ns);
    poll_publisher();
  }
  EXPECT_TRUE(is_complete());
}

TEST_F(FeedRepairTest, DeadLineDelaysNoGapThatTheOtherHasRefused) {
  client.record_offer(1, kOtherSender, kStartNs, now_ns);
  run_steps(2 * kSecondNs);
  ++end_sequence;
  run_steps(20 * kMillisecondNs, 1);
  EXPECT_EQ(gaps.size(), 1U);
}

TEST_F(FeedRepairTest, HoleEndsIfNoRequestCanBeSentAlthoughTheFeedContinues) {
  lose_updates(1);
  const std::vector updates{make_trade(0, 2, {})};
  client.record_offer(0, kSender, kStartNs, now_ns);
  ASSERT_EQ(arbiter.add_datagram({kStartNs, 2, kStartNs + now_ns, now_ns, updates}, now_ns),
            LineArbiter::Result::kConsumed);
  ASSERT_TRUE(client.make_request(now_ns));
  client.remove_sender(0, kSender);
  client.record_offer(0, kSender, kStartNs, now_ns);
  EXPECT_FALSE(client.is_active());
}

TEST(FeedRepair, FirstDatagramOfASessionIsRepaired) {
  FeedPath path;
  path.lose_updates(10);
  path.run_steps(10 * kMillisecondNs);
  EXPECT_TRUE(path.is_complete());
}

TEST_F(FeedRepairTest, SequencesThatWereNeverSentAreAGapWithoutTheAnswerTimeout) {
  lose_updates(10);
  end_sequence += 5;
  lose_updates(10);
  run_steps(8 * kMillisecondNs, 1);
  EXPECT_THAT(gaps, testing::ElementsAre(Range{11, 16}));
}

TEST_F(FeedRepairTest, OverwrittenDatagramsAreOneGapAndCostNoRepair) {
  lose_updates(1'000'000);
  run_steps(4 * kMillisecondNs, 1);
  EXPECT_THAT(gaps, testing::ElementsAre(Range{1, 1'000'001}));
  EXPECT_EQ(answers.sent_bytes, sizeof(FeedRepairMessage));
}

TEST_F(FeedRepairTest, SilentSenderDelaysOnlyTheFirstGapUntilItAnswersAgain) {
  requests.loss_percent = 100;
  lose_updates(1);
  run_steps(FeedRepairClient::kAnswerTimeoutNs - 10 * kMillisecondNs);
  send_updates(1);
  run_steps(5 * kMillisecondNs);
  EXPECT_THAT(gaps, testing::IsEmpty());
  run_steps(30 * kMillisecondNs);
  EXPECT_THAT(gaps, testing::SizeIs(1));
  requests.loss_percent = 0;
  answers.delay_ns = 5 * kMillisecondNs;
  lose_updates(1);
  run_steps(2 * kHoldNs, 1);
  EXPECT_THAT(gaps, testing::SizeIs(2));
  run_steps(50 * kMillisecondNs, 1);
  lose_updates(1);
  run_steps(50 * kMillisecondNs, 1);
  run_steps(5 * kMillisecondNs);
  EXPECT_THAT(gaps, testing::SizeIs(2));
  EXPECT_EQ(next_sequence, end_sequence);
}

TEST_F(FeedRepairTest, StatusesWithoutRepairsDelayOnlyTheFirstGap) {
  answers.max_size = sizeof(FeedRepairMessage);
  lose_updates(1);
  send_updates(1);
  run_steps(FeedRepairClient::kAnswerTimeoutNs + 50 * kMillisecondNs);
  for (std::size_t gap_count = 1; gap_count < 5; ++gap_count) {
    EXPECT_THAT(gaps, testing::SizeIs(gap_count));
    lose_updates(1);
    run_steps(2 * kHoldNs, 1);
  }
}

TEST_F(FeedRepairTest, LineThatDropsOnlyLargeDatagramsYieldsToTheOther) {
  has_second_line = has_random_prices = true;
  answers.max_size = 1000;
  lose_updates(300);
  run_steps(20 * kMillisecondNs);
  EXPECT_TRUE(is_complete());
}

TEST_F(FeedRepairTest, LineThatDropsEveryRepairGetsOneDatagramForEachFurtherRequest) {
  has_random_prices = true;
  answers.max_size = sizeof(FeedRepairMessage);
  lose_updates(20'000);
  run_steps(100 * kMillisecondNs);
  EXPECT_LT(answers.sent_bytes, 2 * line.sent_bytes);
}

TEST_F(FeedRepairTest, PauseOfThePublisherDoesNotCountAsTheSendersSilence) {
  requests.loss_percent = 100;
  lose_updates(1);
  run_steps(5 * kMillisecondNs, 1);
  publisher_resume_ns = now_ns + kSecondNs;
  run_steps(kSecondNs);
  requests.loss_percent = 0;
  run_steps(30 * kMillisecondNs);
  EXPECT_TRUE(is_complete());
}

TEST(FeedRepair, PublisherThatStartsInsideASessionRequestsNoEarlierUpdate) {
  FeedPath path(1U << 20U, 4096, 5 * kMillisecondNs);
  path.lose_updates(10);
  path.now_ns = path.arrival_bound_ns = 5 * kMillisecondNs;
  path.run_steps(2 * kHoldNs, 1);
  EXPECT_THAT(path.gaps, testing::ElementsAre(Range{1, 11}));
  EXPECT_EQ(path.requests.sent_bytes, 0U);
}

TEST_F(FeedRepairTest, NoUpdateFromBeforeAResetIsRequested) {
  run_steps(5 * kMillisecondNs, 1);
  arbiter.forget_positions();
  run_steps(10 * kMillisecondNs, 1);
  run_steps(5 * kMillisecondNs);
  EXPECT_TRUE(is_complete());
  EXPECT_EQ(requests.sent_bytes, 0U);
}

TEST_F(FeedRepairTest, ReplayedRedirectedAndForgedRequestsGetNoRepair) {
  lose_updates(5000);
  run_steps(10 * kMillisecondNs);
  ASSERT_TRUE(is_complete());
  const auto count_answer_bytes = [&](std::span<const std::byte> request, const Endpoint& source) {
    Link sink(now_ns, downstream);
    server.add_request(request, source, sink);
    while (server.has_requests()) server.send_repairs(now_ns += kStepNs);
    return sink.sent_bytes;
  };
  EXPECT_EQ(count_answer_bytes(requests.last_datagram, kSender), 0U);
  FeedRepairRanges ranges;
  FeedRepairCodec codec(options);
  const FeedRepairMessage request = codec.decode_request(requests.last_datagram, ranges).value_or(FeedRepairMessage{});
  const std::span<const std::byte> bytes = codec.encode_message(request, ranges.get_span());
  EXPECT_LT(count_answer_bytes(bytes, {kSender.address, 9}), bytes.size());
  EXPECT_LT(count_answer_bytes(bytes, {9, kSender.port}), bytes.size());
  EXPECT_EQ(count_answer_bytes(FeedRepairCodec({"test"}).encode_message(request, ranges.get_span()), kSender), 0U);
  EXPECT_GT(count_answer_bytes(bytes, kSender), 5000U);
}

TEST(FeedRepair, LongHoleIsRepairedWithinTheRateLimitAlsoWhenTheHoldIsFull) {
  FeedPath path(16U << 20U, 64);
  path.requests.delay_ns = path.answers.delay_ns = 0;
  path.run_steps(5 * kMillisecondNs);
  path.lose_updates(1'000'000);
  const std::size_t lost_bytes = path.line.sent_bytes;
  path.run_steps(10 * kMillisecondNs, 100);
  EXPECT_LT(path.answers.sent_bytes, FeedRepairServer::kBytesPerSecond / 100 + 3 * kMaxBytesPerSend);
  path.run_steps(200 * kMillisecondNs);
  EXPECT_TRUE(path.is_complete());
  EXPECT_LT(path.answers.sent_bytes, lost_bytes * 11 / 10);
}

// 2M updates/s are 20 MB/s here, and a burst 100 MB/s.
class NarrowFeedPath : public testing::Test, protected FeedPath {
 protected:
  NarrowFeedPath() : FeedPath(32U << 20U, LineArbiter::kDefaultCapacity, 0, 8972) { has_random_prices = true; }
};

TEST_F(NarrowFeedPath, CatchesUpAfterABurstOfTwiceItsRateAndCarriesNothingTwice) {
  downstream.bytes_per_second = 45'000'000;
  run_steps(100 * kMillisecondNs, 1000);
  run_steps(300 * kMillisecondNs, 200);
  run_steps(10 * kMillisecondNs);
  EXPECT_TRUE(is_complete());
  EXPECT_LT(downstream.passed_bytes, line.sent_bytes * 11 / 10);
}

TEST_F(NarrowFeedPath, StatusesThatAShortQueueDropsDoNotStallTheRepair) {
  downstream.bytes_per_second = 45'000'000;
  downstream.max_datagram_count = 32;
  for (int count = 0; count < 2; ++count) {
    run_steps(100 * kMillisecondNs, 1000);
    run_steps(400 * kMillisecondNs, 200);
  }
  run_steps(10 * kMillisecondNs);
  EXPECT_TRUE(is_complete());
  EXPECT_LT(max_delay_ns, 320 * kMillisecondNs);
}

TEST_F(NarrowFeedPath, OutageInABurstDelaysNoUpdateByTwiceItsDuration) {
  constexpr std::int64_t kOutageNs = 30 * kMillisecondNs;
  downstream.bytes_per_second = 110'000'000;
  run_steps(20 * kMillisecondNs, 200);
  line.loss_percent = 100;
  run_steps(kOutageNs, 1000);
  line.loss_percent = 0;
  run_steps(70 * kMillisecondNs, 1000);
  run_steps(200 * kMillisecondNs);
  ASSERT_TRUE(is_complete());
  test_support::expect_failure("narrow-feed-path", [&] { EXPECT_LT(max_delay_ns, 2 * kOutageNs); });
}

// The queue drops nothing, so a timeout never means a loss.
TEST(FeedRepair, DeepQueueCarriesAHoleLessThanTwiceAndWithinASecond) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    FeedPath path(32U << 20U, LineArbiter::kDefaultCapacity);
    path.has_random_prices = true;
    path.has_second_line = seed % 2 == 0;
    path.downstream = {.bytes_per_second = static_cast<std::int64_t>(10 + random() % 40) * 1'000'000,
                       .max_datagram_count = 45'000};
    path.requests.delay_ns = path.second_requests.delay_ns =
        static_cast<std::int64_t>(random() % (seed % 3 == 0 ? 100 : 3)) * kMillisecondNs;
    path.run_steps(10 * kMillisecondNs, 20);
    const std::size_t start_bytes = path.line.sent_bytes;
    path.line.loss_percent = 100;
    path.run_steps(static_cast<std::int64_t>(50 + random() % 450) * kMillisecondNs, 20);
    path.line.loss_percent = 0;
    const std::size_t lost_bytes = path.line.sent_bytes - start_bytes;
    path.run_steps(900 * kMillisecondNs, 20);
    path.run_steps(10 * kMillisecondNs);
    EXPECT_TRUE(path.is_complete()) << "seed=" << seed;
    EXPECT_LT(path.answers.sent_bytes + path.second_answers.sent_bytes, 2 * lost_bytes) << "seed=" << seed;
  }
}

// Another publisher's live data shares the queue.
TEST(FeedRepair, LongRepairKeepsTheQueueShort) {
  FeedPath path(32U << 20U, LineArbiter::kDefaultCapacity);
  path.has_random_prices = true;
  path.run_steps(10 * kMillisecondNs, 20);
  path.lose_updates(600'000);
  path.downstream = {.bytes_per_second = 12'500'000, .max_datagram_count = 45'000};
  std::int64_t max_queue_delay_ns = 0;
  for (int count = 0; count < 1000; ++count) {
    path.run_steps(kMillisecondNs, 2);
    max_queue_delay_ns = std::max(max_queue_delay_ns, path.downstream.departures_ns.back() - path.now_ns);
  }
  path.run_steps(10 * kMillisecondNs);
  EXPECT_TRUE(path.is_complete());
  EXPECT_LT(max_queue_delay_ns, 40 * kMillisecondNs);
}

TEST(FeedRepair, LossReorderingOutagesAndPausesCauseNoGap) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    FeedPath path(4U << 20U, seed % 2 == 0 ? 256 : 8192);
    path.run_steps(5 * kMillisecondNs);
    const std::array links{&path.line, &path.requests, &path.answers};
    const std::uint64_t loss_percent = random() % 30;
    for (Link* link : links) {
      link->random.seed(random());
      link->delay_ns = static_cast<std::int64_t>(random() % (5 * kMillisecondNs));
      link->jitter_ns = 1 + random() % kMillisecondNs;
    }
    for (int phase = 0; phase < 6; ++phase) {
      const auto duration_ns =
          static_cast<std::int64_t>(10 + random() % 290) * kMillisecondNs / (phase % 3 == 0 ? 1 : 5);
      for (Link* link : links) link->loss_percent = phase % 2 == 0 && random() % 3 == 0 ? 100 : loss_percent;
      if (phase % 2 == 0 && random() % 3 == 0) path.sender_resume_ns = path.now_ns + duration_ns;
      if (random() % 3 == 0) path.publisher_resume_ns = path.now_ns + duration_ns;
      path.run_steps(duration_ns, random() % 20);
    }
    path.run_steps(kSecondNs);
    ASSERT_TRUE(path.is_complete() && !HasFailure())
        << "seed=" << seed << " gap_count=" << path.gaps.size() << " next_sequence=" << path.next_sequence
        << " end_sequence=" << path.end_sequence;
  }
}

}  // namespace
}  // namespace furlong
