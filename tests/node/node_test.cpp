// The drivers, with real sockets on loopback and real segment files.

#include "node/node.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

#include "feed/wall_clock.hpp"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "metrics/statistics_file.hpp"
#include "node/host_sockets.hpp"
#include "protocol/batch_encoder.hpp"
#include "segment/segment_file.hpp"
#include "support/child_process.hpp"

namespace furlong {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// An unsequenced feed has no default status or volume.
std::vector<Update> make_listing(std::uint32_t instrument_id, std::string_view symbol) {
  return {make_definition(instrument_id, 0, Symbol::parse(symbol).value_or(Symbol{})),
          make_status(instrument_id, 0, TradingStatus::kTrading),
          make_trade_summary(instrument_id, 0, {{kNoPrice, 0}, 0})};
}

class NodeTest : public ::testing::TestWithParam<TransportKind> {
 protected:
  // The addresses and groups contain the process id, so that parallel runs share none.
  NodeTest() : directory_(::testing::TempDir() + "furlong-node-test-" + std::to_string(getpid())) {
    const std::uint32_t suffix = (static_cast<std::uint32_t>(getpid()) % 0xFFFFFU + 0x1000U) << 2U;
    const auto make_host = [&](const char* name, std::uint32_t number) {
      return HostConfig{.name = name,
                        .address = 0x7F00'0000 + suffix + number,
                        .is_publisher = number == 1,
                        .is_recovery = number == 1,
                        .directory = directory_ / name,
                        .ring_slots = 1U << 14U,
                        .idle_strategy = IdleStrategy::kSleep};
    };
    config_ = {.stream = "test",
               .max_instruments = 16,
               .max_age_ns = kSecondNs,
               .hosts = {make_host("alpha", 1), make_host("beta", 2)},
               .transport = GetParam(),
               .live_group = 0xEF00'0000 + suffix,
               .repair_group = 0xEF00'0001 + suffix,
               .socket_buffer_bytes = 200'000,
               .reorder_window_updates = 1U << 12U,
               .feed_clock = FeedClock::kArrival};
  }
  // A running node would create its statistics file again.
  ~NodeTest() override {
    publisher_.reset();
    receiver_.reset();
    recovery_.reset();
    std::filesystem::remove_all(directory_);
  }

  void start_cluster() {
    recovery_ = make_recovery_node(config_, config_.hosts[0]);
    receiver_ = make_receiver_node(config_, config_.hosts[1]);
    publisher_.emplace(config_, "alpha");
    subscriber_.emplace(SubscriberOptions{.stream = config_.stream, .directory = config_.hosts[1].directory});
    ASSERT_EQ(publisher_->publish(make_listing(0, "IBM"), get_time_ns()), PublishResult::kAccepted);
    ASSERT_TRUE(poll_until([&] { return subscriber_->get_status() == Status::kLive; }));
    // The recovery server alone can make the host live, before the sender thread has noticed the epoch.
    ASSERT_TRUE(poll_until([&] { return publisher_->get_counters()[Counter::kLiveBytesSent].get() != 0; }));
  }

  bool poll_until(const std::function<bool()>& is_done) {
    struct Handler {
      void on_status(Status /*status*/) {}
    } handler;
    for (const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs; get_time_ns() < deadline_ns;) {
      if (publisher_) publisher_->publish_heartbeat(get_time_ns());
      recovery_->poll();
      if (!receiver_->poll()) receiver_->wait();
      subscriber_->poll(handler);
      if (is_done()) return true;
    }
    return false;
  }

  void publish_trades(int trade_count) {
    for (int index = 0; index < trade_count; ++index) {
      ASSERT_EQ(publisher_->publish(make_trade(0, 0, {kPriceScale, 1}), get_time_ns()), PublishResult::kAccepted);
    }
  }

