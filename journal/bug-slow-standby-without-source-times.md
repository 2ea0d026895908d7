# Without source times, a slow unsequenced standby takes prices back (open)

**Found by** a review of [the order of unsequenced feeds](bug-slow-standby-after-restart.md), in the simulation.

**Symptom.** Every update has the source time 0, or the same one for over 1 s. After a crash, a standby whose feed is 600 ms slower makes bids fresh that are 518 ms older.

**Cause.** Such a feed counts as having reached the stream at once, or after 1 s.

**Not fixed.** Only the content could order the feeds. A standby that waits for the stream's last event waits for good if it has missed that one, since no later time shows that it has passed it.
A timeout only moves the bug to slower feeds, and makes every such failover miss its deadline. A feed with source times, or with sequences, is ordered.

**Test.** Expected to fail: `ParallelSessionsWithASlowFeed.WithoutSourceTimesTakesNoQuoteBack`.
