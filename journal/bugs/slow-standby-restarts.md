# A slow unsequenced standby that restarts after its takeover takes prices back

**Found by** independent model-run tests: `cluster/restarted_slow_standby_goes_back.py`.

**Symptom.** The standby takes over with bid 110 invalid, and restarts before its feed has caught up. Its feed then makes 101 fresh.

**Cause.** [The floor](private-session-order.md) is only in that process. A session that starts after the stream's last data counts as its successor, whose source times may start again.

**Open.** No fix was built. The takeover has replaced every table by one with the standby's older source times, so nothing is left to compare with. A fix needs the floor's time in the stream's
position, which changes the segment and the wire format, and a way to tell a slow feed from one whose source times have restarted.

**Test.** Expected to fail: `ParallelSessionsWithAStalledFeed.RestartOfTheStandbyAfterItsTakeoverTakesNoQuoteBack`.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
