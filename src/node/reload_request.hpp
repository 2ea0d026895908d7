#pragma once

#include <atomic>
#include <cstdint>

namespace furlong {

// Observes the requests to read the cluster file again. They are process-wide, like the SIGHUP that causes them.
class ReloadListener {
 public:
  // Async-signal-safe.
  static void request_reload() noexcept { request_count.fetch_add(1); }

  // Whether there was a request since the last call, or since the process started.
  [[nodiscard]] bool consume_request() noexcept {
    const std::uint64_t previous_count = consumed_count_;
    consumed_count_ = request_count.load();
    return consumed_count_ != previous_count;
  }

 private:
  static inline std::atomic<std::uint64_t> request_count{0};
  std::uint64_t consumed_count_ = 0;
};

}  // namespace furlong
