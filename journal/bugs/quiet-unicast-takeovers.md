# Needless takeovers in a quiet market over unicast

**Found by** simulation seed 4007550 at b47ffa1, as two epochs under constant faults.

**Symptom.** With 16 hosts, unicast, a `max_age` of 20 ms, a `takeover_timeout` of 3 ms and only heartbeats, there were 3 takeovers in 5 s. Each continued the stream, so no reader had a gap.

**Cause.** The rotation sends a heartbeat only every eighth of `max_age`, here 2.5 ms. The standby counted every heartbeat of its own feed as one that the stream owed, which left 0.5 ms of the timeout for the network.

**Fix.** With unicast, heartbeats count as silence only after that interval. A crash in a market without updates is detected up to 5 ms later.

**Test.** `QuietUnicastMarket.HasNoTakeoverWithoutAFault`.
