// Sends the generator as a live feed on two loopback lines for 3 s, and checks what each receiver gets:
//   live_feed_bench RATE RECEIVER_COUNT unicast|multicast
// Age is the time from an update's schedule to its reception. Apparent age counts from the message's arrival time.

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <string>
#include <thread>
#include <vector>

#include "feed/feed_factory.hpp"
#include "feed/live/line_sender.hpp"
#include "scenario/records/histogram.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kFirstAddress = 0x7F00'4601;
constexpr std::uint32_t kGroup = 0xEFFF'4664;
constexpr std::int64_t kSessionStartNs = 1'700'000'000 * kSecondNs;
constexpr std::int64_t kDurationNs = 3 * kSecondNs;

std::uint64_t extend_digest(std::uint64_t digest, std::span<const Update> updates) {
  for (const Update& update : updates) digest = digest * 31 + update.payload_words[0] + update.instrument_id;
  return digest;
}

std::string format_percentiles(const scenario::Histogram& histogram) {
  return fmt::format("p50_ns={} p90_ns={} p99_ns={}", histogram.get_percentile_ns(0.5),
                     histogram.get_percentile_ns(0.9), histogram.get_percentile_ns(0.99));
}

struct Receiver {
  std::unique_ptr<FeedSource> source;
  std::uint64_t update_count = 0;
  std::uint64_t digest = 0;
  scenario::Histogram ages;
  scenario::Histogram apparent_ages;

  void receive_until(const std::stop_token& stop, std::int64_t start_time_ns) {
    while (!stop.stop_requested()) {
      const FeedBatch* message = source->poll(get_time_ns());
      if (message == nullptr || message->updates.empty() || message->first_sequence <= update_count) continue;
      const std::int64_t now_ns = get_time_ns();
      ages.record(now_ns - start_time_ns - message->updates[message->updates.size() / 2].source_time_ns);
      apparent_ages.record(now_ns - message->arrival_time_ns);
      digest = extend_digest(digest, message->updates);
      update_count += message->updates.size();
    }
  }
};

bool run_benchmark(double rate, std::uint32_t receiver_count, bool is_multicast) {
  ClusterConfig cluster{.stream = "live_feed_bench"};
  for (std::uint32_t index = 1; index <= receiver_count; ++index) {
    cluster.hosts.push_back({.address = kFirstAddress + index, .is_publisher = true});
  }
  const FeedConfig feed{.source = FeedSourceKind::kUdp,
                        .generator = {.duration_ns = kDurationNs, .rate = rate},
                        .refresh_cycle_ns = 0,
                        .line_a = {is_multicast ? kGroup : 0, 24'710},
                        .line_b = {is_multicast ? kGroup : 0, 24'711},
                        .sender_addresses = {kFirstAddress}};
  LineSender sender(make_sender_options(feed, cluster));
  const std::int64_t start_time_ns = get_time_ns() + 200 * kMillisecondNs;
  PacedSource source(make_trace(feed, cluster.max_instruments, TraceUse::kReplay),
                     {.start_time_ns = start_time_ns, .max_message_size = sender.get_batch_size()});
  std::vector<Receiver> receivers(receiver_count);
  std::vector<std::jthread> threads;
  for (std::uint32_t index = 0; index < receiver_count; ++index) {
    receivers[index].source = make_feed_source(feed, cluster, cluster.hosts[index]);
    threads.emplace_back(
        [&, index](const std::stop_token& stop) { receivers[index].receive_until(stop, start_time_ns); });
  }

  std::uint64_t digest = 0;
  while (!source.is_finished()) {
    const FeedBatch* message = source.poll(get_time_ns());
    if (message == nullptr) continue;
    sender.send(
        {kSessionStartNs, message->first_sequence, kSessionStartNs + message->arrival_time_ns, 0, message->updates});
    digest = extend_digest(digest, message->updates);
  }
  const std::uint64_t sent_count = source.get_next_sequence() - 1;
  fmt::print("sent {:.1f}M updates/s\n",
             static_cast<double>(sent_count) * 1e3 / static_cast<double>(get_time_ns() - start_time_ns));
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  threads.clear();
  for (Receiver& receiver : receivers) {
    fmt::print("lost {}; age {}; apparent age {}\n", sent_count - receiver.update_count,
               format_percentiles(receiver.ages), format_percentiles(receiver.apparent_ages));
  }
  return std::ranges::all_of(receivers, [&](const Receiver& receiver) { return receiver.digest == digest; });
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv, argv + argc);
  if (argc != 4) throw std::invalid_argument("usage: live_feed_bench RATE RECEIVER_COUNT unicast|multicast");
  return furlong::run_benchmark(std::stod(arguments[1]), static_cast<std::uint32_t>(std::stoul(arguments[2])),
                                arguments[3] == "multicast")
             ? 0
             : 1;
} catch (const std::exception& error) {
  std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
  return 1;
}
