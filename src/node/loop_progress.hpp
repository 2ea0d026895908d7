#pragma once

#include <atomic>
#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/detail/book_rows.hpp"
#include "furlong/instrument_state.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// Tells the thread that feeds a watchdog whether the main loop is alive. One pass of that loop can copy, verify and
// install a whole table, which takes seconds for the largest ones.
class LoopProgress {
 public:
  explicit LoopProgress(const ClusterConfig& config) noexcept
      : max_pass_ns_(kMaxNsPerTableByte * config.max_instruments *
                     static_cast<std::int64_t>(sizeof(InstrumentState) + config.user_kind_count * sizeof(UserValue) +
                                               detail::get_book_row_size(config.book_depth))) {}

  // One store, to a cache line that the other thread touches a few times a second.
  void report_pass() noexcept { has_pass_.store(true, std::memory_order_relaxed); }
  void forget_passes() noexcept { has_pass_.store(false, std::memory_order_relaxed); }

  // True if a pass has ended since the last call, or if the watchdog could otherwise expire during a table's pass.
  [[nodiscard]] bool check_liveness(std::int64_t watchdog_timeout_ns, std::int64_t now_ns) noexcept {
    if (!has_pass_.exchange(false, std::memory_order_relaxed))
      return now_ns - last_pass_ns_ < max_pass_ns_ - watchdog_timeout_ns / 2;
    last_pass_ns_ = now_ns;
    return true;
  }

 private:
  static constexpr std::int64_t kMaxNsPerTableByte = 16;  // An install takes 2, and up to 8 on a busy machine.

  alignas(64) std::atomic<bool> has_pass_{false};
  alignas(64) std::int64_t max_pass_ns_;
  std::int64_t last_pass_ns_ = kNoTimeNs;
};

}  // namespace furlong
