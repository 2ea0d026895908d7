// Ways to test an index block against a subscription. The arguments are the instrument count and the subscribed count.

#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "client/key_filter.hpp"

namespace furlong {
namespace {

// A byte for each key instead of a bit.
struct ByteKeyFilter {
  static inline std::vector<std::uint8_t> bytes;

  static bool is_supported() { return true; }
  static std::uint64_t match_keys(const KeySet& set, const IndexBlock& keys) {
    std::uint64_t matches = 0;
#pragma GCC unroll 16
    for (unsigned index = 0; index < keys.size(); ++index) {
      matches |= std::uint64_t{bytes[std::min(keys[index], set.get_max_key())]} << index;
    }
    return matches;
  }
};

#if defined(__x86_64__)
// NOLINTBEGIN(portability-simd-intrinsics)
// Avx2KeyFilter with the gather instruction.
struct GatherKeyFilter {
  static bool is_supported() { return Avx2KeyFilter::is_supported(); }
  [[gnu::target("avx2")]] static std::uint64_t match_keys(const KeySet& set, const IndexBlock& keys) {
    const __m256i max_key = _mm256_set1_epi32(static_cast<int>(set.get_max_key()));
    const auto* const bitmap = reinterpret_cast<const int*>(set.get_bitmap());
    std::uint64_t matches = 0;
#pragma GCC unroll 8
    for (unsigned index = 0; index < kKeysPerIndexBlock; index += 8) {
      const __m256i key = _mm256_min_epu32(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&keys[index])), max_key);
      const __m256i words = _mm256_i32gather_epi32(bitmap, _mm256_srli_epi32(key, 5), 4);
      // Shifting left by 31 - key % 32 moves the key's bit to the sign.
      const __m256i signs = _mm256_sllv_epi32(words, _mm256_andnot_si256(key, _mm256_set1_epi32(31)));
      matches |= static_cast<std::uint64_t>(_mm256_movemask_ps(_mm256_castsi256_ps(signs))) << index;
    }
    return matches;
  }
};
// NOLINTEND(portability-simd-intrinsics)
#endif

template <typename Filter>
void match_blocks(benchmark::State& state) {
  if (!Filter::is_supported()) return state.SkipWithError("this processor lacks the filter's instructions");
  const auto max_key = static_cast<std::uint32_t>(state.range(0));
  std::mt19937 random(1);
  KeySet set;
  set.reset(max_key);
  for (std::int64_t count = 0; count < state.range(1); ++count) set.insert(random() % max_key);
  ByteKeyFilter::bytes.clear();
  for (std::uint32_t key = 0; key <= max_key; ++key) ByteKeyFilter::bytes.push_back(set.contains(key) ? 1 : 0);
  // More blocks than the branch predictor can learn.
  std::vector<IndexBlock> blocks(16'384);
  for (IndexBlock& block : blocks) std::ranges::generate(block, [&] { return random() % max_key; });

  for ([[maybe_unused]] auto iteration : state) {
    for (const IndexBlock& block : blocks) benchmark::DoNotOptimize(Filter::match_keys(set, block));
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(blocks) * static_cast<std::int64_t>(kKeysPerIndexBlock));
}

void add_sizes(benchmark::internal::Benchmark* benchmark) { benchmark->ArgsProduct({{40'000, 1'500'000}, {10, 4000}}); }

BENCHMARK(match_blocks<PortableKeyFilter>)->Apply(add_sizes);
BENCHMARK(match_blocks<ByteKeyFilter>)->Apply(add_sizes);
#if defined(__x86_64__)
BENCHMARK(match_blocks<GatherKeyFilter>)->Apply(add_sizes);
BENCHMARK(match_blocks<Avx2KeyFilter>)->Apply(add_sizes);
#endif

}  // namespace
}  // namespace furlong
