#include "node/feed_prefetcher.hpp"

#include <pthread.h>

#include "core/spin.hpp"
#include "feed/live/live_format.hpp"
#include "node/idle.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

FeedPrefetcher::FeedPrefetcher(int cpu) {
  for (QueuedMessage& queued : queue_) queued.updates.resize(kMaxFeedDatagramUpdates);
  const BlockedSignals blocked_signals;
  thread_ = std::thread([this] { run_thread(); });
  try {
    pin_thread(cpu, "sender_cpu", thread_.native_handle());
  } catch (...) {
    stop_thread();
    throw;
  }
}

FeedPrefetcher::~FeedPrefetcher() { stop_thread(); }

void FeedPrefetcher::stop_thread() noexcept {
  owner_ = Owner::kStopped;
  owner_.notify_one();
  thread_.join();
}

const FeedBatch* FeedPrefetcher::poll(FeedSource& source, std::int64_t now_ns, bool should_prefetch) noexcept {
  // Loaded before write_count_, so that after kCaller the count includes the thread's last message.
  const Owner owner = owner_.load(std::memory_order_acquire);
  if (should_prefetch && owner == Owner::kCaller) {
    source_ = &source;
    owner_ = Owner::kThread;
    owner_.notify_one();
  } else if (!should_prefetch && owner == Owner::kThread) {
    owner_ = Owner::kReleasing;
  }
  // The caller has finished with the previous message. Pairs with the load in prefetch_message.
  if (release_count_.load(std::memory_order_relaxed) != read_count_) {
    release_count_.store(read_count_, std::memory_order_release);
  }
  if (read_count_ != write_count_.load(std::memory_order_acquire)) {
    return &queue_[read_count_++ % kQueueCapacity].message;
  }
  return !should_prefetch && owner == Owner::kCaller ? source.poll(now_ns) : nullptr;
}

void FeedPrefetcher::run_thread() noexcept {
  pthread_setname_np(pthread_self(), "furlong-feed");
  for (Owner owner = owner_; owner != Owner::kStopped; owner = owner_) {
    if (owner == Owner::kCaller) {
      owner_.wait(Owner::kCaller);
    } else if (owner == Owner::kReleasing) {
      owner_.compare_exchange_strong(owner, Owner::kCaller);  // Fails only for kStopped.
    } else if (!prefetch_message()) {
      pause_cpu();
    }
  }
}

bool FeedPrefetcher::prefetch_message() noexcept {
  const std::uint64_t write_count = write_count_.load(std::memory_order_relaxed);
  if (write_count - release_count_.load(std::memory_order_acquire) == kQueueCapacity) return false;
  const FeedBatch* const message = source_->poll(get_time_ns());
  if (message == nullptr) return false;
  QueuedMessage& queued = queue_[write_count % kQueueCapacity];
  queued.updates.assign(message->updates.begin(), message->updates.end());
  queued.message = *message;
  queued.message.updates = queued.updates;
  write_count_.store(write_count + 1, std::memory_order_release);  // Pairs with the load in poll.
  return true;
}

}  // namespace furlong
