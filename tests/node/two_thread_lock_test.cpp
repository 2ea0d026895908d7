#include "os/two_thread_lock.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <mutex>

#include "node/idle.hpp"

namespace furlong {
namespace {

TEST(TwoThreadLock, ThreadsOnOneCpuDoNotSwitchAtEachTurn) {
  constexpr std::int64_t kTurnCount = 5'000'000;
  constexpr std::int64_t kMaxSwitchCount = 10'000;
  TwoThreadLock lock;
  std::int64_t total_count = 0;
  const auto take_turns = [&, cpu = sched_getcpu()] {
    pin_thread(cpu, "cpu");
    for (std::int64_t count = 0; count < kTurnCount; ++count) {
      const std::scoped_lock guard(lock);
      ++total_count;
      if (count % 1000 != 0) continue;
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      ASSERT_LT(usage.ru_nvcsw + usage.ru_nivcsw, kMaxSwitchCount);
    }
  };
  {
    const std::jthread first(take_turns);
    const std::jthread second(take_turns);
  }
  EXPECT_EQ(total_count, 2 * kTurnCount);
}

TEST(TwoThreadLock, TryLockFailsWhileTheLockIsHeld) {
  TwoThreadLock lock;
  ASSERT_TRUE(lock.try_lock());
  EXPECT_FALSE(lock.try_lock());
  lock.unlock();
  EXPECT_TRUE(lock.try_lock());
}

}  // namespace
}  // namespace furlong
