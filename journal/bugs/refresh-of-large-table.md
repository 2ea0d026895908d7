# After a feed gap, a large table stays invalid for over a second (open)

**Found by** [the measurement of the refresh cycle](../refresh-rate.md#cost).

**Symptom.** With 1.2M instruments, the last one is valid 24 s after a gap in an idle market, and 5.8 s after one at 5M updates/s. A feed without a refresh cycle or a snapshot never restates it.

**Cause.** The default cycle restates 50,000 instruments a second, plus one for every 32 updates.

**Why it is open.** A cycle of 1 s costs every host 4.8M updates/s at that size, all day. A refresh on request would make the numbering depend on losses. `feed.refresh_cycle` sets a period.

**Test.** Expected to fail: `DefaultRefreshCycle.RestatesALargeTableWithinASecond`.
