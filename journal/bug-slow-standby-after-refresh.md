# A slow unsequenced standby takes back a value that the stream had only from a refresh (open)

**Found by** independent model-run tests: `publisher/refresh_after_loss_lets_standby_go_back.py`.

**Symptom.** The active handler loses a burst, restates bid 110 with the refresh flag, and crashes before the next market event. A standby whose feed is slower then makes 101 fresh.

**Cause.** Only market events move [the stream's mark](bug-slow-standby-after-restart.md), so the standby counts as current and sets no floor.

**Open.** No fix was tried. The table's highest source time could become the mark after a feed gap, but a refresh with a handler's own clock would then make every standby look slow.

**Test.** Expected to fail: `ParallelSessions.SlowFeedTakesNoRefreshedQuoteBack`.
