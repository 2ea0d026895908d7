#include <gtest/gtest.h>

#include <cstdlib>

#include "furlong/clock.hpp"
#include "os/service_notification.hpp"

namespace furlong {
namespace {

// A recorder sends them from its polling thread. Any other state waits 5 s for space.
TEST(ServiceNotifier, KeepaliveDoesNotWaitForAPausedSupervisor) {
  constexpr std::int64_t kMaxDurationNs = 4 * kSecondNs;
  const NotificationSocket socket;
  setenv("NOTIFY_SOCKET", socket.get_address().c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  const ServiceNotifier notifier;
  unsetenv("NOTIFY_SOCKET");  // NOLINT(concurrency-mt-unsafe)
  for (int count = 0; count < 5000; ++count) {
    const std::int64_t start_ns = get_time_ns();
    notifier.send_state("WATCHDOG=1");
    ASSERT_LT(get_time_ns() - start_ns, kMaxDurationNs) << "count=" << count;
  }
  EXPECT_EQ(socket.receive_notification().value_or(Notification{}).state, "WATCHDOG=1");
}

}  // namespace
}  // namespace furlong
