// Measures the throughput of the feed sources on one core: feed_bench [FEED_FILE...]

#include <fmt/format.h>

#include <exception>

#include "feed/feed_factory.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kMaxInstruments = 1U << 21U;

// Plays a source with every update overdue, as fast as it yields them.
void measure_source(const std::string& name, const FeedConfig& config) {
  const std::int64_t open_time_ns = get_time_ns();
  const auto source = make_paced_source(config, kMaxInstruments);
  const std::int64_t start_time_ns = get_time_ns();
  source->start(0);
  while (!source->is_finished()) static_cast<void>(source->poll(kMaxScheduledTimeNs));
  const auto update_count = static_cast<double>(source->get_next_sequence() - 1);
  fmt::print("{:40} {:10.0f} updates, open {:7.1f} ms, play {:6.1f}M updates/s\n", name, update_count,
             static_cast<double>(start_time_ns - open_time_ns) / 1e6,
             update_count * 1e3 / static_cast<double>(get_time_ns() - start_time_ns));
}

void measure_generator() {
  for (const std::uint32_t instrument_count : {40'000, 1'500'000}) {
    FeedConfig config{.generator = {.instrument_count = instrument_count, .update_count = 100'000'000, .rate = 64e6}};
    measure_source(fmt::format("generator, {} instruments", instrument_count), config);
    config.refresh_cycle_ns = kSecondNs;
    measure_source("  with a refresh cycle", config);
  }
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  if (argc == 1) furlong::measure_generator();
  for (const char* path : std::span(argv + 1, argv + argc)) {
    furlong::measure_source(path, {.source = furlong::FeedSourceKind::kFile, .path = path});
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
  return 1;
}
