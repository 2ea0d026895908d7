#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/update.hpp"

namespace furlong {

// An epoch has the table and the updates of previous_epoch below first_sequence. Its own updates from there on can
// differ from those that previous_epoch went on to publish.
struct Continuation {
  Epoch previous_epoch;  // Zero if the epoch started with a table of its own.
  std::uint64_t first_sequence = 0;
};

// On the clock of the epoch's publisher.
struct EpochTimes {
  std::int64_t first_origin_time_ns = kNoTimeNs;  // Of a continuation. None of its updates is older.
  // A lower bound of (the previous epoch's clock - this one), at some time after first_origin_time_ns.
  std::int64_t clock_shift_ns = kNoTimeNs;
};

// What a host needs to know about an epoch before it enters it. Constant.
struct EpochStart {
  // Its own, then those of the epochs before it, for a host that has missed them.
  std::array<Continuation, 4> continuations;
  EpochTimes times;
  std::uint64_t feed_generation = 0;  // A continuation can raise it.

  [[nodiscard]] bool is_continuation() const noexcept { return continuations[0].previous_epoch != Epoch{}; }
  [[nodiscard]] std::uint64_t get_first_sequence() const noexcept { return continuations[0].first_sequence; }
  void add_continuation(const Continuation& newest) noexcept {
    std::shift_right(continuations.begin(), continuations.end(), 1);
    continuations[0] = newest;
  }
};

}  // namespace furlong
