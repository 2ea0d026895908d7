#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "feed/feed_source.hpp"

namespace furlong {

// Polls a feed source either on the caller's thread or ahead of it on a thread of its own, and changes between the two
// without losing or reordering a message.
//
// A standby's thread also receives the whole stream, and would have no reserve at 10M updates/s if it read both feed
// lines as well. The active publisher reads them directly, which saves the transfer between cores.
class FeedPrefetcher {
 public:
  // The thread spins while it has the source, and blocks otherwise. It runs on `cpu`, or with -1 on the CPUs that the
  // caller may use now. Throws std::runtime_error.
  explicit FeedPrefetcher(int cpu);
  FeedPrefetcher(const FeedPrefetcher&) = delete;
  FeedPrefetcher& operator=(const FeedPrefetcher&) = delete;
  ~FeedPrefetcher();

  // As source.poll. `should_prefetch` selects the thread that polls it from now on. `source` must be the same in every
  // call, and outlive this object.
  [[nodiscard]] const FeedBatch* poll(FeedSource& source, std::int64_t now_ns, bool should_prefetch) noexcept;

 private:
  // Lets the thread keep reading while the caller works through a backlog of the stream. The source's socket buffers
  // absorb bursts, so a longer queue would only displace more of the caller's cache.
  static constexpr std::uint64_t kQueueCapacity = 128;

  // Who may call the source. Only the thread leaves kReleasing, and only the caller leaves the others.
  enum class Owner : std::uint32_t { kCaller, kThread, kReleasing, kStopped };

  struct alignas(64) QueuedMessage {
    FeedBatch message;
    std::vector<Update> updates;
  };

  void run_thread() noexcept;
  [[nodiscard]] bool prefetch_message() noexcept;
  void stop_thread() noexcept;

  FeedSource* source_ = nullptr;
  std::array<QueuedMessage, kQueueCapacity> queue_;
  // Each is written by one thread, and has its own cache line.
  alignas(64) std::atomic<std::uint64_t> write_count_{0};
  alignas(64) std::atomic<std::uint64_t> release_count_{0};
  alignas(64) std::uint64_t read_count_ = 0;
  alignas(64) std::atomic<Owner> owner_{Owner::kCaller};
  std::thread thread_;
};

}  // namespace furlong
