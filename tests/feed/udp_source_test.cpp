#include "feed/live/udp_source.hpp"

#include <set>
#include <thread>

#include "core/stream_name.hpp"
#include "feed/live/line_sender.hpp"
#include "feed/trace_helpers.hpp"
#include "segment/feed_order.hpp"
#include "support/free_ports.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kSenderAddress = 0x7F00'0002;
constexpr std::int64_t kStartNs = 1'700'000'000 * kSecondNs;
constexpr std::size_t kHoldCapacity = 4096;

// The parameter is the address of both lines.
class UdpSourceTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    const auto ports = find_free_ports();
    feed_.line_a = {GetParam(), ports[0]};
    feed_.line_b = {GetParam(), ports[1]};
    source_ = std::make_unique<UdpSource>(feed_, cluster_, cluster_.hosts[0], counters_.get(), kHoldCapacity);
  }

  // By default it offers no repair.
  LineSender make_line_sender(std::size_t line_index, std::size_t retained_bytes = 0) const {
    LineSenderOptions options = make_sender_options(feed_, cluster_);
    options.destinations = {options.destinations.at(line_index)};
    options.retained_bytes = retained_bytes;
    return LineSender(options);
  }

  FeedBatch get_range(std::size_t begin, std::size_t end) const {
    return {kStartNs, begin + 1, kStartNs, 0, std::span(updates_).subspan(begin, end - begin)};
  }

  template <typename Predicate>
  void poll_until(Predicate is_done) {
    const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs;
    while (!is_done()) {
      ASSERT_LT(get_time_ns(), deadline_ns);
      if (const FeedBatch* message = source_->poll(get_time_ns())) {
        received_.insert(received_.end(), message->updates.begin(), message->updates.end());
        last_message_ = *message;
      }
    }
  }

  // Sends a megabyte, most of which overflows the socket, and returns the end sequence.
  std::uint64_t overflow_socket(LineSender& sender) {
    updates_ = generate_trace({.instrument_count = 100, .update_count = 100'000}).updates;
    sender.send(get_range(0, 0));
    poll_until([&] { return last_message_.session_start_ns != 0; });
    sender.send(get_range(0, updates_.size()));
    return updates_.size() + 1;
  }

  ClusterConfig cluster_{
      .stream = "test", .hosts = {{.address = kLoopback, .is_publisher = true}}, .socket_buffer_bytes = 200'000};
  FeedConfig feed_{
      .source = FeedSourceKind::kUdp, .sender_addresses = {kSenderAddress}, .hold_timeout_ns = 50 * kMillisecondNs};
  std::vector<Update> updates_ = generate_trace({.instrument_count = 100, .update_count = 20'000}).updates;
  std::unique_ptr<Counters> counters_ = std::make_unique<Counters>();
  std::unique_ptr<UdpSource> source_;
  std::vector<Update> received_;
  FeedBatch last_message_;
};

TEST_P(UdpSourceTest, CarriesAFeedOnBothLines) {
  LineSender sender(make_sender_options(feed_, cluster_));
  for (std::size_t end = 2000; end <= updates_.size(); end += 2000) {
    sender.send(get_range(end - 2000, end));
    poll_until([&] { return received_.size() == end; });
  }
  EXPECT_TRUE(received_ == updates_);
}

TEST_P(UdpSourceTest, ProbesTheClockOfASenderThatIsBehindTheWallClock) {
  const std::int64_t start_ns = get_time_ns();
  LineSender sender = make_line_sender(0);
  sender.send(get_range(0, 10));
  poll_until([&] { return received_.size() == 10; });
  std::optional<SourceClockSample> sample;
  poll_until([&] {
    sample = source_->take_clock_sample();
    sender.answer_requests(kStartNs, [] { return kStartNs + 7; });
    return sample.has_value();
  });
  const SourceClockSample reply = sample.value_or(SourceClockSample{});
  EXPECT_EQ(reply.session_start_ns, kStartNs);
  EXPECT_EQ(reply.source_time_ns, kStartNs + 7);
  EXPECT_GE(reply.probe_time_ns, start_ns);
  EXPECT_LE(reply.probe_time_ns, get_time_ns());
}

TEST_P(UdpSourceTest, ProbesASenderWhoseDatagramIsNotTheLastOfItsLine) {
  LineSender sender = make_line_sender(0);
  LineSender superseded_sender = make_line_sender(0);
  sender.send({kStartNs + 1, 1, kStartNs + 1});
  superseded_sender.send(get_range(0, 10));
  poll_until([&] { return received_.size() == 10; });
  std::int64_t reply_count = 0;
  poll_until([&] {
    superseded_sender.send(get_range(10, 10));
    sender.answer_requests(kStartNs + 1, [&] { return kStartNs + ++reply_count; });
    return reply_count >= 3;
  });
}

TEST_P(UdpSourceTest, ProbesALineThatHasOnlyRepeats) {
  LineSender faster_sender = make_line_sender(0);
  LineSender slower_sender = make_line_sender(1);
  faster_sender.send(get_range(0, 10));
  poll_until([&] { return received_.size() == 10; });
  slower_sender.send(get_range(0, 10));
  poll_until([&] {
    slower_sender.answer_requests(kStartNs, [] { return kStartNs + 7; });
    return source_->take_clock_sample().has_value();
  });
}

TEST_P(UdpSourceTest, RepliesOfAnEarlierSessionDoNotHideThoseOfTheCurrentOne) {
  LineSender sender = make_line_sender(0);
  sender.send(get_range(0, 10));
  poll_until([&] { return received_.size() == 10; });
  std::int64_t reply_count = 0;
  std::set<std::int64_t> session_starts;
  poll_until([&] {
    sender.answer_requests(kStartNs + reply_count % 2, [&] { return kStartNs + ++reply_count; });
    if (const auto sample = source_->take_clock_sample()) session_starts.insert(sample->session_start_ns);
    return session_starts.size() == 2;
  });
}

TEST_P(UdpSourceTest, APauseNeitherLosesWhatOneLineHoldsNorMakesItLookNew) {
  make_line_sender(0).send(get_range(100, 200));
  const std::int64_t arrival_time_ns = get_time_ns();
  EXPECT_EQ(source_->poll(get_time_ns()), nullptr);
  make_line_sender(1).send(get_range(0, 100));
  std::this_thread::sleep_for(std::chrono::nanoseconds(2 * feed_.hold_timeout_ns));
  poll_until([&] { return !received_.empty(); });
  EXPECT_EQ(last_message_.first_sequence, 1U);
  EXPECT_LE(last_message_.arrival_time_ns, arrival_time_ns);
  poll_until([&] { return received_.size() == 200; });
  EXPECT_TRUE(std::ranges::equal(received_, get_range(0, 200).updates));
  EXPECT_LE(last_message_.arrival_time_ns, arrival_time_ns);
}

TEST_P(UdpSourceTest, ReportsABacklogWhileItHoldsUpdatesAndASocketIsNotDrained) {
  LineSender sender = make_line_sender(1);
  for (std::size_t index = 1; index <= 100; ++index) sender.send(get_range(index, index + 1));
  const SharedValue& datagram_count = (*counters_)[Counter::kFeedLineBDatagrams];
  poll_until([&] { return datagram_count.get() != 0; });
  EXPECT_THAT(received_, testing::IsEmpty());
  EXPECT_TRUE(source_->has_backlog());
  poll_until([&] { return received_.size() == 100 && !source_->has_backlog(); });
}

TEST_P(UdpSourceTest, DefersTheRepeatsOfABacklogForAQuarterOfMaxAge) {
  for (const std::int64_t delay_ns : {std::int64_t{0}, cluster_.max_age_ns / 4}) {
    const std::int64_t drained_ns = get_time_ns();
    while (source_->poll(drained_ns) != nullptr || source_->has_backlog()) continue;
    const auto count_datagrams = [&] {
      return (*counters_)[Counter::kFeedLineADatagrams].get() + (*counters_)[Counter::kFeedLineBDatagrams].get();
    };
    const std::size_t begin = count_datagrams() / 2;
    LineSender sender(make_sender_options(feed_, cluster_));
    for (std::size_t index = begin; index != begin + 40; ++index) sender.send(get_range(index, index + 1));
    for (int count = 0; count != 40;) count += source_->poll(drained_ns + delay_ns) != nullptr ? 1 : 0;
    EXPECT_EQ(count_datagrams() == 2 * begin + 40, delay_ns == 0);
  }
}

TEST_P(UdpSourceTest, ArrivalTimeFollowsTheLastDrainedReceive) {
  const std::int64_t drained_time_ns = get_time_ns();
  EXPECT_EQ(source_->poll(drained_time_ns), nullptr);
  make_line_sender(1).send(get_range(0, 0));
  poll_until([&] { return last_message_.session_start_ns != 0; });
  EXPECT_GE(last_message_.arrival_time_ns, drained_time_ns);
  EXPECT_EQ((*counters_)[Counter::kFeedLineADatagrams].get(), 0U);
  EXPECT_EQ((*counters_)[Counter::kFeedLineBDatagrams].get(), 1U);
}

TEST_P(UdpSourceTest, LossOnBothLinesIsAJumpEvenBeyondTheWindow) {
  make_line_sender(0).send({kStartNs, 1'000'000, kStartNs, 0, std::span(updates_).first(100)});
  poll_until([&] { return received_.size() == 100; });
  EXPECT_EQ(last_message_.first_sequence + last_message_.updates.size(), 1'000'100U);
}

TEST_P(UdpSourceTest, FullArbiterSkipsOnlyWhatBothLinesLost) {
  constexpr std::size_t kEnd = kHoldCapacity + 10;
  const std::int64_t now_ns = get_time_ns();
  const auto poll_without_timeout = [&] {
    for (int count = 0; count < 4; ++count) ASSERT_EQ(source_->poll(now_ns), nullptr);
  };
  LineSender sender = make_line_sender(0);
  for (std::size_t index = 1; index < kEnd; ++index) {
    if (index != 100) sender.send(get_range(index, index + 1));
    poll_without_timeout();
  }
  make_line_sender(1).send(get_range(100, 101));
  poll_without_timeout();
  poll_until([&] { return last_message_.first_sequence == kEnd; });
  EXPECT_EQ(received_.size(), kEnd - 1);
}

TEST_P(UdpSourceTest, RepairsWhatOverflowedItsSocketAndKeepsTheArrivalTimeBeforeTheLoss) {
  LineSender sender = make_line_sender(1, 4U << 20U);
  const std::uint64_t end_sequence = overflow_socket(sender);
  const std::int64_t loss_time_ns = get_time_ns();
  while (source_->poll(get_time_ns()) != nullptr || source_->has_backlog()) continue;
  std::uint64_t first_repaired_sequence = 0;
  poll_until([&] {
    sender.send({kStartNs, end_sequence, kStartNs});
    sender.answer_requests(kStartNs, {});
    if (first_repaired_sequence == 0 && !received_.empty()) first_repaired_sequence = last_message_.first_sequence;
    EXPECT_TRUE(last_message_.updates.empty() || last_message_.arrival_time_ns < loss_time_ns);
    return last_message_.first_sequence == end_sequence;
  });
  ASSERT_GT(received_.size(), 10'000U);
  EXPECT_EQ(first_repaired_sequence + received_.size(), end_sequence);
  EXPECT_TRUE(std::ranges::equal(received_, std::span(updates_).last(received_.size())));
}

TEST_P(UdpSourceTest, ClosedPortOfTheSenderEndsTheWaitWithoutTheAnswerTimeout) {
  {
    LineSender sender = make_line_sender(0, 1U << 20U);
    sender.send(get_range(0, 10));
    sender.send(get_range(20, 30));
  }
  // This clock stops long before the answer timeout.
  const std::int64_t end_ns = get_time_ns() + 2 * feed_.hold_timeout_ns;
  std::uint64_t last_sequence = 0;
  for (std::int64_t now_ns = get_time_ns(); now_ns < end_ns; now_ns += 100 * kMicrosecondNs) {
    while (const FeedBatch* message = source_->poll(now_ns)) last_sequence = message->first_sequence;
  }
  EXPECT_EQ(last_sequence, 21U);
}

TEST_P(UdpSourceTest, CorruptRepeatIsCountedAsDropped) {
  make_line_sender(0).send(get_range(0, 1));
  poll_until([&] { return received_.size() == 1; });
  FeedEncoder encoder({cluster_.stream}, cluster_.get_max_datagram_size());
  FeedBatch message = get_range(0, 1);
  const std::span<const std::byte> datagram = encoder.encode_batch(message).bytes;
  std::vector<std::byte> bytes(datagram.begin(), datagram.end());
  bytes.back() ^= std::byte{1};
  UdpSocket({.host_address = kSenderAddress, .local_endpoint = {kSenderAddress, 0}})
      .send(make_sender_options(feed_, cluster_).destinations[1], {bytes});
  const SharedValue& line_b_count = (*counters_)[Counter::kFeedLineBDatagrams];
  poll_until([&] { return line_b_count.get() + source_->get_drop_count(FeedDropReason::kChecksum) == 1; });
  EXPECT_EQ(line_b_count.get(), 0U);
}

TEST_P(UdpSourceTest, CountsAndDropsWhatIsNotItsFeed) {
  LineSenderOptions options = make_sender_options(feed_, cluster_);
  UdpSocket({.host_address = kSenderAddress, .local_endpoint = {kSenderAddress, 0}})
      .send(options.destinations[0], {std::as_bytes(std::span("text"))});
  options.stream = "other";
  LineSender(options).send({kStartNs, 1, kStartNs});
  options.stream = cluster_.stream;
  LineSender(options).send({make_private_session(1), 1, kStartNs, 0, std::span(updates_).first(1)});
  options.source_address = kSenderAddress + 1;
  LineSender(options).send({kStartNs, 1, kStartNs});
  poll_until([&] { return (*counters_)[Counter::kFeedDatagramsDropped].get() == 7; });
  EXPECT_EQ(source_->get_drop_count(FeedDropReason::kSessionStart), 2U);
  EXPECT_EQ(last_message_.session_start_ns, 0);
  EXPECT_EQ(source_->get_drop_count(FeedDropReason::kMalformed), 1U);
  EXPECT_EQ(source_->get_drop_count(FeedDropReason::kStream), 2U);
  EXPECT_EQ(source_->get_drop_count(FeedDropReason::kSender), 2U);
}

INSTANTIATE_TEST_SUITE_P(Lines, UdpSourceTest, testing::Values(0, 0xEFFF'4663),
                         [](const auto& test) { return test.param == 0 ? "Unicast" : "Multicast"; });

}  // namespace
}  // namespace furlong
