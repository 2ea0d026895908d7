#include "backtest/bound_clock.hpp"

#include <array>
#include <atomic>
#include <limits>
#include <stdexcept>
#include <string>
#include <utility>

namespace furlong {
namespace {

using Closure = std::function<std::int64_t()>;

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): a function pointer has no other state.
std::array<std::atomic<const Closure*>, BoundClock::kMaxCount> closures{};
std::atomic<std::size_t> next_index{0};  // Rotates, so that a function is reused as late as possible.
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

[[gnu::noinline]] std::int64_t call_closure(std::size_t index) noexcept {
  const Closure* const closure = closures[index];
  return closure != nullptr ? (*closure)() : std::numeric_limits<std::int64_t>::max();
}

template <std::size_t Index>
std::int64_t read_clock() noexcept {
  return call_closure(Index);
}

template <std::size_t... Indexes>
constexpr std::array<ClockFunction, sizeof...(Indexes)> make_functions(std::index_sequence<Indexes...> /*indexes*/) {
  return {&read_clock<Indexes>...};
}

constexpr auto kFunctions = make_functions(std::make_index_sequence<BoundClock::kMaxCount>());

}  // namespace

BoundClock::BoundClock(std::function<std::int64_t()> read_time_ns) : read_time_ns_(std::move(read_time_ns)) {
  for (std::size_t attempt = 0; attempt < kMaxCount; ++attempt) {
    index_ = next_index++ % kMaxCount;
    const Closure* expected = nullptr;
    if (closures[index_].compare_exchange_strong(expected, &read_time_ns_)) return;
  }
  throw std::runtime_error("a process can have at most " + std::to_string(kMaxCount) + " backtests at a time");
}

BoundClock::~BoundClock() { closures[index_] = nullptr; }

ClockFunction BoundClock::get_function() const noexcept { return kFunctions[index_]; }

}  // namespace furlong
