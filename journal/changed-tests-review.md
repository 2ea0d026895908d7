# Review of changed fault tests

A fault test may be replaced only by one as strict, and not on its author's word alone. This is a second reading of every test, scenario and checker that was
changed or removed from 8daf250 to 7554ab9f, and of three earlier changes. It compares the diffs; the verdicts are model-labelled.

## Weaker than before

| Test | Change | Outcome |
|---|---|---|
| The simulation's rule of completeness, and its exemption of a late standby | Both now read the publisher's own stated sequence, so a publisher that invented one would excuse itself | A new rule: no publisher has a stated sequence unless some handler has stated a loss. A sequence that is merely too high still passes |
| `scenarios/paused-daemons.toml` | `mirror_thread = true`. A second thread hides a paused sender, so the default form is no longer measured against these targets | Restored; the form with two threads is another scenario |
| `RepairThatStaysBeyondTheReorderWindowBecomesASnapshot`, `PartlyAnsweredRepair.BecomesASnapshotIfTheLinkLosesLiveData` | Their repair made no progress; it now makes a little. The first deadline fell from 210 to 110 ms, and the second rose from 100 to 110 ms | Intended: chunks take the path of repairs, so a snapshot could not arrive either. The wait ends when the rings refuse the hole |
| The snapshot fuzz target | Its tables have no former symbols | Replaced by a target that sends and verifies them |
| `scenarios/machines/design-load.toml` | Rings, socket buffers and the reorder window are two to eight times their defaults | Its figures hold for that configuration only |
| `LinkedFeedTest.SnapshotOfOnlyTheStandbyReplacesAStreamWithAFeedGap` | It now waits for the other publisher's snapshot before the next update | Not covered any more: if that snapshot includes the only update, the standby is not ready until another one |
| `test_mistakes.py::test_promises_hold` (651288c0, e93a5822) | An `epoch_change` gap after the end of any fault is an expected failure, also in an episode without a rewind. Gaps during a fault and all other rules still fail it | Listed in the known issues. The mark goes with [that bug](bugs/rewind-displaces-valid-stream.md) |

## The promise changed, and the test follows it exactly

| Test | Now |
|---|---|
| Four `StatedLoss`, `ThreeHandlers` and `LinkedFeedTest` cases | Another handler supplied a stated loss; it is now always a feed gap. They assert that no old price is fresh in each of 1,000 ms, or after the gap |
| Four `EventFlag` tests, `FeedWithoutEventFlagsIsRefreshed` | The flag is literal. Two tested the removed inference, and the other two are one test. The changelog has the upgrade step |
| The incident tests' exchange | It now sets the end-of-event flag, which a sender must |
| `TakeoverPlan.FollowsTheTableOfDelays` | One deficit replaces lag, staleness and an undelivered stream. A lagging stream is replaced after 250 ms instead of 50. The rows for an incomplete standby moved to the monitor. No simulated failover deadline changed |
| `TakeoverTimeout.Default*` | Half of `max_age` instead of a quarter, within the same limits |
| `NoHostSendsMoreThanTwiceTheStream` | The publisher's limit fell from 3.2 to 2.2. A forwarder's rose by one destination's share, the standby's |
| `TakeoverAfterALongSilenceCausesNoRepairOfItsBacklog` | It leaves out the restarted primary, which now gets the stream through the rotation |
| `Mirroring.DropsSecondCopiesWithoutDecodingThem` | Only for a path that is 1 ms later, and 700 drops in 400 ms instead of 200. Equal paths cut their datagrams differently |
| `Lateness.BarelyFreshSubscriber*` | Live after 4 to 6 times `max_age`, instead of 0.5 to 1 s |
| `WaitsForAnAnnouncedSnapshotBuildBeforeItFailsOver`, the old `FeedQueue` tests | Removed with their mechanisms. The new queue is compared with direct calls |

## As strict or stricter

| Test | Why |
|---|---|
| The simulation's rule of stated losses | It holds for a loss of any handler, not only of all |
| `OpenSeeds` | Removed, but the three seeds pass, and each cause has [a scripted test](bugs/liveness-seeds.md) |
| `freshness-dead-feed`, `UdpSourceTest` | Their senders offer no repair, so the losses are still gaps. The hold has its earlier capacity |
| Scenario faults on `feed` traffic | They also drop repairs and clock probes |
| `default-socket-buffers.toml` (8daf250) | The longer pause is the harder fault. The overflow is still required, and the targets are unchanged |
| `RepairForAnotherHostForcesNoSnapshotBehindALiveBacklog` (d1723da2) | Equal trades packed into too few datagrams for a backlog. Random ones restore its premise, with the same assertions |
| `ContinuedSnapshot`, `DeltaSnapshot`, `FormerSymbols`, `EncodingLimits` | The test now compares the whole table itself, where the assembler verified a checksum |
| `RecordedEvent`, `QuietUnicastMarket`, `FirstEventOfAFeedWithFlagsSpansMessages` | Expected failures became assertions |
| `SubscriberProperty`, `CatchUp`, `EachSlowDestinationFillsOnlyItsOwnBuffer`, the simulation's `long_events` | More readers, cases, destinations or flags |
| `test_best_price_drops_a_dead_venue_until_it_returns`, the model's installed table | The same assertions, with the default action of SIGINT, and with validity bits as in a real table |
| `FeedSenderTest` | Its sender does not queue, as before. `QueuingFeedSenderTest` covers the default |

The other changes only follow a renamed function or another signature.
