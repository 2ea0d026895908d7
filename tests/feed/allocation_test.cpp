#include "feed/files/csv_file.hpp"
#include "feed/live/line_sender.hpp"
#include "feed/live/udp_source.hpp"
#include "feed/trace_helpers.hpp"
#include "scenario/reader/process_probes.hpp"
#include "support/free_ports.hpp"

namespace furlong {
namespace {

// A file's only allocations are in make_paced_source, and the live feed's in the constructors.
TEST(FeedDataPath, DoesNotAllocate) {
  const GeneratorConfig generator{.instrument_count = 100, .update_count = 20'000, .rate = 1e4};
  const TemporaryDirectory directory;
  const std::string path = directory.write_file("feed.csv", encode_trace(generate_trace(generator), write_csv_feed));
  const ClusterConfig cluster{.stream = "test", .hosts = {{.address = kLoopback}}, .socket_buffer_bytes = 200'000};
  for (const FeedConfig& config :
       {FeedConfig{.generator = generator, .refresh_cycle_ns = kSecondNs},
        FeedConfig{.source = FeedSourceKind::kFile, .path = path, .speed = 2, .refresh_cycle_ns = kSecondNs}}) {
    const std::uint64_t initial_count = scenario::get_allocation_count();
    const auto source = make_paced_source(config, 1000);
    UdpSource receiver({.line_a = {0, find_free_ports()[0]}, .sender_addresses = {kLoopback}}, cluster,
                       cluster.hosts[0], nullptr);
    LineSender sender(
        {.stream = "test", .source_address = kLoopback, .destinations = {receiver.get_local_endpoint(0)}});
    const std::uint64_t setup_count = scenario::get_allocation_count();
    ASSERT_GT(setup_count, initial_count);

    std::size_t received_count = 0;
    for (source->start(0); !source->is_finished();) {
      FeedBatch batch = *source->poll(kMaxScheduledTimeNs);
      batch.session_start_ns = batch.feed_time_ns = 1'700'000'000 * kSecondNs;
      sender.send(batch);
      while (const FeedBatch* message = receiver.poll(get_time_ns())) received_count += message->updates.size();
    }
    EXPECT_EQ(scenario::get_allocation_count(), setup_count);
    EXPECT_GT(received_count, 0U);
  }
}

}  // namespace
}  // namespace furlong
