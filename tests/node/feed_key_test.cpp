#include <gtest/gtest.h>

#include "feed/live/line_sender.hpp"
#include "feed/trace_helpers.hpp"
#include "support/free_ports.hpp"

namespace furlong {
namespace {

// A sender has no thread, so a whole rotation can pass between two of its calls.
TEST(FeedKey, FirstDatagramAfterAnIdlePeriodHasTheCurrentKey) {
  SecretKey file_key = generate_secret_key();
  const auto make_store = [&] {
    return std::make_shared<KeyStore>(kFeedKeyPurpose, "test", [&] { return std::vector{file_key}; });
  };
  const Endpoint line{kLoopback, find_free_ports()[0]};
  UdpSocket socket({.host_address = kLoopback, .local_endpoint = line});
  LineSender sender({.stream = "test", .source_address = kLoopback, .destinations = {line}, .keys = make_store()});
  file_key = generate_secret_key();

  sender.send({kMinFeedTimeNs, 1, kMinFeedTimeNs});
  std::span<const ReceivedBatch> batches;
  for (const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs; batches.empty();) {
    ASSERT_LT(get_time_ns(), deadline_ns);
    batches = socket.receive().batches;
  }
  EXPECT_EQ(FeedDecoder({"test", make_store()}).verify_datagram(batches[0].batch.bytes), FeedDropReason::kNone);
}

}  // namespace
}  // namespace furlong
