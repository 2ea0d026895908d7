#include "os/thread_exit_signal.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace furlong {
namespace {

TEST(ThreadExitSignal, IsSetByTheDestructor) {
  std::uint32_t word = ThreadExitSignal::kExited;
  {
    const ThreadExitSignal signal(word);
    EXPECT_FALSE(ThreadExitSignal::has_exited(word));
  }
  EXPECT_TRUE(ThreadExitSignal::has_exited(word));
}

TEST(ThreadExitSignal, IsSetBySigkillAndNotBySigstop) {
  void* const page = mmap(nullptr, sizeof(std::uint32_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(page, MAP_FAILED);
  std::uint32_t& word = *static_cast<std::uint32_t*>(page);
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    const ThreadExitSignal signal(word);
    _exit(raise(SIGSTOP));
  }
  EXPECT_EQ(waitpid(child_id, nullptr, WUNTRACED), child_id);
  EXPECT_FALSE(ThreadExitSignal::has_exited(word));
  kill(child_id, SIGKILL);
  EXPECT_EQ(waitpid(child_id, nullptr, 0), child_id);
  EXPECT_TRUE(ThreadExitSignal::has_exited(word));
  munmap(page, sizeof(word));
}

}  // namespace
}  // namespace furlong
