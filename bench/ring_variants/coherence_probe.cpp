// Measures what the cache-coherence fabric allows: the rooflines of a shared-memory ring.

#include <atomic>
#include <cstdio>
#include <thread>
#include <vector>

#include "common/cpu.hpp"
#include "scenario/records/histogram.hpp"

namespace furlong::bench {
namespace {

struct alignas(128) Line {
  std::atomic<std::int64_t> value{0};
};

// Half of the median round trip of one cache line between two CPUs.
std::int64_t measure_one_way_ns(const TscClock& clock, int first_cpu, int second_cpu) {
  constexpr int kGroupCount = 30;
  constexpr int kGroupSize = 20;
  Line line;
  std::jthread responder([&] {
    pin_to_cpu(second_cpu);
    for (int round = 0; round < kGroupCount * kGroupSize; ++round) {
      while (line.value.load(std::memory_order_acquire) != 2 * round + 1) continue;
      line.value.store(2 * round + 2, std::memory_order_release);
    }
  });
  pin_to_cpu(first_cpu);
  scenario::Histogram histogram;
  for (int round = 0; round < kGroupCount * kGroupSize;) {
    const std::int64_t start_ns = clock.read_ordered_ns();
    for (const int end = round + kGroupSize; round < end; ++round) {
      line.value.store(2 * round + 1, std::memory_order_release);
      while (line.value.load(std::memory_order_acquire) != 2 * round + 2) continue;
    }
    histogram.record((clock.read_ordered_ns() - start_ns) / (2 * kGroupSize));
  }
  pin_to_cpu(second_cpu);
  return histogram.get_percentile_ns(0.5);
}

void print_latency_rows(const TscClock& clock, int cpu_count, int row_count) {
  std::puts("one-way latency of a cache line, ns");
  for (int row = 0; row < row_count; ++row) {
    std::printf("cpu %2d:", row);
    for (int column = 0; column < cpu_count; ++column) {
      std::printf(" %3ld", row == column ? 0 : measure_one_way_ns(clock, row, column));
    }
    std::puts("");
  }
}

// The time from a store until each of `reader_count` spinning readers has loaded it.
void print_broadcast_latency(const TscClock& clock, int reader_count, std::int64_t interval_ns) {
  Line line;
  std::vector<scenario::Histogram> histograms(reader_count);
  std::vector<std::jthread> readers;
  readers.reserve(reader_count);
  for (int reader = 0; reader < reader_count; ++reader) {
    readers.emplace_back([&, reader] {
      pin_to_cpu(2 + reader);
      for (std::int64_t previous = 0, value = 0; value >= 0; previous = value) {
        while ((value = line.value.load(std::memory_order_acquire)) == previous) _mm_pause();
        if (value > 0) histograms[reader].record(clock.read_ordered_ns() - value);
      }
    });
  }
  pin_to_cpu(1);
  const std::int64_t end_ns = clock.read_ns() + 200 * kMillisecondNs;
  for (std::int64_t now_ns = 0; now_ns < end_ns;) {
    for (const std::int64_t next_ns = now_ns + interval_ns; now_ns < next_ns;) now_ns = clock.read_ns();
    line.value.store(now_ns, std::memory_order_release);
  }
  line.value.store(-1);
  readers.clear();
  std::vector<std::int64_t> medians;
  medians.reserve(histograms.size());
  for (const scenario::Histogram& histogram : histograms) medians.push_back(histogram.get_percentile_ns(0.5));
  std::ranges::sort(medians);
  std::printf("broadcast readers=%2d interval_ns=%5ld p50_ns: best=%ld median=%ld worst=%ld\n", reader_count,
              interval_ns, medians.front(), medians[medians.size() / 2], medians.back());
}

}  // namespace
}  // namespace furlong::bench

int main() {
  using namespace furlong::bench;
  const TscClock clock;
  const int cpu_count = static_cast<int>(std::thread::hardware_concurrency());
  print_latency_rows(clock, cpu_count, std::min(cpu_count, 4));
  for (const int reader_count : {1, 2, 5, 10, 20}) {
    if (reader_count + 2 > cpu_count) break;
    for (const std::int64_t interval_ns : {5000, 1000, 500, 250}) {
      print_broadcast_latency(clock, reader_count, interval_ns);
    }
  }
}
