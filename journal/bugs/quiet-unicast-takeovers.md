# Needless takeovers in a quiet market over unicast (open)

**Found by** simulation seed 4007550 at b47ffa1, as two epochs under constant faults.

**Symptom.** With 16 hosts, unicast, a `max_age` of 20 ms, a `takeover_timeout` of 3 ms and only heartbeats, there are 3 takeovers in 5 s. Each continues the stream, so no reader has a gap.

**Cause.** Not traced. The seed had a dead host, and the first guess was that heartbeats went through it, but the takeovers need no fault. A simulated hop takes up to 375 µs, so the interval of the
heartbeats plus their forwarding may simply exceed this timeout.

**Test.** Expected to fail: `QuietUnicastMarket.HasNoTakeoverWithoutAFault`.
