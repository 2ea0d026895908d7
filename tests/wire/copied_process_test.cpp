#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "support/expected_failure.hpp"
#include "wire/envelope.hpp"

namespace furlong {
namespace {

// A raw clone runs no handler of fork, so it copies a sender as the clone of a virtual machine does.
TEST(CopiedProcess, DoesNotRepeatTheNonceOfItsOriginal) {
  const auto read_keys = [] { return std::vector{SecretKey{}}; };
  EnvelopeWriter writer({.stream = "test", .keys = std::make_shared<KeyStore>(kClusterKeyPurpose, "test", read_keys)});
  const auto seal_header = [&] {
    std::array<std::byte, sizeof(WireHeader)> datagram{};
    writer.seal_datagram(datagram, datagram.size());
    return read_unaligned<WireHeader>(datagram);
  };
  const std::uint64_t run_id = seal_header().run_id;
  const auto child_id = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, nullptr, nullptr, nullptr, nullptr));
  if (child_id == 0) syscall(SYS_exit_group, seal_header().run_id != run_id ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  ASSERT_TRUE(WIFEXITED(status));
  test_support::expect_failure("authentication-limits", [&] { EXPECT_EQ(WEXITSTATUS(status), 0); });
}

}  // namespace
}  // namespace furlong
