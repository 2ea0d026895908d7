// The instruments of the client benchmarks.
#pragma once

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "furlong/update.hpp"

namespace furlong {

inline constexpr std::uint32_t kInstrumentCount = 40'000;  // The symbols are the decimal ids.

// Zipf-distributed.
inline std::vector<std::uint32_t> draw_instrument_ids(std::size_t count) {
  std::discrete_distribution<std::uint32_t> zipf(kInstrumentCount, 0.5, kInstrumentCount + 0.5,
                                                 [](double rank) { return 1 / rank; });
  std::mt19937 engine(std::random_device{}());
  std::vector<std::uint32_t> ids(count);
  std::ranges::generate(ids, [&] { return zipf(engine); });
  return ids;
}

inline std::vector<Update> make_definitions() {
  std::vector<Update> definitions(kInstrumentCount);
  for (std::uint32_t id = 0; id < kInstrumentCount; ++id) {
    definitions[id] = make_definition(id, 0, Symbol::parse(std::to_string(id)).value());
  }
  return definitions;
}

}  // namespace furlong
