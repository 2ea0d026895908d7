#pragma once

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <exception>
#include <utility>

#include "os/mapping.hpp"

namespace furlong::test_support {

// A fork that runs one function. It exits with 0 unless an expectation in it failed, and never outlives its parent.
class ChildProcess {
 public:
  static constexpr int kSkippedStatus = 77;

  template <typename Run>
  explicit ChildProcess(const Run& run) {
    std::fflush(nullptr);
    process_id_ = fork();
    if (process_id_ < 0) throw_errno("fork failed");
    if (process_id_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    EXPECT_NO_THROW(run());
    std::fflush(nullptr);
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    if (process_id_ == 0) return;
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

  [[nodiscard]] pid_t get_id() const { return process_id_; }

  // Waits until it stops or ends, and returns the status of waitpid.
  int wait_for_change() {
    int status = 0;
    if (waitpid(process_id_, &status, WUNTRACED) < 0) throw_errno("waitpid failed");
    if (!WIFSTOPPED(status)) process_id_ = 0;
    return status;
  }
  // The exit status, or 128 plus the signal that ended it.
  int wait_for_exit() {
    const int status = wait_for_change();
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }

 private:
  pid_t process_id_ = 0;
};

}  // namespace furlong::test_support
