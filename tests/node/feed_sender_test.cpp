#include "furlong/feed_sender.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "config/config.hpp"
#include "feed/files/market_table.hpp"
#include "feed/live/udp_source.hpp"
#include "feed/trace_helpers.hpp"
#include "feed/wall_clock.hpp"
#include "support/free_ports.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

#if defined(__has_feature)
constexpr bool kHasThreadSanitizer = __has_feature(thread_sanitizer);
constexpr bool kHasSanitizer = kHasThreadSanitizer || __has_feature(address_sanitizer);
#elif defined(__SANITIZE_THREAD__)
constexpr bool kHasThreadSanitizer = true;
constexpr bool kHasSanitizer = true;
#elif defined(__SANITIZE_ADDRESS__)
constexpr bool kHasThreadSanitizer = false;
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasThreadSanitizer = false;
constexpr bool kHasSanitizer = false;
#endif

// Its arrival times start a minute ago, so that a test advances them without waiting.
class FeedSenderTest : public testing::Test {
 protected:
  std::string write_config() {
    const auto ports = find_free_ports();
    return directory_.write_file("cluster.toml", fmt::format(R"(stream = "test"
max_instruments = 2000
max_age = "1s"
network.socket_buffer_bytes = 200_000
hosts = [{{ name = "alpha", address = "127.0.0.1", roles = ["publisher"] }}]
[feed]
source = "udp"
line_a = "0.0.0.0:{}"
line_b = "0.0.0.0:{}"
sender_addresses = ["127.0.0.1"]
session_file = "session"
)",
                                                             ports[0], ports[1]));
  }

  // Returns the updates that arrive, including those behind a jump.
  std::vector<Update> send(const std::vector<Update>& updates, std::int64_t elapsed_ns) {
    result_ = sender_.send(updates, time_ns_ += elapsed_ns);
    std::vector<Update> received;
    batches_.clear();
    for (int poll_count = 0; poll_count < 10; ++poll_count) {
      const std::uint64_t request_count = (*counters_)[Counter::kFeedRepairRequests].get();
      while (const FeedBatch* batch = source_.poll(poll_time_ns_ += kMillisecondNs)) {
        batches_.push_back(*batch);
        received.insert(received.end(), batch->updates.begin(), batch->updates.end());
      }
      if ((*counters_)[Counter::kFeedRepairRequests].get() == request_count) continue;
      std::this_thread::sleep_for(std::chrono::microseconds(100));
      sender_.send_heartbeat(time_ns_ += kFeedHeartbeatIntervalNs);  // It answers the request.
    }
    return received;
  }

  std::vector<UpdateKind> get_refreshed_kinds() {
    std::vector<UpdateKind> kinds;
    for (const Update& update : send({}, kSecondNs)) kinds.push_back(update.kind);
    return kinds;
  }

  TemporaryDirectory directory_;
  Config config_ = load_config(write_config());
  std::unique_ptr<Counters> counters_ = std::make_unique<Counters>();
  UdpSource source_{config_.feed, config_.cluster, config_.cluster.hosts[0], counters_.get()};
  FeedSender sender_{{.config_path = config_.path, .queues_updates = false}};
  std::int64_t poll_time_ns_ = get_time_ns();
  std::int64_t time_ns_ = poll_time_ns_ - 60 * kSecondNs;
  std::vector<Update> opening_{make_definition(0, 0, make_symbol("IBM")), make_quote(0, 0, {1, 2, 3, 4})};
  PublishResult result_{};
  std::vector<FeedBatch> batches_;
};

TEST_F(FeedSenderTest, StampsTheArrivalTimeOnBothLinesAndLimitsHeartbeats) {
  EXPECT_EQ(send(opening_, 0), opening_);
  const FeedBatch first = batches_.at(0);
  EXPECT_LT(std::abs(first.feed_time_ns - time_ns_ - get_wall_offset_ns()), 50 * kMillisecondNs);
  EXPECT_GE(get_wall_time_ns() - first.feed_time_ns, 59 * kSecondNs);
  send({}, kFeedHeartbeatIntervalNs - 1);
  EXPECT_THAT(batches_, testing::IsEmpty());
  send({}, 1);
  EXPECT_EQ(batches_.size(), 2U);
  EXPECT_THAT(batches_,
              testing::Each(testing::FieldsAre(first.session_start_ns, 3, first.feed_time_ns + kFeedHeartbeatIntervalNs,
                                               testing::_, testing::IsEmpty())));
  EXPECT_EQ((*counters_)[Counter::kFeedLineADatagrams].get(), 2U);
  EXPECT_EQ((*counters_)[Counter::kFeedLineBDatagrams].get(), 2U);
}

