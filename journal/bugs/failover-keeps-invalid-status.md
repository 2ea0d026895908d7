# An unsequenced failover keeps a status invalid that only the active handler got wrong

**Found by** independent model-run tests: `unsequenced/load/scenario.py loss=invalid`.

**Symptom.** The active handler alone publishes an invalid status, so the instrument has no fresh price. It crashes before the next market event. The standby has a valid status, but there is still
no fresh price until its handler states the status again (5.2 s, the rest of the run). With periodic refreshes that have their value's source time, the run has no stale sample.

**Cause.** It is a cost of [the fix for invalidations](slow-standby-after-refresh.md); before that, the run was stale for 0.1 s. A standby that lacks the stream's last invalidation may just be slow,
so it takes over without the fields that the stream lacks.

**Not fixed.** At the takeover, its calls equal those of a slow standby. Undoing that fix would make an invalidated value fresh again, which is worse.
Restoring the fields once the feed has passed the stream would need a copy of them, and was not attempted.

**Test.** Expected to fail: `ParallelSessions.FailoverRestoresAStatusThatOnlyTheActiveHandlerInvalidated`. It also asserts the recovery after a restatement.

## After a loss and a refresh

Independent model-run tests found two more forms, which 81d5521 does not have either. In both, the active handler states a loss in a quiet market, refreshes and fails. They remain after [the repair of that fix](tail-blocks-next-day.md).

| Script | Trigger | Why it is not fixed |
|---|---|---|
| `tail/refresh_without_status_drops_status.py` | The refresh has a symbol's quote, but not yet its status | The entry is then equal to one whose status was invalidated, which a slow standby must not restore |
| `tail/morning_refresh_drops_status.py` | Source times start again each day, and the next day begins with a refresh | A stalled handler's refresh looks the same. No rule was tried |

Expected to fail: `ParallelSessionsAfterAQuietLoss.StandbyKeepsTheStatus*`.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
