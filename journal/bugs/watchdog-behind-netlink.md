# The watchdog killed healthy publishers while a netlink call waited

**Found by** independent model-run tests: `open-operators/busy_kernel_lock_kills_healthy_publisher.py`.

**Symptom.** While the kernel's RTNL lock was busy for over a second, both publishers were killed, and readers got a feed gap.

**Cause.** The thread that fed the watchdog also called `getifaddrs`, in a daemon and in a linked handler.

**Fix.** `KeepaliveThread` reports to the supervisor for both, and does nothing else.

**Cost.** One more sleeping thread under a watchdog. A request of `furlong handover` or `reset-feed` still waits for the monitor's thread.

**Test.** `test_watchdog_does_not_kill_a_publisher_whose_monitor_waits`, which fails without the fix for both kinds of publisher.
