# A refreshed quote with the handler's own clock blocks an unsequenced standby that starts later

**Found by** independent model-run tests: `unsequenced/load/scenario.py clock=midnight refresh=own start=late`.

**Symptom.** Source times are below the wall clock, for example since midnight, and refreshed quotes have the wall clock. A standby starts after them and takes over before the next market event.
Readers then have no fresh price while the market is busy.

**Cause.** A table does not say which values are from refreshes, so `read_table_mark` takes their source time as the mark. No event of the feed passes it.
It is the same mark as after [one source time that is ahead](early-source-time-blocks-takeover.md).

**Not fixed.** No fix was attempted. A timeout for a table's mark would let a slower standby make older prices fresh. A handler avoids the bug if each refresh has the source time of its value.

**Test.** Expected to fail: `ParallelSessionsBeforeTheFirstEvent.OwnClockQuoteInTheTableDoesNotBlockAStandbyThatStartsLater`. With a source time of the feed's clock, its assertion holds.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
