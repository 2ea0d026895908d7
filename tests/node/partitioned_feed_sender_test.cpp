#include <fmt/format.h>

#include <deque>
#include <thread>

#include "config/config.hpp"
#include "feed/live/udp_source.hpp"
#include "feed/trace_helpers.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/feed_sender.hpp"
#include "support/expected_failure.hpp"
#include "support/free_ports.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

Update define_symbol(std::uint32_t instrument_id, std::string_view symbol) {
  return make_definition(instrument_id, 0, make_symbol(symbol));
}

class PartitionedFeedSender : public testing::Test {
 protected:
  PartitionedFeedSender() {
    for (const Config& config : file_.streams)
      sources_.emplace_back(config.feed, config.cluster, config.cluster.hosts[0], nullptr);
  }

  std::string write_config() {
    const auto ports = find_free_ports();
    return directory_.write_file("cluster.toml", fmt::format(R"(max_instruments = 2
max_age = "1s"
hosts = [{{ name = "alpha", roles = ["publisher"] }}]
feed = {{ source = "udp", line_a = "0.0.0.0:{}", sender_addresses = ["127.0.0.1"], session_file = "session" }}
[[streams]]
name = "test"
number = 1
partition_boundaries = ["M"]
partition.1.feed.line_a = "0.0.0.0:{}"
)",
                                                             ports[0], ports[1]));
  }

  // Returns the next update_count updates of the partition that are no placeholders.
  std::vector<Update> receive_updates(std::size_t partition_index, std::size_t update_count) {
    std::vector<Update> updates;
    const std::int64_t deadline_ns = get_time_ns() + 10 * kSecondNs;
    while (updates.size() < update_count && get_time_ns() < deadline_ns) {
      const FeedBatch* const batch = sources_.at(partition_index).poll(get_time_ns());
      if (batch == nullptr) {
        std::this_thread::yield();
        continue;
      }
      std::ranges::remove_copy_if(batch->updates, std::back_inserter(updates), detail::is_placeholder);
    }
    return updates;
  }

  // The position of the partition's last update, after all that has arrived.
  FeedPosition receive_position(std::size_t partition_index) {
    FeedPosition position;
    for (int count = 0; count < 10; ++count) {
      while (const FeedBatch* batch = sources_.at(partition_index).poll(poll_time_ns_ += kMillisecondNs)) {
        if (batch->updates.empty()) continue;
        position = {static_cast<std::uint64_t>(batch->session_start_ns), batch->first_sequence + batch->updates.size()};
      }
    }
    return position;
  }

  TemporaryDirectory directory_;
  ClusterFile file_ = load_cluster_file(write_config());
  std::deque<UdpSource> sources_;
  std::int64_t poll_time_ns_ = get_time_ns();
};

TEST_F(PartitionedFeedSender, EachPartitionGetsItsSymbolsWithItsOwnIdsAndEventEnds) {
  FeedSender sender({.config_path = file_.shared.path, .sends_refreshes = false});
  Update first_leg = make_quote(3, 0, {1, 2, 3, 4});
  continue_event(first_leg);
  const std::array updates{define_symbol(3, "A"), define_symbol(1, "Z"), first_leg, make_quote(1, 0, {5, 6, 7, 8})};
  EXPECT_EQ(sender.send(updates, get_time_ns()), PublishResult::kAccepted);
  EXPECT_THAT(receive_updates(0, 2), ElementsAre(define_symbol(0, "A"), make_quote(0, 0, {1, 2, 3, 4})));
  EXPECT_THAT(receive_updates(1, 2), ElementsAre(define_symbol(0, "Z"), make_quote(0, 0, {5, 6, 7, 8})));

  EXPECT_EQ(sender.send(make_quote(4, 0, {}), get_time_ns()), PublishResult::kInvalidInstrumentId);
  EXPECT_EQ(sender.send(define_symbol(0, "B"), get_time_ns()), PublishResult::kAccepted);
  EXPECT_EQ(sender.send(define_symbol(2, "C"), get_time_ns()), PublishResult::kInvalidInstrumentId);
}

