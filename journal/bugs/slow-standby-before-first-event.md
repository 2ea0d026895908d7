# A slow unsequenced standby that has seen no market event takes back a refreshed value

**Found by** a review. It is the remainder of [the bug with refreshes](slow-standby-after-refresh.md).

**Symptom.** The stream has had no market event since the standby started. The active handler refreshes a new bid and crashes. The standby's slower feed then makes older bids fresh.

**Cause.** A refresh can have the handler's own clock. Only a market event shows whether its source time is one that the feed will reach, so without one the standby ignores it.

**Tried.** Believing that source time fixed this, but [blinded all readers](refresh-replaces-stream-mark.md) after a plain handover before the opening, and was undone.
A timeout would make readers stale for the first 2 s of the market after each such handover.

**Test.** Expected to fail: `ParallelSessionsBeforeTheFirstEvent.SlowFeedTakesNoRefreshedQuoteBack`. It has not been run with separate processes.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
