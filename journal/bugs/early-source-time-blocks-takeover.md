# One source time that is ahead delays an unsequenced standby's takeover

**Found by** independent model-run tests: `failover/one_early_source_time_blocks_takeover.py`, in 4 of 4 runs. It is a regression of 67c8db0.

**Symptom.** The last quote before a crash has a source time 3 s ahead of the following ones. Readers are blind for 3 s beside a ready standby.

**Cause.** The standby's progress is the maximum of its last 64 updates, so it falls behind the stream's again. A feed that is behind and advancing is awaited.

**Fix.** The standby searches its retained feed for the stream's last event, and remembers that it has had it ([the rule](slow-standby-after-restart.md)).

**Cost.** The search reads up to 1M retained updates, once for each position at which the stream rests for 5 ms while the feed is behind.

**Test.** `ParallelSessions.OneEarlySourceTimeDoesNotDelayATakeover`, which failed before.

## A standby that also missed the last update

Independent model-run tests (`publisher/old_early_time_blocks_takeover.py`) showed that the rule for [two clocks](slow-standby-after-restart.md) made such a standby wait for the wrong time, because only the
stream's events aged that time. Its own feed's events now do too. `ParallelSessionsAfterAnEarlySourceTime.StandbyThatMissedTheLastQuoteTakesOver` failed before.

**Open.** It still waits until 2 to 4 s after the wrong time, which it cannot tell from a leading clock. Expected to fail: `StandbyThatMissedTheLastQuoteTakesOverInTime`.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
