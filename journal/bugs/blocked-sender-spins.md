# A blocked sender retried a million times a second

**Found by** independent model-run tests, after `test_slow_group_does_not_hold_up_the_other` had failed in the CI.

**Symptom.** While a group's send buffer was full, the sender thread used a whole CPU, even with `idle = "sleep"`. Without a multicast route, each attempt allocated a route entry. The kernel scans those whenever any
namespace loses an interface, which blocked daemons for 8 s, and once the whole machine for 172 s.

**Cause.** `Sender::poll` reported work for a batch of which nothing was sent, and nothing limited the attempts of a spinning thread.

**Fix.** `poll` reports only a completed batch. `UdpSocket` makes no system call for 50 µs for a destination that has met a full buffer, which also covers the recovery server's repair group and the feed's sender.
A growing interval in `Sender` was written first and dropped: it covered only that class.

**Cost.** A send can leave up to 50 µs after the buffer has room again. The default buffer of 16 MiB takes 5 ms to drain at 25 Gbit/s, so the link does not idle.

**Test.** `UdpSocket.RetriesABlockedDestinationAtMostOnceIn50Microseconds` counts the kernel's refusals; `SenderTest.ReportsNoWorkWhileTheSendBufferIsFull`.
