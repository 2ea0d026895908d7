// Ways to test an index block against a subscription of 1 in 64 instruments. The argument is the instrument count.

#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "client/key_filter.hpp"

namespace furlong {
namespace {

enum class Variant : std::uint8_t { kScalarBitmap, kScalarBytes, kDispatched };

template <Variant Kind>
void match_blocks(benchmark::State& state) {
  const auto max_key = static_cast<std::uint32_t>(state.range(0));
  std::mt19937 random(1);
  std::vector<std::uint64_t> bitmap(max_key / 64 + 1, 1);
  std::vector<std::uint8_t> bytes(max_key + 1);
  for (std::uint32_t key = 0; key <= max_key; key += 64) bytes[key] = 1;
  std::vector<IndexBlock> blocks(1024);
  for (IndexBlock& block : blocks) std::ranges::generate(block, [&] { return random() % max_key; });

  const KeyFilter filter(bitmap.data(), max_key);
  for ([[maybe_unused]] auto iteration : state) {
    for (const IndexBlock& block : blocks) {
      std::uint64_t matches = 0;
      if constexpr (Kind == Variant::kScalarBytes) {
#pragma GCC unroll 16
        for (unsigned index = 0; index < block.size(); ++index) {
          matches |= std::uint64_t{bytes[std::min(block[index], max_key)]} << index;
        }
      } else {
        matches = Kind == Variant::kDispatched ? filter.match_keys(block) : filter.match_keys_portably(block);
      }
      benchmark::DoNotOptimize(matches);
    }
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(blocks) * static_cast<std::int64_t>(kKeysPerIndexBlock));
}

BENCHMARK(match_blocks<Variant::kScalarBitmap>)->Arg(40'000)->Arg(1'500'000);
BENCHMARK(match_blocks<Variant::kScalarBytes>)->Arg(40'000)->Arg(1'500'000);
BENCHMARK(match_blocks<Variant::kDispatched>)->Arg(40'000)->Arg(1'500'000);

}  // namespace
}  // namespace furlong
