# A slow unsequenced standby takes a price back after the active handler restarted (open)

**Found by** independent model-run tests: `failover/slow_unsequenced_standby_after_restart.py`, in 4 of 4 runs. Release 0.3.0 does not show it.

**Symptom.** The standby's feed is behind. The active handler restarts, and crashes again before it has restated a field. Readers had bid 90, and then the
standby's older bid 100 is fresh.

**Cause.** [The standby drops fields that may be older](bug-private-session-order.md) by comparing with the stream's table, which the restart has emptied.

**Open.** No fix was tried. While the standby's feed is behind, every field that a table with a feed gap has never had could count as newer, also in `SourceTimeFloor`.

**Test.** Expected to fail: `ParallelSessions.SlowFeedTakesNoQuoteBackAfterARestartOfTheActiveHandler`.