TEST_F(PartitionedFeedSender, QueuedCallsKeepTheirOrderInEachPartition) {
  FeedSender sender({.config_path = file_.shared.path, .sends_refreshes = false});
  static_cast<void>(sender.send(std::array{define_symbol(0, "A"), define_symbol(1, "Z")}, get_time_ns()));
  std::array<std::vector<Update>, 2> expected{{{define_symbol(0, "A")}, {define_symbol(0, "Z")}}};
  for (std::uint32_t index = 0; index < 400; ++index) {
    static_cast<void>(sender.send(make_quote(index % 2, 0, {index, index + 1, 1, 1}), get_time_ns()));
    expected.at(index % 2).push_back(make_quote(0, 0, {index, index + 1, 1, 1}));
  }
  EXPECT_EQ(receive_updates(0, 201), expected[0]);
  EXPECT_EQ(receive_updates(1, 201), expected[1]);
}

TEST_F(PartitionedFeedSender, NewSessionAndFeedGapReachAPartitionWithoutInstruments) {
  FeedSender sender({.config_path = file_.shared.path, .sends_refreshes = false, .queues_updates = false});
  std::int64_t time_ns = get_time_ns() - 10 * kSecondNs;
  static_cast<void>(sender.send(define_symbol(0, "Z"), time_ns));
  const FeedPosition first = receive_position(1);
  sender.end_session();
  static_cast<void>(sender.send(define_symbol(0, "A"), time_ns += kSecondNs));
  const FeedPosition second = receive_position(1);
  EXPECT_GT(second.session_id, first.session_id);
  sender.report_feed_gap();
  sender.send_heartbeat(time_ns + kSecondNs);
  for (int count = 0; count < 1000 && receive_position(1).next_sequence != second.next_sequence + 2; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));  // The sender answers that it has no repair.
    ASSERT_LT(count, 999);
  }
}

TEST_F(PartitionedFeedSender, SenderOfOnePartitionKeepsItsIdsAndRefusesOtherSymbols) {
  FeedSender sender({.config_path = file_.shared.path, .sends_refreshes = false, .stream = "test+1"});
  EXPECT_EQ(sender.send(define_symbol(1, "Z"), get_time_ns()), PublishResult::kAccepted);
  EXPECT_THAT(receive_updates(1, 1), ElementsAre(define_symbol(1, "Z")));
  EXPECT_EQ(sender.send(define_symbol(0, "A"), get_time_ns()), PublishResult::kInvalidSymbol);
}

// Heartbeats take a system call for each partition and line, and a thread makes about 200,000 a second.
TEST_F(PartitionedFeedSender, OneThreadCanSendTheHeartbeatsOfTheMostPartitions) {
  constexpr std::int64_t kMaxAgeCount = 10;
  FeedSender sender({.config_path = file_.streams.front().path, .stream = "test", .queues_updates = false});
  const std::int64_t end_ns = get_time_ns();
  std::int64_t heartbeat_count = 0;
  for (std::int64_t time_ns = end_ns - kMaxAgeCount * kSecondNs; time_ns < end_ns; time_ns += 10 * kMillisecondNs) {
    sender.send_heartbeat(time_ns);
    while (sources_.front().poll(get_time_ns()) != nullptr) ++heartbeat_count;
  }
  ASSERT_GE(heartbeat_count, kMaxAgeCount);
  const std::int64_t calls_per_second =
      64 * 2 * heartbeat_count / kMaxAgeCount * kSecondNs / ClusterConfig().max_age_ns;
  test_support::expect_failure("heartbeats-of-many-partitions", [&] { EXPECT_LE(calls_per_second, 200'000); });
}

}  // namespace
}  // namespace furlong
