// The C subscriber on a stream with partitions.

#include <gmock/gmock.h>

#include "furlong/furlong.h"
#include "support/partitioned_host.hpp"

namespace furlong::test_support {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Lines = std::vector<std::string>;
using SubscriberPointer = std::unique_ptr<FurlongSubscriber, void (*)(FurlongSubscriber*)>;

void add_line(void* lines, std::uint32_t partition, const std::string& text) {
  static_cast<Lines*>(lines)->push_back(std::to_string(partition) + " " + text);
}

Lines poll_events(const SubscriberPointer& subscriber, bool takes_spans = false) {
  Lines lines;
  FurlongHandler handler{.context = &lines};
  handler.on_gap = [](void* context, const FurlongGap* gap) { add_line(context, gap->partition, "gap"); };
  handler.on_snapshot = [](void* context, const FurlongSnapshot* event) {
    add_line(context, event->partition, "snapshot");
  };
  handler.on_partition_status = [](void* context, std::uint32_t partition, FurlongStatus status) {
    add_line(context, partition, furlong_get_status_name(status));
  };
  if (takes_spans) {
    handler.on_updates = [](void* context, const FurlongUpdateSpan* span) {
      add_line(context, span->partition, "span " + std::to_string(span->updates->instrument));
    };
  } else {
    handler.on_update = [](void* context, const FurlongUpdate*, const FurlongDelivery* delivery) {
      add_line(context, delivery->partition, "update " + std::to_string(delivery->instrument));
    };
  }
  furlong_subscriber_poll_pending(subscriber.get(), &handler);
  return lines;
}

TEST(CPartitions, EventsQueriesAndPositionsHaveTheirPartition) {
  PartitionedHost host;
  test_time_ns = get_time_ns() + 3600 * kSecondNs;  // No update expires during the test.
  host.set_rule(PartitionRule(3, {"H", "P"}));
  for (const char* symbol : {"IBM", "XOM"}) host.list_symbol(symbol);
  host.join_all_partitions();
  const std::string directory = host.get_directory();
  const std::array symbols{"XOM", "IBM"};
  FurlongSubscriberOptions options{
      .stream = "test", .symbols = symbols.data(), .symbol_count = 2, .directory = directory.c_str()};
  SubscriberPointer subscriber(furlong_subscriber_open(&options, nullptr), furlong_subscriber_close);
  EXPECT_THAT(poll_events(subscriber), ElementsAre("1 snapshot", "1 live", "2 snapshot", "2 live"));
  EXPECT_EQ(furlong_subscriber_get_partition_count(subscriber.get()), 3U);
  EXPECT_EQ(furlong_subscriber_get_partition(subscriber.get(), 0), 2U);
  EXPECT_FALSE(furlong_subscriber_get_partition_state(subscriber.get(), 0).is_subscribed);

  host.publish_quote("XOM");
  EXPECT_THAT(poll_events(subscriber), ElementsAre("2 update 0"));
  host.publish_quote("IBM");
  EXPECT_THAT(poll_events(subscriber, true), ElementsAre("1 span 1"));
  host.publish(2, make_gap_update(5, 9));
  EXPECT_THAT(poll_events(subscriber), ElementsAre("2 gap"));
  const FurlongPartitionState state = furlong_subscriber_get_partition_state(subscriber.get(), 2);
  EXPECT_TRUE(state.status == FURLONG_STATUS_LIVE && state.epoch.counter == 3 && state.sequence == 4);

  std::array<FurlongPosition, 3> positions{};
  EXPECT_EQ(furlong_subscriber_get_resume_positions(subscriber.get(), nullptr, 0), 3U);
  options.start_after_partition_count = furlong_subscriber_get_resume_positions(subscriber.get(), positions.data(), 3);
  FurlongError error;
  EXPECT_EQ(furlong_subscriber_open(&options, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("start_after_partitions is NULL"));
  options.start_after_partitions = positions.data();
  host.publish_quote("IBM");
  subscriber.reset(furlong_subscriber_open(&options, nullptr));
  EXPECT_EQ(poll_events(subscriber).at(0), "1 update 1");
}

}  // namespace
}  // namespace furlong::test_support
