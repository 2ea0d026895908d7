# An unsequenced feed gap made a backlog fresh

**Found by** independent model-run tests: `api/unsequenced_feed_gap_makes_backlog_fresh.py`.

**Symptom.** After `publish_feed_gap()`, a bid of 2 s was fresh.

**Cause.** The gap was a heartbeat with the present time, and no later message is older than that.

**Fix.** It has the earliest time, so it vouches for nothing.

**Cost.** None.

**Test.** `LinkedFeedTest.FeedGapOfAnUnsequencedFeedHidesNoBacklog` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
