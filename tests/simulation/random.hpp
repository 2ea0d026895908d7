#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

namespace furlong::simulation {

// The standard fixes the engine's output but not that of its distributions, so a seed would not be portable with them.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_word() { return engine_(); }
  // Both limits are included.
  std::int64_t draw(std::int64_t low, std::int64_t high) {
    return low + static_cast<std::int64_t>(engine_() % static_cast<std::uint64_t>(high - low + 1));
  }
  std::uint32_t draw_index(std::size_t size) { return static_cast<std::uint32_t>(engine_() % size); }
  bool draw_percent(std::int64_t percent) { return percent > 0 && draw(0, 99) < percent; }
  template <typename Value>
  Value choose(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace furlong::simulation
