// Shows what limits many readers with a backlog: memory bandwidth, or cores that two hardware threads share. Each
// thread either reads a ring of slots, far from the others, or runs arithmetic that uses no memory.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <thread>
#include <vector>

#include "common/cpu.hpp"

namespace furlong::bench {
namespace {

constexpr std::size_t kWordsPerSlot = 8;
constexpr std::size_t kSlotCount = 1U << 21U;
constexpr std::size_t kStepsPerBlock = 4096;
constexpr std::int64_t kDurationNs = 300 * kMillisecondNs;

void read_slots(std::span<const std::uint64_t> ring, std::size_t first_index) {
  std::uint64_t sum = 0;
  for (std::size_t index = first_index; index < first_index + kStepsPerBlock; ++index) {
    __builtin_prefetch(&ring[(index + 128) % kSlotCount * kWordsPerSlot]);
    sum += ring[index % kSlotCount * kWordsPerSlot];
  }
  asm volatile("" : : "r"(sum));
}

// A step is 96 independent additions, about as many instructions as a reader needs for an update.
void add_registers(std::span<const std::uint64_t> /*ring*/, std::size_t addend) {
  std::array<std::uint64_t, 6> sums{};
  for (std::size_t index = 0; index < kStepsPerBlock; ++index) {
#pragma GCC unroll 16
    for (int repeat = 0; repeat < 16; ++repeat) {
      for (std::uint64_t& sum : sums) {
        sum += addend;
        asm volatile("" : "+r"(sum));
      }
    }
  }
}

void print_step_times(const char* name, decltype(read_slots) run_block, std::span<const std::uint64_t> ring,
                      std::span<const int> cpus) {
  std::vector<double> times_ns(cpus.size());
  const std::int64_t start_ns = get_time_ns() + 50 * kMillisecondNs;
  std::vector<std::jthread> threads(cpus.size());
  for (std::size_t index = 0; index < cpus.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      pin_to_cpu(cpus[index]);
      while (get_time_ns() < start_ns) continue;
      std::size_t step_count = 0;
      for (; get_time_ns() < start_ns + kDurationNs; step_count += kStepsPerBlock) {
        run_block(ring, kSlotCount * index / cpus.size() + step_count);
      }
      times_ns[index] = kDurationNs / static_cast<double>(step_count);
    });
  }
  threads.clear();
  std::ranges::sort(times_ns);
  std::printf(" %s: median_ns=%.1f worst_ns=%.1f", name, times_ns[times_ns.size() / 2], times_ns.back());
}

}  // namespace
}  // namespace furlong::bench

int main() {
  using namespace furlong::bench;  // NOLINT(google-build-using-namespace)
  constexpr std::size_t kRingBytes = kSlotCount * kWordsPerSlot * 8;
  void* const memory = mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return 1;
  madvise(memory, kRingBytes, MADV_HUGEPAGE);
  const std::span ring(static_cast<std::uint64_t*>(memory), kSlotCount * kWordsPerSlot);
  std::ranges::fill(ring, 1);
  const std::vector<int> cpus = list_cpus_descending();
  for (const std::size_t thread_count : {1, 5, 10, 20}) {
    if (thread_count > cpus.size()) break;
    std::printf("thread_count=%zu", thread_count);
    print_step_times("slot", read_slots, ring, std::span(cpus).first(thread_count));
    print_step_times("arithmetic", add_registers, ring, std::span(cpus).first(thread_count));
    std::printf("\n");
  }
}
