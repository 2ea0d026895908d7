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
#endif

}  // namespace
}  // namespace furlong