TEST_F(FeedSenderTest, OneRefreshCycleHasTheWholeState) {
  const std::vector<Update> updates = generate_trace({.instrument_count = 1000, .update_count = 20'000}).updates;
  std::vector<Update> received;
  for (auto begin = updates.begin(); begin != updates.end(); begin += 2000) {
    std::ranges::copy(send({begin, begin + 2000}, 300 * kMillisecondNs), std::back_inserter(received));
  }
  EXPECT_TRUE(compute_state(received) == compute_state(updates));
  EXPECT_GT(std::erase_if(received, [](const Update& update) { return (update.flags & kRefreshFlag) != 0; }), 4000U);
  EXPECT_TRUE(received == updates);
  received = {make_feed_gap(0)};
  for (int index = 0; index < 101; ++index)
    std::ranges::copy(send({}, 10 * kMillisecondNs), std::back_inserter(received));
  EXPECT_TRUE(compute_state(received) == compute_state(updates));
}

TEST_F(FeedSenderTest, RestatesNothingThatAnInvalidUpdateOrAGapCouldHaveChanged) {
  using enum UpdateKind;
  send(opening_, 0);
  EXPECT_THAT(get_refreshed_kinds(), ElementsAre(kDefinition, kStatus, kQuote, kTradeSummary));
  EXPECT_THAT(send({make_status(0, 0, TradingStatus{99}), make_quote(UINT32_MAX, 0, {})}, 1), testing::SizeIs(2));
  EXPECT_EQ(result_, PublishResult::kInvalidStatus);
  EXPECT_THAT(get_refreshed_kinds(), ElementsAre(kDefinition, kQuote, kTradeSummary));

  const std::uint64_t sequence = sender_.get_position().next_sequence;
  EXPECT_EQ(sender_.send(opening_[1], get_wall_time_ns()), PublishResult::kInvalidArrivalTime);
  EXPECT_THAT(send({}, kSecondNs), ElementsAre(make_invalidation(0, 0, 0)));
  EXPECT_GT(batches_.at(0).first_sequence, sequence);
}

TEST_F(FeedSenderTest, HeartbeatAfterAFeedGapShowsTheJumpWithAnUpdate) {
  send(opening_, 0);
  sender_.report_feed_gap();
  EXPECT_THAT(send({}, kMillisecondNs), testing::SizeIs(1));
  EXPECT_EQ(batches_.at(0).first_sequence, 4U);
  EXPECT_THAT(send({}, kMillisecondNs), testing::IsEmpty());
}

TEST_F(FeedSenderTest, FeedGapNeedsNoFurtherCall) {
  send(opening_, 0);
  sender_.report_feed_gap();
  const FeedBatch* batch = nullptr;
  for (const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs; batch == nullptr || batch->updates.empty();
       batch = source_.poll(poll_time_ns_ += kMillisecondNs)) {
    ASSERT_LT(get_time_ns(), deadline_ns);
  }
  EXPECT_EQ(batch->first_sequence, 4U);
}

TEST_F(FeedSenderTest, FeedGapsBeforeTheFirstUpdateSendNoUpdate) {
  for (int count = 0; count < 3; ++count) {
    sender_.report_feed_gap();
    EXPECT_THAT(send({}, kMillisecondNs), testing::IsEmpty());
    EXPECT_EQ(batches_.at(0).first_sequence, 1U);  // Heartbeats at any other can supersede a session too.
  }
  EXPECT_EQ(send(opening_, 0), opening_);
  EXPECT_EQ(batches_.at(0).first_sequence, 4U);
}

TEST_F(FeedSenderTest, EndOfASessionAndOfTheSenderRepeatTheLastPosition) {
  for (const bool is_destroyed : {false, true}) {
    FeedSender sender({.config_path = config_.path});
    ASSERT_EQ(sender.send(opening_, get_time_ns()), PublishResult::kAccepted);
    const auto session_start_ns = static_cast<std::int64_t>(sender.get_position().session_id);
    if (is_destroyed) {
      const FeedSender destroyed_sender = std::move(sender);
    } else {
      sender.end_session();
    }
    const FeedBatch* batch = nullptr;
    for (const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs;
         batch == nullptr || !batch->updates.empty() || batch->session_start_ns != session_start_ns;
         batch = source_.poll(get_time_ns())) {
      ASSERT_LT(get_time_ns(), deadline_ns);
    }
    EXPECT_EQ(batch->first_sequence, 3U);
  }
}

TEST_F(FeedSenderTest, NoHeartbeatOfItsOwnMakesAStateFreshIfAgesCountFromTheArrival) {
  std::ofstream(config_.path, std::ios::app) << "age_from = 'arrival'\n";
  {
    FeedSender sender({.config_path = config_.path, .queues_updates = false});
    ASSERT_EQ(sender.send(opening_, get_time_ns()), PublishResult::kAccepted);
    sender.end_session();
    ASSERT_EQ(sender.send(opening_, get_time_ns()), PublishResult::kAccepted);
  }
  for (const std::int64_t end_ns = get_time_ns() + 20 * kMillisecondNs; get_time_ns() < end_ns;) {
    while (const FeedBatch* batch = source_.poll(get_time_ns())) EXPECT_FALSE(batch->updates.empty());
  }
}

TEST_F(FeedSenderTest, RefreshRepeatsNoTradeWhileTheVolumeIsUnknown) {
  sender_.report_feed_gap();
  send(opening_, 0);
  send({make_trade(0, 0, {1, 300})}, 1);
  EXPECT_THAT(get_refreshed_kinds(), ElementsAre(UpdateKind::kDefinition, UpdateKind::kQuote));
}

TEST_F(FeedSenderTest, RefreshWaitsForTheEndOfAnEventThatSpansCalls) {
  send(opening_, 0);
  Update part = opening_[1];
  part.flags = 0;
  send({part}, 0);
  EXPECT_THAT(get_refreshed_kinds(), testing::IsEmpty());
  EXPECT_THAT(send({opening_[1]}, kSecondNs), ElementsAre(opening_[1]));
  EXPECT_THAT(get_refreshed_kinds(), testing::SizeIs(4));
}

// This stream has no books, so a level is invalid. Its replacement does not end the event.
TEST_F(FeedSenderTest, RefreshWaitsForTheEndOfAnEventThatHasAnInvalidUpdate) {
  send(opening_, 0);
  std::vector<Update> parts{make_trade(0, 0, {2, 4}), make_ask_level(0, 0, {2, 0, 0})};
  std::ranges::for_each(parts, continue_event);
  send(parts, 0);
  EXPECT_EQ(result_, PublishResult::kInvalidKind);
  EXPECT_THAT(send({opening_[1]}, kSecondNs), ElementsAre(opening_[1]));
  EXPECT_THAT(get_refreshed_kinds(), testing::SizeIs(4));
}

TEST_F(FeedSenderTest, RefreshWaitsForTheEndOfTheFirstEvent) {
  sender_.set_event_ends(EventEnds::kFlagged);
  opening_[1].flags = 0;
  send(opening_, 0);
  const std::uint64_t sequence = sender_.get_position().next_sequence;
  send({}, kSecondNs);
  EXPECT_EQ(sender_.get_position().next_sequence, sequence);
  send({make_quote(0, 0, {1, 2, 1, 1})}, 0);
  EXPECT_THAT(get_refreshed_kinds(), testing::SizeIs(4));
}

TEST_F(FeedSenderTest, FirstQuoteWithoutAnEndFlagIsAnErrorUntilTheProgramDeclaresItsEvents) {
  Update quote = make_quote(0, 0, {1, 2, 3, 4});
  quote.flags = 0;
  EXPECT_EQ(sender_.send(make_definition(0, 0, make_symbol("IBM")), get_time_ns()), PublishResult::kAccepted);
  EXPECT_EQ(sender_.send(quote, get_time_ns()), PublishResult::kUndeclaredEventEnds);
  sender_.set_event_ends(EventEnds::kEachMessage);
  EXPECT_EQ(send({quote}, 0).back().flags, kEndOfEventFlag);
}

TEST_F(FeedSenderTest, SymbolMovesDoNotLengthenTheRefreshCycle) {
  for (std::uint32_t index = 0; index < 20; ++index) send({make_definition(index % 2, 0, make_symbol("IBM"))}, 0);
  EXPECT_EQ(std::ranges::count(get_refreshed_kinds(), UpdateKind::kDefinition), 1);
}

TEST_F(FeedSenderTest, AFewHeartbeatsPerMaxAgeCompleteTheRefreshCycle) {
  send(generate_trace({.instrument_count = 1900, .update_count = 5700}).updates, 0);
  const std::uint64_t sequence = sender_.get_position().next_sequence;
  for (int count = 0; count < 3; ++count) send({}, 334 * kMillisecondNs);
  EXPECT_GE(sender_.get_position().next_sequence - sequence, 4U * 1900);
}

TEST_F(FeedSenderTest, OneCallsRefreshFitsTheSocketBuffer) {
  send(generate_trace({.instrument_count = 1900, .update_count = 5700}).updates, 0);
  const std::uint64_t sequence = sender_.get_position().next_sequence;
  send({}, kSecondNs);
  EXPECT_LE((sender_.get_position().next_sequence - sequence) * sizeof(Update), 200'000U);
}

TEST_F(FeedSenderTest, OldFirstInputStillSupersedesASessionThatStartedSince) {
  const std::int64_t other_session_start_ns = get_wall_time_ns() - kSecondNs;
  ASSERT_EQ(send(opening_, 0), opening_);
  EXPECT_GT(batches_.at(0).session_start_ns, other_session_start_ns);
  EXPECT_LT(batches_.at(0).feed_time_ns, other_session_start_ns - 50 * kSecondNs);
}

TEST_F(FeedSenderTest, TheNextSessionIsLaterAndHasNoInstruments) {
  send(opening_, 0);
  const FeedBatch first = batches_.at(0);
  sender_.end_session();
  EXPECT_THAT(get_refreshed_kinds(), testing::IsEmpty());
  std::erase_if(batches_, [&](const FeedBatch& batch) { return batch.session_start_ns == first.session_start_ns; });
  EXPECT_GT(batches_.at(0).session_start_ns, first.session_start_ns);
  EXPECT_EQ(batches_.at(0).first_sequence, 1U);
}

TEST(FeedSender, NewBooksAndUserValuesCauseNoPageFaults) {
  if (kHasSanitizer) GTEST_SKIP() << "a sanitizer's shadow memory has page faults of its own";
  constexpr std::uint32_t kInstrumentCount = 60'000;
  const TemporaryDirectory directory;
  FeedSender sender(
      {.config_path = directory.write_file("cluster.toml", fmt::format(R"(stream = "test"
max_instruments = {}
book_depth = 5
user_kind_count = 1
hosts = [{{ name = "alpha", address = "127.0.0.1", roles = ["publisher"] }}]
feed = {{ source = "udp", line_a = "0.0.0.0:{}", sender_addresses = ["127.0.0.1"], session_file = "session" }}
)",
                                                                       kInstrumentCount, find_free_ports()[0])),
       .queues_updates = false});
  const std::int64_t time_ns = get_time_ns();
  const auto send_book = [&](std::uint32_t instrument_id) {
    Update user_value = make_quote(instrument_id, 0, {});
    user_value.kind = UpdateKind{16};
    EXPECT_EQ(sender.send(std::array{make_book_reset(instrument_id, 0, {5, 0}), user_value}, time_ns),
              PublishResult::kAccepted);
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  const std::int64_t fault_count = send_book(0);
  EXPECT_LT(send_book(kInstrumentCount - 1) - fault_count, 10);
}

// With the default options. A quote's source time is its index.
class QueuingFeedSenderTest : public FeedSenderTest {
 protected:
  void send_quotes(std::int64_t end_index, std::size_t quotes_per_call = 1) {
    for (std::vector<Update> quotes(quotes_per_call); sent_count_ != end_index;) {
      for (Update& quote : quotes) quote = make_quote(0, sent_count_++, {});
      ASSERT_EQ(queuing_sender_->send(quotes, get_time_ns()), PublishResult::kAccepted);
    }
  }

  // The source's clock is slow, so that it does not abandon a repair while the sender's thread is descheduled.
  bool poll_quotes() {
    constexpr std::int64_t kClockDivisor = 200;
    const FeedBatch* const batch = source_.poll(poll_time_ns_ + (get_time_ns() - poll_time_ns_) / kClockDivisor);
    if (batch == nullptr) return false;
    EXPECT_EQ(batch->first_sequence, received_count_ + 1);
    EXPECT_GE(batch->feed_time_ns, feed_time_ns_);
    feed_time_ns_ = batch->feed_time_ns;
    EXPECT_TRUE(std::ranges::all_of(batch->updates,
                                    [&](const Update& update) { return update.source_time_ns == received_count_++; }));
    return true;
  }

  void receive_quotes(std::int64_t end_index) {
    for (const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs;
         received_count_ != end_index && !HasFailure();) {
      ASSERT_LT(get_time_ns(), deadline_ns) << "received_count=" << received_count_
                                            << " datagram_count=" << (*counters_)[Counter::kFeedLineADatagrams].get();
      poll_quotes();
    }
  }

  std::unique_ptr<FeedSender> queuing_sender_ = std::make_unique<FeedSender>(FeedSenderOptions{config_.path});
  std::int64_t sent_count_ = 0;
  std::int64_t received_count_ = 0;
  std::int64_t feed_time_ns_ = 0;
};

TEST_F(QueuingFeedSenderTest, BatchesFastCallsAndSendsTheLastWithoutAFurtherCall) {
  // The socket's buffer holds about 480 datagrams, and no further call would reveal its overflow.
  for (std::int64_t end_index = 250; end_index <= 3000; end_index += 250) {
    send_quotes(end_index);
    receive_quotes(end_index);
  }
  if (kHasThreadSanitizer) return;  // A call can then take as long as a send, and is rightly sent at once.
  EXPECT_LT((*counters_)[Counter::kFeedLineADatagrams].get(), 1500U);
}

TEST_F(QueuingFeedSenderTest, RepairsAnOverflowWithoutAFurtherCall) {
  send_quotes(300'000, 1000);  // Under a sanitizer, single calls would outlast DatagramHistory::kMaxAgeNs.
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  while (poll_quotes() || source_.has_backlog()) continue;
  send_quotes(300'001);  // It reveals the loss.
  receive_quotes(300'001);
  EXPECT_GT((*counters_)[Counter::kFeedRepairDatagrams].get(), 0U);
}

TEST_F(QueuingFeedSenderTest, DestructorSendsTheQueue) {
  send_quotes(100);
  queuing_sender_.reset();
  receive_quotes(100);
}

TEST_F(QueuingFeedSenderTest, ChildOfForkContinuesTheSessionAndExitSendsTheQueue) {
  if (kHasSanitizer) GTEST_SKIP() << "the sanitizers report the parent's threads in the child";
  send_quotes(50);
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    send_quotes(100);
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  receive_quotes(100);
}

TEST_F(QueuingFeedSenderTest, ChildOfForkRepairsEveryOverflowWhileItsParentWaits) {
  if (kHasSanitizer) GTEST_SKIP() << "the sanitizers report the parent's threads in the child";
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    // The parent's prober thread does not exist here, and nothing waits for it.
    for (std::int64_t end_index = 300'001; end_index < 2'000'000 && !HasFailure(); end_index += 300'001) {
      send_quotes(end_index - 1, 1000);
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      while (poll_quotes() || source_.has_backlog()) continue;
      send_quotes(end_index);  // It reveals the loss.
      receive_quotes(end_index);
    }
    std::fflush(nullptr);
    _exit(HasFailure() || (*counters_)[Counter::kFeedRepairDatagrams].get() == 0 ? 1 : 0);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST_F(QueuingFeedSenderTest, SignalHandlerMayExitInsideACall) {
  if (kHasSanitizer) GTEST_SKIP() << "the sanitizers report the parent's threads in the child";
  send_quotes(1);
  std::fflush(nullptr);
  for (useconds_t delay_us = 3000; delay_us < 3500; delay_us += 50) {
    const pid_t child = fork();
    if (child == 0) {
      static FeedSender sender = std::move(*queuing_sender_);
      const std::vector<Update> updates(40'000, opening_[1]);  // More than the queue takes.
      static_cast<void>(sender.send(updates, get_time_ns()));
      static_cast<void>(std::signal(SIGALRM, [](int) {
        static_cast<void>(std::signal(SIGALRM, SIG_DFL));
        sigset_t signals{};
        pthread_sigmask(SIG_SETMASK, &signals, nullptr);
        alarm(20);
        std::exit(0);  // NOLINT(concurrency-mt-unsafe,bugprone-signal-handler)
      }));
      ualarm(delay_us, 0);
      while (true) static_cast<void>(sender.send(updates, get_time_ns()));
    }
    int status = -1;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace furlong
