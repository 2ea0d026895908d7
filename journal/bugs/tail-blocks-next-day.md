# A refresh after a loss left an unsequenced standby without prices

**Found by** independent model-run tests: `unsequenced/evening_tail_blinds_next_day.py`, `expired_tail_drops_opening_status.py` and `partial_refresh_drops_other_symbols.py`.
All three are regressions of [the fix for refreshes](slow-standby-after-refresh.md), and were never released.

**Symptom.** Both feeds were timely. After the last market event, the active handler stated a loss, refreshed and failed. With source times since midnight, readers were blind on the next day, or lost its first status.
If the refresh was incomplete, the other symbols had no status, and so no fresh price.

**Cause.** The standby waited without a timeout for a source time of the evening. Where a timeout applied, the event that showed it was refused first. And a standby that lacked only those refreshes dropped every field
that the stream lacked, as one does that lacks an event.

**Fix.** The first market event that arrives over 2 s after the standby adopted such a tail ends the wait, and is admitted. A standby that has every event keeps a field that the stream lacks only by a feed gap, if its value is the stream's last one.

**Cost.** A standby whose feed is over 2 s slower, but had the stream's last market event, can take back a value that the stream had only from a refresh. 81d5521 did so at any lag. With source times in whole seconds, a stall of 1.8 s also does it, because the time then looks constant.

**Test.** `ParallelSessionsAfterAQuietLoss.*`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`. `ParallelSessionsAfterARefresh.FeedThatIsThreeSecondsSlowerTakesNoQuoteBack` and `StalledFeed*` show that, and are expected to fail. [Two more forms](failover-keeps-invalid-status.md#after-a-loss-and-a-refresh) of the lost status remain.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
