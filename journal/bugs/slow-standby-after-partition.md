# After a partition, a slow unsequenced standby takes prices back

**Found by** independent model-run tests: `cluster/healed_partition_lets_unsequenced_feed_go_back.py`. They saw it on release 0.3.0 too.

**Symptom.** The active publisher's side is cut off for 1.5 s, and a standby whose feed is 0.5 s slower takes over. When the partition ends, the fresh bid on the first side goes from 251 back to 211.

**Cause.** Only a publisher that takes over compared source times, and only with its own host's segment. Hosts accepted any snapshot of another private session.

**Fix.** A host whose stream was at most 25 ms old when it learned of the other epoch compares that snapshot with its table (`SourceTimeGuard`). It refuses one that has a differing valid value with
a lower source time, if the highest source time is lower too, and asks again 50 ms later. The first version compared after crashes as well, where one wrong source time then delayed the failover
(`OneEarlySourceTimeDoesNotDelayATakeover`).

**Test.** `ParallelSessionsAfterAPartition.SlowFeedTakesNoQuoteBack` failed before. `FeedThatNeverPassesTheTableIsAcceptedAfterATimeout` and `TimelyFeedIsFreshWithoutDelay` show the recovery.
The script exits with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** Those hosts are stale for the standby's lag, up to 2 s, and fetch up to 20 snapshots a second meanwhile. A source time that is ahead can cause that wait in a handover too.

**Open.** The refusal ends after 2 s, because a wrong source time, or an update that the standby has missed in a quiet market, would otherwise blind the host for good. A slower feed still goes back.
The comparison also misses a status, which has no time in a table; a stream that was over 25 ms old; and a standby that took over within 0.5 s of its start, which looks like a restart.
It accepts a snapshot whose highest source time is not lower: with times in whole seconds, one time that is ahead, or refreshes with the handler's own clock. Independent model-run tests showed that with
`unsequenced/guard_accepts_equal_or_higher_maximum.py`. Comparing only the values that differ would cover the last two, and was not attempted.
Expected to fail: `ParallelSessionsAfterAPartition.FeedThatIsThreeSecondsSlowerTakesNoQuoteBack` and `SourceTimesInSecondsTakeNoQuoteBack`.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