  [[nodiscard]] InstrumentHandle get_instrument() const {
    return subscriber_->find_instrument("IBM").value_or(InstrumentHandle{});
  }
  bool poll_until_volume(std::uint64_t expected_volume) {
    return poll_until([&] { return subscriber_->get_last_state(get_instrument()).volume == expected_volume; });
  }

  std::filesystem::path directory_;
  ClusterConfig config_;
  std::unique_ptr<Node> recovery_;
  std::unique_ptr<Node> receiver_;
  std::optional<Publisher> publisher_;
  std::optional<Subscriber> subscriber_;
};

TEST_P(NodeTest, DeliversEveryUpdateAfterTheReceiveBufferOverflows) {
  config_.socket_buffer_bytes = 4096;
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  // Heartbeats count too. The first round fills the socket, which nobody reads, so it drops the second.
  const SharedValue& sent_bytes = publisher_->get_counters()[Counter::kLiveBytesSent];
  for (int round = 0; round < 2; ++round) {
    const std::uint64_t end_bytes = sent_bytes.get() + 4 * config_.socket_buffer_bytes;
    publish_trades(4000);
    for (int attempt = 0; attempt < 20'000 && sent_bytes.get() < end_bytes; ++attempt)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_TRUE(poll_until_volume(8000));
  EXPECT_GT(receiver_->get_counters()[Counter::kUpdatesMissed].get(), 0);
}

TEST_P(NodeTest, RepairForAnotherHostForcesNoSnapshotBehindALiveBacklog) {
  if (GetParam() != TransportKind::kMulticast) GTEST_SKIP() << "only multicast has a repair group";
  constexpr std::uint64_t kTradeCount = 2500;  // More than one receive call and the reorder window hold.
  config_.reorder_window_updates = 256;
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  std::mt19937_64 random(1);  // Values that do not pack, so that the trades take many datagrams.
  const auto draw_value = [&] { return static_cast<std::int64_t>(random() >> 3U); };
  std::vector<Update> trades(kTradeCount);
  for (Update& trade : trades) trade = make_trade(0, draw_value(), {draw_value(), 1});
  ASSERT_EQ(publisher_->publish(trades, get_time_ns()), PublishResult::kAccepted);
  BatchEncoder encoder(config_);
  encoder.begin_data(MessageType::kRepair, publisher_->get_epoch());
  encoder.add_update({trades.back(), publisher_->get_sequence(), get_time_ns()});
  publisher_.reset();  // Returns when everything is sent.
  recovery_.reset();
  open_host_transport(config_, config_.hosts[0], Port::kRecovery, *std::make_unique<Counters>())
      ->send(config_.get_endpoint(config_.repair_group, Port::kRepair), encoder.finish_data());
  recovery_ = make_recovery_node(config_, config_.hosts[0]);
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  const SharedValue& duplicate_count = receiver_->get_counters()[Counter::kDuplicateUpdates];
  const std::uint64_t snapshot_count = receiver_->get_counters()[Counter::kSnapshotsInstalled].get();
  EXPECT_TRUE(poll_until_volume(kTradeCount));
  EXPECT_TRUE(poll_until([&] { return duplicate_count.get() != 0; }));
  EXPECT_EQ(receiver_->get_counters()[Counter::kSnapshotsInstalled].get(), snapshot_count);
}

TEST_P(NodeTest, SendsPublishedUpdatesBeforeThePublisherIsDestroyed) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  publish_trades(100);
  publisher_.reset();
  EXPECT_TRUE(poll_until_volume(100));
  EXPECT_EQ(receiver_->get_counters()[Counter::kUpdatesMissed].get(), 0);
}

TEST_P(NodeTest, DestructorPublishesAHeldFeedGapAndTheMessagesAfterIt) {
  config_.hosts[1].is_publisher = config_.hosts[1].is_recovery = true;
  publisher_.emplace(config_, "alpha");
  subscriber_.emplace(SubscriberOptions{.stream = config_.stream, .directory = config_.hosts[0].directory});
  const std::int64_t session_start_ns = get_wall_time_ns();
  const auto publish_update = [&](std::uint64_t sequence, const Update& update) {
    return publisher_->publish_message({session_start_ns, sequence, get_wall_time_ns(), get_time_ns(), {&update, 1}});
  };
  ASSERT_EQ(publish_update(1, make_definition(0, 0, {{'I', 'B', 'M'}})), PublishResult::kAccepted);
  for (int attempt = 0; attempt < 20'000 && !publisher_->is_active(); ++attempt) {
    static_cast<void>(publisher_->publish_heartbeat({session_start_ns, 2, get_wall_time_ns(), get_time_ns()}));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  ASSERT_EQ(publish_update(3, make_trade(0, 0, {kPriceScale, 7})), PublishResult::kAccepted);
  publisher_.reset();
  struct Handler {
    void on_status(Status /*status*/) {}
  } handler;
  subscriber_->poll_pending(handler);
  EXPECT_EQ(subscriber_->get_last_state(get_instrument()).last_trade.size, 7U);
  EXPECT_FALSE(subscriber_->get_last_state(get_instrument()).has_valid(kVolumeValid));
}

TEST_P(NodeTest, DeliversThroughTheMirrorGroupAndItsOwnAddressesAlone) {
  if (GetParam() != TransportKind::kMulticast) GTEST_SKIP() << "only multicast has a mirror group";
  config_.mirror_group = config_.repair_group + 1;
  for (HostConfig& host : config_.hosts) host.mirror_address = host.address + 0x80'0000;
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  ClusterConfig receiver_config = config_;
  receiver_config.live_group = config_.mirror_group + 1;
  receiver_.reset();
  receiver_ = make_receiver_node(receiver_config, receiver_config.hosts[1]);
  // Only live data sets this gauge.
  EXPECT_TRUE(poll_until([&] { return receiver_->get_counters()[Counter::kApparentAgeNs].get() != 0; }));
  EXPECT_EQ(receiver_->get_counters()[Counter::kDatagramsUnconfigured].get(), 0);
}

TEST_P(NodeTest, ActivePublisherLeavesTheLiveGroup) {
  if (GetParam() != TransportKind::kMulticast) GTEST_SKIP() << "only multicast has groups";
  const auto has_member = [&] {
    std::ostringstream table;
    table << std::ifstream("/proc/net/igmp").rdbuf();
    return table.str().find(fmt::format("{:08X}", htonl(config_.live_group))) != std::string::npos;
  };
  Publisher publisher(config_, "alpha");
  ASSERT_TRUE(has_member());
  ASSERT_EQ(publisher.publish(make_trade(0, 0, {kPriceScale, 1}), get_time_ns()), PublishResult::kAccepted);
  for (int attempt = 0; attempt < 20'000 && has_member(); ++attempt) {
    publisher.poll();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_FALSE(has_member());
}

TEST_P(NodeTest, SenderThreadCountsItsDatagramsSeparately) {
  Publisher publisher(config_, "alpha");
  const std::array<std::byte, 8> datagram{};
  open_host_transport(config_, config_.hosts[1], Port::kWriter, *std::make_unique<Counters>())
      ->send(config_.get_endpoint(config_.hosts[0].address, Port::kSender), {datagram, datagram.size()});
  const SharedValue& sender_count = publisher.get_counters()[Counter::kSenderDatagramsReceived];
  for (int attempt = 0; attempt < 20'000 && sender_count.get() == 0; ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(sender_count.get(), 1);
  EXPECT_EQ(publisher.get_counters()[Counter::kDatagramsReceived].get(), 0);
}

TEST_P(NodeTest, InvalidatesTheStateAfterAFeedGap) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  publish_trades(1);
  ASSERT_TRUE(poll_until([&] { return subscriber_->get_fresh_volume(get_instrument()) == 1; }));
  publisher_->publish_feed_gap();
  EXPECT_TRUE(poll_until([&] { return subscriber_->get_sequence() == publisher_->get_sequence(); }));
  EXPECT_EQ(subscriber_->get_fresh_volume(get_instrument()), std::nullopt);
  const SharedValue& invalid_count = receiver_->get_counters()[Counter::kInvalidInstruments];
  EXPECT_TRUE(poll_until([&] { return invalid_count.get() == 1; }));
  const std::array refresh{make_definition(0, 0, Symbol::parse("IBM").value_or(Symbol{})),
                           make_status(0, 0, TradingStatus::kTrading), make_trade_summary(0, 0, {{kPriceScale, 1}, 1})};
  ASSERT_EQ(publisher_->publish(refresh, get_time_ns()), PublishResult::kAccepted);
  EXPECT_TRUE(poll_until([&] { return invalid_count.get() == 0; }));
}

TEST_P(NodeTest, UserValuesArriveLiveAndInSnapshots) {
  config_.user_kind_count = kMaxUserKindCount;
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  // Id n has the kinds 0 to n, so that the entries of a chunk differ in size.
  const auto publish_values = [&](std::uint32_t first_id, std::uint32_t round) {
    for (std::uint32_t id = first_id; id < 16; ++id) {
      std::vector<Update> updates = make_listing(id, "S" + std::to_string(id));
      for (std::uint32_t kind = 0; kind <= id; ++kind)
        updates.push_back(make_user_update(id, round, kind, std::array{id, kind}));
      ASSERT_EQ(publisher_->publish(updates, get_time_ns()), PublishResult::kAccepted);
    }
  };
  const auto has_values = [&](std::uint32_t first_id, std::uint32_t round) {
    bool is_exact = true;
    for (std::uint32_t id = 0; id < 16; ++id) {
      const InstrumentHandle instrument =
          subscriber_->find_instrument("S" + std::to_string(id)).value_or(InstrumentHandle{});
      for (std::uint32_t kind = 0; kind <= kMaxUserKindCount; ++kind) {
        const UserValue expected{id >= first_id ? round : 0, UserPayload::encode(std::array{id, kind})};
        const std::optional<UserValue> value = subscriber_->get_fresh_user_value(instrument, kind);
        is_exact = is_exact && (kind <= id ? value == expected : !value);
      }
    }
    return is_exact;
  };
  publish_values(0, 0);
  EXPECT_TRUE(poll_until([&] { return has_values(0, 0); }));
  // The host is further behind than the ring, first with its table and then without.
  for (const std::uint32_t round : {1, 2}) {
    receiver_.reset();
    if (round == 2) std::filesystem::remove_all(config_.hosts[1].directory);
    for (int repeat = 0; repeat < 200; ++repeat) publish_values(8, round);
    receiver_ = make_receiver_node(config_, config_.hosts[1]);
    EXPECT_TRUE(poll_until([&] { return has_values(8, round); }));
    EXPECT_EQ(receiver_->get_counters()[Counter::kSnapshotsRefused].get(), 0);
  }
  EXPECT_GT(receiver_->get_counters()[Counter::kSnapshotsInstalled].get(), 0);
}

TEST_P(NodeTest, ReportsARemovedSegmentFile) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  std::filesystem::remove(get_stream_path(config_.hosts[0].directory, config_.stream, ".segment"));
  EXPECT_TRUE(poll_until([&] { return publisher_->is_segment_removed(); }));
  const std::string path = get_stream_path(config_.hosts[1].directory, config_.stream, ".segment");
  std::filesystem::remove(path);
  EXPECT_THAT([&] { poll_until([] { return false; }); }, ThrowsMessage<std::runtime_error>(HasSubstr(path)));
}

TEST_P(NodeTest, RefusesACpuThatDoesNotExist) {
  config_.hosts[0].sender_cpu = 100'000;
  EXPECT_THAT([&] { Publisher(config_, "alpha"); }, ThrowsMessage<std::runtime_error>(HasSubstr("sender_cpu=100000")));
}

TEST_P(NodeTest, IgnoresAnotherStreamOnTheSameGroupAndPorts) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  ClusterConfig other_config = config_;
  other_config.stream = "other";
  other_config.hosts[0].address += 2;
  Publisher other_publisher(other_config, "alpha");  // Its epoch is higher.
  const SharedValue& foreign_count = receiver_->get_counters()[Counter::kDatagramsForeign];
  ASSERT_TRUE(poll_until([&] {
    EXPECT_EQ(other_publisher.publish(make_trade(0, 0, {kPriceScale, 1000}), get_time_ns()), PublishResult::kAccepted);
    return foreign_count.get() >= 10;
  }));
  publish_trades(3);
  EXPECT_TRUE(poll_until([&] { return subscriber_->get_fresh_volume(get_instrument()) == 3; }));
  EXPECT_EQ(subscriber_->get_epoch(), publisher_->get_epoch());
}

TEST_P(NodeTest, RecoveryServerRefusesASegmentWithMoreInstruments) {
  ClusterConfig old_config = config_;
  old_config.max_instruments = 8;
  const auto server = make_recovery_node(old_config, old_config.hosts[0]);
  const Publisher publisher(config_, "alpha");
  EXPECT_THAT([&] { server->poll(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("segment_max_instruments=16 max_instruments=8")));
}

// The child would otherwise hold the writer lock, the ports and the statistics file.
TEST_P(NodeTest, PublisherRestartsWhileAForkOfItsPredecessorRuns) {
  const std::filesystem::path started_path = directory_ / "child-started";
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  test_support::ChildProcess feed_handler([&] {
    close(write_end.get());
    const Publisher publisher(config_, "alpha");
    if (fork() == 0) {
      close(creat(started_path.c_str(), 0600));
      char byte = 0;
      _exit(static_cast<int>(read(read_end.get(), &byte, 1)));  // Returns when the test ends.
    }
    while (!std::filesystem::exists(started_path)) std::this_thread::yield();
    raise(SIGKILL);
  });
  ASSERT_EQ(feed_handler.wait_for_exit(), 128 + SIGKILL);
  EXPECT_TRUE(read_statistics(config_.hosts[0].directory, config_.stream).empty());
  ASSERT_NO_FATAL_FAILURE(start_cluster());
}

TEST_P(NodeTest, ForkOfAPublisherCannotWriteTheSegment) {
  test_support::ChildProcess feed_handler([&] {
    Publisher publisher(config_, "alpha");
    test_support::ChildProcess child([&] {
      prctl(PR_SET_DUMPABLE, 0);
      std::signal(SIGSEGV, SIG_DFL);  // Replaces a sanitizer's handler.
      for (int call_count = 0; call_count < 1000; ++call_count)
        static_cast<void>(publisher.publish_heartbeat(get_time_ns()));
    });
    EXPECT_EQ(child.wait_for_exit(), 128 + SIGSEGV);
  });
  EXPECT_EQ(feed_handler.wait_for_exit(), 0);
}

// A program that uses sigwait or signalfd blocks the signal in its own threads only.
TEST_P(NodeTest, PublisherThreadsReceiveNoSignalOfTheProgram) {
  test_support::ChildProcess feed_handler([&] {
    const Publisher publisher(config_, "alpha");
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    kill(getpid(), SIGTERM);
    EXPECT_EQ(sigwaitinfo(&signals, nullptr), SIGTERM);
  });
  EXPECT_EQ(feed_handler.wait_for_exit(), 0);
}

INSTANTIATE_TEST_SUITE_P(Transports, NodeTest, ::testing::Values(TransportKind::kMulticast, TransportKind::kUnicast),
                         [](const auto& parameter) {
                           return parameter.param == TransportKind::kMulticast ? "multicast" : "unicast";
                         });

}  // namespace
}  // namespace furlong
