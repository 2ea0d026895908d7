// What a subscriber of few instruments pays for each update in its backlog, by the way in which it finds its own.

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstdio>
#include <numeric>
#include <random>
#include <vector>

#include "furlong/clock.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint32_t kInstrumentCount = 40'000;
constexpr std::size_t kSlotCount = 1U << 21U;
constexpr std::size_t kLineKeyCount = 16;

struct alignas(64) Slot {
  std::uint32_t instrument_id = 0;
};

struct Ring {
  HugePageVector<Slot> slots{kSlotCount};
  HugePageVector<std::uint32_t> index = HugePageVector<std::uint32_t>(kSlotCount);
  std::vector<std::uint32_t> handles = std::vector<std::uint32_t>(kInstrumentCount);  // 0: not subscribed.
  std::vector<std::uint32_t> bits = std::vector<std::uint32_t>(kInstrumentCount / 32 + 1);
};

// Each returns one bit for each of the 16 updates from `position` on, set if it is subscribed.
std::uint32_t match_slots(const Ring& ring, std::size_t position) {
  std::uint32_t matches = 0;
  for (std::size_t lane = 0; lane < kLineKeyCount; ++lane) {
    __builtin_prefetch(&ring.slots[(position + lane + 80) % kSlotCount]);
    matches |= static_cast<std::uint32_t>(ring.handles[ring.slots[position + lane].instrument_id] != 0) << lane;
  }
  return matches;
}

std::uint32_t match_handles(const Ring& ring, std::size_t position) {
  std::uint32_t matches = 0;
  for (std::size_t lane = 0; lane < kLineKeyCount; ++lane) {
    matches |= static_cast<std::uint32_t>(ring.handles[ring.index[position + lane]] != 0) << lane;
  }
  return matches;
}

std::uint32_t match_bits(const Ring& ring, std::size_t position) {
  std::uint32_t matches = 0;
  for (std::size_t lane = 0; lane < kLineKeyCount; ++lane) {
    const std::uint32_t key = ring.index[position + lane];
    matches |= (ring.bits[key / 32] >> (key % 32) & 1U) << lane;
  }
  return matches;
}

[[gnu::target("avx2")]] std::uint32_t match_avx2(const Ring& ring, std::size_t position) {
  std::uint32_t matches = 0;
  for (std::size_t lane = 0; lane < kLineKeyCount; lane += 8) {
    const __m256i keys = _mm256_load_si256(reinterpret_cast<const __m256i*>(&ring.index[position + lane]));
    const __m256i words =
        _mm256_i32gather_epi32(reinterpret_cast<const int*>(ring.bits.data()), _mm256_srli_epi32(keys, 5), 4);
    const __m256i signs = _mm256_sllv_epi32(words, _mm256_andnot_si256(keys, _mm256_set1_epi32(31)));
    matches |= static_cast<std::uint32_t>(_mm256_movemask_ps(_mm256_castsi256_ps(signs))) << lane;
  }
  return matches;
}

template <auto kMatch>
void print_cost(const char* name, const Ring& ring, std::uint64_t expected_count) {
  std::printf("  %s", name);
  for (int repeat = 0; repeat < 3; ++repeat) {
    for (const Slot& slot : ring.slots) _mm_clflush(&slot);
    for (std::size_t position = 0; position < kSlotCount; position += kLineKeyCount) _mm_clflush(&ring.index[position]);
    _mm_mfence();
    const std::int64_t start_ns = get_time_ns();
    std::uint64_t count = 0;
    for (std::size_t position = 0; position < kSlotCount; position += kLineKeyCount) {
      __builtin_prefetch(&ring.index[(position + 32 * kLineKeyCount) % kSlotCount]);
      for (std::uint32_t matches = kMatch(ring, position); matches != 0; matches &= matches - 1) {
        __builtin_prefetch(&ring.slots[position + std::countr_zero(matches)]);
        ++count;
      }
    }
    std::printf(count == expected_count ? " %.2f" : " WRONG %.2f",
                static_cast<double>(get_time_ns() - start_ns) / kSlotCount);
  }
}

void print_costs(std::uint32_t subscribed_count) {
  Ring ring;
  for (std::uint32_t instrument_id = 0; instrument_id < kInstrumentCount;
       instrument_id += kInstrumentCount / subscribed_count) {
    ring.handles[instrument_id] = 1;
    ring.bits[instrument_id / 32] |= 1U << (instrument_id % 32);
  }
  std::mt19937 random(subscribed_count);
  std::uint64_t expected_count = 0;
  for (std::size_t position = 0; position < kSlotCount; ++position) {
    ring.index[position] = ring.slots[position].instrument_id = random() % kInstrumentCount;
    expected_count += ring.handles[ring.index[position]];
  }
  std::printf("subscribed=%u ns/update:", subscribed_count);
  print_cost<match_slots>("slots", ring, expected_count);
  print_cost<match_handles>("index+handles", ring, expected_count);
  print_cost<match_bits>("index+bitset", ring, expected_count);
  if (__builtin_cpu_supports("avx2")) print_cost<match_avx2>("index+avx2", ring, expected_count);
  std::puts("");
}

}  // namespace
}  // namespace furlong::bench

int main() {
  for (const std::uint32_t subscribed_count : {10, 400, 4000}) furlong::bench::print_costs(subscribed_count);
}
