#pragma once

#include <cstdint>

#include "scenario/records/histogram.hpp"

namespace furlong::scenario {

// Calls of operator new so far.
[[nodiscard]] std::uint64_t get_allocation_count() noexcept;

// Resident memory that is neither a file nor shared.
[[nodiscard]] std::uint64_t read_own_memory_bytes();

// Spins for duration_ns, and records how long an event at each 100 ns of that time would have waited for the loop.
void measure_noise_floor(std::int64_t duration_ns, Histogram& delays) noexcept;

}  // namespace furlong::scenario
