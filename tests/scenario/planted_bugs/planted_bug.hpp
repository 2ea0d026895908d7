#pragma once

#include <cstdlib>
#include <string_view>

#include "furlong/clock.hpp"

// Included before each source file that plant_bugs.py has patched.

inline bool is_bug_selected(std::string_view name) noexcept {
  const char* const names = std::getenv("FURLONG_PLANTED_BUGS");
  return names != nullptr && std::string_view(names).find(name) != std::string_view::npos;
}

inline void spin_for_planted_bug() noexcept {
  const std::int64_t end_ns = furlong::get_time_ns() + 20 * furlong::kMicrosecondNs;
  while (furlong::get_time_ns() < end_ns) {
  }
}

// A macro, so that each use has its own cached value.
#define IS_PLANTED(name)                                   \
  ([] {                                                    \
    static const bool is_selected = is_bug_selected(name); \
    return is_selected;                                    \
  }())
