// Calls FeedSender with one update at a time for 2 s, open-loop, and checks what a receiver gets on two loopback lines:
//   feed_sender_bench cpp|c RATE [PARTITION_COUNT]
// A RATE of 0 is unpaced. Latency counts from an update's scheduled time to its delivery in order.

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <exception>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "config/config.hpp"
#include "feed/live/udp_source.hpp"
#include "furlong/feed_sender.hpp"
#include "furlong/furlong.h"
#include "scenario/records/histogram.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kDurationNs = 2 * kSecondNs;
constexpr std::uint32_t kInstrumentCount = 40'000;

constexpr std::string_view kConfig = R"(max_instruments = 65536
network = { key_file = "key", socket_buffer_bytes = 4_000_000 }
hosts = [{ name = "alpha", address = "127.0.70.1", roles = ["publisher"] }]
[feed]
source = "udp"
line_a = "0.0.0.0:24730"
line_b = "0.0.0.0:24731"
sender_addresses = ["127.0.70.2"]
session_file = "session"
[[streams]]
name = "feed_sender_bench"
number = 1
partitions = )";

template <typename SendUpdates>
bool measure_calls(std::deque<UdpSource>& sources, double rate, SendUpdates send_updates) {
  std::atomic<std::uint64_t> received_count = 0;
  scenario::Histogram latencies;
  std::jthread receiver([&](const std::stop_token& stop) {
    for (std::uint64_t count = 0, index = 0; !stop.stop_requested(); ++index) {
      UdpSource& source = sources[index % sources.size()];
      static_cast<void>(source.take_clock_sample());
      const FeedBatch* const message = source.poll(get_time_ns());
      if (message == nullptr) continue;
      const std::int64_t now_ns = get_time_ns();
      for (const Update& update : message->updates) {
        if (update.kind != UpdateKind::kQuote || (update.flags & kRefreshFlag) != 0) continue;
        latencies.record(now_ns - update.source_time_ns);
        ++count;
      }
      received_count = count;
    }
  });
  std::vector<Update> definitions;
  for (std::uint32_t id = 0; id != kInstrumentCount; ++id)
    definitions.push_back(make_definition(
        id, 0, Symbol::parse(fmt::format("{:c}{:c}{}", 'A' + id % 26, 'A' + id / 26 % 26, id)).value_or(Symbol{})));
  send_updates(definitions, get_time_ns());

  const std::int64_t start_ns = get_time_ns() + 300 * kMillisecondNs;
  std::uint64_t sent_count = 0;
  for (std::int64_t now_ns = 0; (now_ns = get_time_ns()) < start_ns + kDurationNs;) {
    const std::int64_t due_ns = rate != 0
                                    ? start_ns + static_cast<std::int64_t>(static_cast<double>(sent_count) * 1e9 / rate)
                                    : std::max(start_ns, now_ns);
    if (now_ns < due_ns) {
      send_updates({}, now_ns);
      continue;
    }
    const auto id = static_cast<std::uint32_t>(sent_count++ * 7919 % kInstrumentCount);
    const std::int64_t price = 100'000'000'000 + static_cast<std::int64_t>(sent_count % 64 + id) * 10'000'000;
    const Update quote = make_quote(id, due_ns, {price, price + 10'000'000, 100, 200});
    send_updates(std::span(&quote, 1), due_ns);
  }
  for (const std::int64_t end_ns = get_time_ns() + kSecondNs; received_count != sent_count && get_time_ns() < end_ns;)
    send_updates({}, get_time_ns());
  receiver = {};
  fmt::print("calls_per_second={:.0f} lost={} p50_ns={} p99_ns={} p999_ns={}\n",
             static_cast<double>(sent_count) * 1e9 / kDurationNs, sent_count - received_count,
             latencies.get_percentile_ns(0.5), latencies.get_percentile_ns(0.99), latencies.get_percentile_ns(0.999));
  return received_count == sent_count;
}

bool run_benchmark(const std::filesystem::path& directory, bool uses_c, double rate, int partition_count) {
  const std::string path = directory / "cluster.toml";
  std::ofstream(path) << kConfig << partition_count;
  std::ofstream(directory / "key") << std::string(64, '7') << '\n';
  std::filesystem::permissions(directory / "key", std::filesystem::perms::owner_read);
  const ClusterFile file = load_cluster_file(path);
  std::deque<UdpSource> sources;
  for (const Config& config : file.streams)
    sources.emplace_back(config.feed, config.cluster, config.cluster.hosts[0], nullptr);
  if (!uses_c) {
    FeedSender sender({.config_path = path});
    return measure_calls(sources, rate, [&](std::span<const Update> updates, std::int64_t time_ns) {
      static_cast<void>(sender.send(updates, time_ns));
    });
  }
  FurlongError error{};
  const std::unique_ptr<FurlongFeedSender, void (*)(FurlongFeedSender*)> sender(
      furlong_feed_sender_open(path.c_str(), nullptr, &error), furlong_feed_sender_close);
  if (!sender) throw std::runtime_error(error.message);
  return measure_calls(sources, rate, [&](std::span<const Update> updates, std::int64_t time_ns) {
    furlong_feed_sender_send(sender.get(), reinterpret_cast<const FurlongUpdate*>(updates.data()), updates.size(),
                             time_ns);
  });
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv, argv + argc);
  if (argc != 3 && argc != 4) throw std::invalid_argument("usage: feed_sender_bench cpp|c RATE [PARTITION_COUNT]");
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("feed_sender_bench-{}", getpid());
  std::filesystem::create_directory(directory);
  const bool is_complete = furlong::run_benchmark(directory, arguments[1] == "c", std::stod(arguments[2]),
                                                  argc == 4 ? std::stoi(arguments[3]) : 1);
  std::filesystem::remove_all(directory);
  return is_complete ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
  return 1;
}
