# The simulation's tests under the four feed rules

[The rules](feed-rules.md) removed features, and with them tests. This lists every test of `tests/simulation` at 27ef8a3 that was removed or changed.

## Former wrong answers

| Known issue, and its test | Now |
|---|---|
| A slow unsequenced standby takes prices back: after a crash, a partition, a refresh, its own restart or before the first event. `ParallelSessions*` | Right, without any source time, and with a `max_age` above the lag: `SlowUnsequencedStandby.*`. Refused with ages from arrival: `UnsequencedFeed.WithAgesFromArrival*` |
| A restart forgets the best delay. `ReportedMark.*` | Right: `FeedAge.Outlasts*`, `FeedAge.IncludesADelayThatTheSessionBeganWith` |
| A loss at the start of a session is forgotten. `OpenNextSessionLoss*` | An opening by restatement is refused: `HandlerSnapshot.IsRefusedBeforeTheFirstMessageOfASession`. A loss of the source is in its message: `GapUpdate.InTheFirstMessage*`, `ThreeHandlers.GapUpdateReaches*` |
| The slowest of three handlers' loss is ignored. `LossBeforeAFeedGap.*` | That is now the rule, and the values are true: `ThreeHandlers.LossOfTheSlowest*` |
| An old reset counts again. `LateResetDatedInTheFuture.*` | It was still wrong under the four rules. A publisher that adopts a generation now refuses repeats of what it has had, and the test passes |

These were liveness issues, and now pass: `FutureState*` (both marks removed), `LateLossReport` (`StatedLoss.OfAHandlerThatThenCrashesCostsNoField`),
`ParallelSessions.FailoverRestoresAStatus*` (`UnsequencedFeed.FailoverRestoresAStatus*`), and `RestartedStandby.WithoutACommonValidSymbol*` (`HandlerSnapshot.OfARestartedHandler*`).

## Ported

| Old test | Now |
|---|---|
| `ParallelSessions*` on volumes, statuses, other ids, quiet markets, handovers and reboots; `SoleUnsequencedPublisher` | `UnsequencedFeed.*`, `SlowUnsequencedStandby.*`, `OnlyPublisher.*` |
| `ParallelSessions.RestartedReplayTakesNoQuoteBack` | `OnlyPublisher.OfAReplay*`: it plays nothing until a reset |
| `StatedLoss.*`, `LossAtFirstSequence.*` | `StatedLoss.*`: a handler that has stated none supplies it, and it is a feed gap once all have. `GapUpdate.*` has the loss that every reader must get |
| `RepeatedLoss.AtOneSequence*`, `RestatementFailover.TakeoverKeeps*`, `RestartedStandby.Keeps*`, `RestartedStandby*OtherIds`, `Restatements.OfALargeSnapshot*` | `HandlerSnapshot.*` |
| `LateUntimedHeartbeat.DoesNotMake*` | `UntimedHeartbeat.*` |
| `FeedOrder.ClockResetAfter*`, `NoFeedDelay.*` | `FeedOrder.CorrectedSourceClockNeedsNoOperator` |
| `UntimedHeartbeats.DoNotHideAStandbysDelay*` | It asserts that nothing is fresh and that there is no takeover, instead of reading the admission |
| `RewindingStandby.DoesNotReplace*` | `ReplacesAStreamWithAFeedGapOnce`: a table without a gap is now always the more complete |
| `NeedlessTakeover.FieldThatTheStreamGot*` | `LaterSnapshotOfTheStandbyCausesNone` |
| `PastReset.HostThatReturns*` | It requires no gap instead of the same epoch, since a continuation carries the generation |
| `AnyFeedPath.ReusedSessionStart*` | Live 50 ms after the reset, not 114 ms |
| Four tests with a line that was 2 or 4 ms slower at a `max_age` of 3 ms | 1 ms. `feed.max_delay` no longer excuses 5 ms |
| `Failover.WallClockStep*`, `IsolatedPublisher.*` | They use a probed clock and ages from arrival. With a declared clock, their steps rightly make readers stale |
| Planted bug `kOldRestatement` | `kOldSnapshot`. `kUndeclaredClockError` is new |

## Removed

| Tests | Reason |
|---|---|
| The other `ParallelSessions*`, `SourceTimeFloorSeeds` | Source times order nothing, and a replay has no standby |
| The other `RepeatedLoss`, `LossAfterTheStandbysRestatement`, `RestatementFailover*`, `RestartedStandby` and `Restatements`; `NextSession*` | There is no restatement, and handlers share no losses |
| `MissedOwnContinuations`, the other `LateUntimedHeartbeat` | A late message starts no epoch. `ContinuedEpoch.HostThatMissedSeveralEpochs*` remains |
| `ClockReset`, `FeedOrder.StandbyThatMissedAStep*`, `FeedOrder.SlowerStandbyGets*` | No delay is learned |
| `OpenSeeds`, `ElectionSeeds`, `RepeatedDisplacement`, `Simulation.Seed*Of*` and `Simulation.SeedsThat*` | The kinds and the random draws changed, so each seed is now an arbitrary one. The sweeps replace them |
| Kinds `late_joins`, `timed_restatements`, `split_restatements` | `handler_snapshots`, `partial_snapshots` |
