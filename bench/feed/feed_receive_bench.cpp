// Times an update from the two sockets of a feed to its delivery in order:
//   feed_receive_bench UPDATES_PER_SEND
// One thread sends and then receives, so the figure has no transfer between cores.

#include <fmt/format.h>

#include <algorithm>
#include <exception>
#include <string>
#include <vector>

#include "feed/live/line_sender.hpp"
#include "feed/live/udp_source.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kAddress = 0x7F00'4601;
constexpr std::int64_t kStartNs = 1'700'000'000 * kSecondNs;

void run_benchmark(std::size_t update_count) {
  const ClusterConfig cluster{
      .stream = "bench", .hosts = {{.address = kAddress, .is_publisher = true}}, .socket_buffer_bytes = 200'000};
  const FeedConfig feed{.line_a = {0, 24'720}, .line_b = {0, 24'721}, .sender_addresses = {kAddress}};
  UdpSource source(feed, cluster, cluster.hosts[0], nullptr);
  LineSender sender(make_sender_options(feed, cluster));
  const std::vector<Update> updates(update_count, make_quote(1, 0, {1, 2, 3, 4}));
  std::vector<std::int64_t> durations_ns(20'000);
  std::uint64_t next_sequence = 1;
  for (std::int64_t& duration_ns : durations_ns) {
    sender.send({kStartNs, next_sequence, kStartNs, 0, updates});
    const std::uint64_t end_sequence = next_sequence + update_count;
    const std::int64_t start_ns = get_time_ns();
    while (const auto* batch = source.poll(start_ns)) {
      if (batch->first_sequence == next_sequence) next_sequence += batch->updates.size();
    }
    duration_ns = get_time_ns() - start_ns;
    if (next_sequence != end_sequence) throw std::runtime_error(fmt::format("lost sequence={}", next_sequence));
  }
  std::ranges::sort(durations_ns);
  fmt::print("updates_per_send={}: median {:.2f} ns/update\n", update_count,
             static_cast<double>(durations_ns[durations_ns.size() / 2]) / static_cast<double>(update_count));
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: feed_receive_bench UPDATES_PER_SEND");
  furlong::run_benchmark(std::stoul(argv[1]));
  return 0;
} catch (const std::exception& error) {
  std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
  return 1;
}
