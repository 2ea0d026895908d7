#include "os/mapping.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <cerrno>
#include <csignal>
#include <filesystem>

#include "support/temporary_directory.hpp"

namespace {
int interruption_count = 0;  // How many more calls a SIGPROF interrupts, if it is not blocked.
}  // namespace

// Behaves like tmpfs on Linux 6.1. The linker's --wrap=posix_fallocate option dictates these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_posix_fallocate(int descriptor, off_t offset, off_t size);
extern "C" int __wrap_posix_fallocate(int descriptor, off_t offset, off_t size) {
  sigset_t blocked_signals;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked_signals);
  if (interruption_count == 0 || sigismember(&blocked_signals, SIGPROF) == 1) {
    return __real_posix_fallocate(descriptor, offset, size);
  }
  --interruption_count;
  return EINTR;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace furlong {
namespace {

TEST(AllocateFile, IsNotInterruptedByAnIntervalTimer) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("file");
  interruption_count = 1000;
  allocate_file(FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)), 4096, path);
  EXPECT_EQ(std::exchange(interruption_count, 0), 1000);
  EXPECT_EQ(std::filesystem::file_size(path), 4096);
}

}  // namespace
}  // namespace furlong
