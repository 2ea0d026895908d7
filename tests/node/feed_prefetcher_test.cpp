#include "node/feed_prefetcher.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>
#include <vector>

namespace furlong {
namespace {

// Numbers its updates in source_time_ns, and reuses one buffer, as a real source does.
class CountingSource final : public FeedSource {
 public:
  const FeedBatch* poll(std::int64_t /*now_ns*/) override {
    EXPECT_FALSE(is_polling_.exchange(true)) << "two threads are inside the source";
    ++(std::this_thread::get_id() == creator_id_ ? direct_poll_count : prefetch_poll_count);
    message_.first_sequence += updates_.size();
    updates_.resize(random_() % 40);
    for (std::size_t index = 0; index < updates_.size(); ++index) {
      updates_[index].source_time_ns = static_cast<std::int64_t>(message_.first_sequence + index);
    }
    message_.arrival_time_ns = static_cast<std::int64_t>(message_.first_sequence);
    message_.updates = updates_;
    is_polling_ = false;
    return &message_;
  }

  std::atomic<std::uint64_t> direct_poll_count{0};
  std::atomic<std::uint64_t> prefetch_poll_count{0};

 private:
  std::thread::id creator_id_ = std::this_thread::get_id();
  std::atomic<bool> is_polling_{false};
  std::minstd_rand random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp,bugprone-random-generator-seed): reproducible.
  std::vector<Update> updates_;
  FeedBatch message_{.session_id = 1, .first_sequence = 1};
};

TEST(FeedPrefetcher, KeepsEveryMessageInOrderWhileTheSourceChangesThreads) {
  CountingSource source;
  FeedPrefetcher prefetcher(-1);
  std::uint64_t next_sequence = 1;
  for (int phase = 0; phase < 120; ++phase) {
    // Some phases end before the queue is empty or the thread has reacted, and others long after.
    for (int message_count = 0; message_count < phase % 7 * 9 + 1;) {
      const FeedBatch* const message = prefetcher.poll(source, 0, phase % 2 == 0);
      if (message == nullptr) {
        std::this_thread::yield();
        continue;
      }
      ++message_count;
      if (phase % 30 == 0) std::this_thread::yield();  // Lets the thread fill the queue while `message` is in use.
      ASSERT_EQ(message->first_sequence, next_sequence);
      ASSERT_EQ(message->arrival_time_ns, next_sequence);
      for (const Update& update : message->updates) ASSERT_EQ(update.source_time_ns, next_sequence++);
    }
  }
  EXPECT_GT(source.direct_poll_count, 0);
  EXPECT_GT(source.prefetch_poll_count, 0);
}

TEST(FeedPrefetcher, RefusesACpuThatDoesNotExist) { EXPECT_THROW(FeedPrefetcher(1023), std::runtime_error); }

}  // namespace
}  // namespace furlong
