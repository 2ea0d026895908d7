# Without source times, a slow unsequenced standby takes prices back

**Found by** a review of [the order of unsequenced feeds](slow-standby-after-restart.md), in the simulation.

**Symptom.** Every update has the source time 0, or the same one for over 1 s. After a crash, a standby whose feed is 600 ms slower makes bids fresh that are 518 ms older.

**Cause.** Such a feed counted as having reached the stream at once, or after 1 s.

**Fix.** It must have had the stream's last event, and up to seven before it. Only 2 s after the stream had that event does it count as missed.

**Test.** `ParallelSessionsWithASlowFeed.WithoutSourceTimesTakesNoQuoteBack` failed before. `TimelyStandbyWithoutSourceTimesTakesOverInTime` and
`StandbyWithoutSourceTimesThatMissedTheLastQuoteTakesOver` show the recovery.

**Cost.** Without source times, a standby that has missed one of those events, or whose handler makes other updates of them, leaves readers stale or blind for up to 2 s.

## Open: no rule is both safe and live

The stream ends with bid 110. The standby has had 100, and its feed then delivers 101, 102 and so on, all without source times. For any duration T, two histories give it these inputs:

| History | The market | Required |
|---|---|---|
| Its feed is slower by more than T | 100, 101, 102, ..., 110 | Stay stale: each of those bids is older than 110 |
| It missed one update | 100, 110, 101, 102, ... | Take over: each is newer |

A rule that takes over within T is wrong in the first. One that never does leaves readers blind for good in the second, and after every failover between handlers whose updates differ, as
conflated ones do. The default is therefore the safe side for 2 s, and then recovery. Content is also no position: a feed whose last eight events occurred earlier too ends the wait early. By reading, a restart of the
active handler could too; three simulated forms of that took no price back. Source times or sequences remove the ambiguity.

Expected to fail: `ParallelSessions.FeedThatIsThreeSecondsSlowerWithoutSourceTimesTakesNoQuoteBack` and `SlowFeedWithoutSourceTimes*`.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
