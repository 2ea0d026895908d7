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

## From bfa04fb6: partitions, books, sites and local losses

This part compares each hunk that removes a line of a scenario, of the scenario tool or of a test, up to the commit that adds it. It is a reading of the diffs, with model-labelled verdicts. Only five simulation seeds were run.

### Lighter, without a change of the specification

| Test | Change | Outcome |
|---|---|---|
| `many-streams` | Each stream opens at 125,000 updates/s instead of 2M/s. That makes the comparison with one stream fair, and `many-streams-opening` has the former workload, but no test ran it | Repaired: `test_scenario_keeps_its_limit` runs both |
| `OpenSeeds` | 59693024, 61674741, 63667795 and 65568549 pass for an unknown reason, and were left in no test. Otherwise it is stricter: each seed is a case, and the traced ones are assertions | Repaired: `TracedSeeds` asserts those four too |

### Looser, because the specification changed

| Test | Change | Reason |
|---|---|---|
| The simulation's `check_stated_losses` | A loss must be a feed gap only once every handler has stated it. In 27ef8a3 one was enough. The rule is void while a handler is down, or has restarted | [`publish_feed_gap()` is one handler's loss](stated-losses.md). The rule of completeness became stricter with it: it no longer trusts a publisher's own account. The break is not refused at compile time or start-up; the first call logs it |
| `StatedLoss`, `UnannouncedLoss`, `ThreeHandlers.LossOfOneStandbyReachesTheOther`, `LinkedFeedTest.StatedLossOfOnlyTheStandbyIsAFeedGap` | One handler's call need not be a gap, nor outlast its process | The same. `LocalLoss` requires the other handler's true price instead. `GapUpdate` has the cases of restarts and partitions, two of which were expected failures. It wipes one publisher's segment, where `OutlastsTheSegmentsOfEveryPublisher` wiped both. The cases in which both handlers state the loss keep their assertions |
| `LossWithSnapshot`, `StatedLossOfAnEmptySession*` | Both handlers state the loss in the first. The second lost its check of the stated sequence, and keeps those of readers' values | The same |
| `RewindingStandby.ReplacesAStreamWithAFeedGapOnce` | Its feed has no refresh | With one, the standby [now copies the stream](bugs/rewind-displaces-valid-stream.md). `RewindAfterASnapshot` requires no gap there |
| `StreamTest.EventsSpanCallsFromTheFirstEndFlagOfAnyKind` | Removed with the inference | `set_event_ends`. Three tests cover both declarations and their absence |
| The ITCH normalizer's contradictions | An invalidation instead of an exception | It is in the changelog. The test has five cases instead of three, and checks the fields and the later snapshot |
| The repair server's contract | An answer may take 16 steps of 32 ms instead of 8 of 1 ms | Its status is repeated at doubling intervals. It requires exactly eight, and the limit on repairs is the same |
| `deployed`, `paused-daemons` | Each daemon has a mirror thread | That is now the default. `deployed-single-path` and `paused-daemons-single-path` keep the former hosts and the targets |
| `test_racing.py` | It no longer waits for the active publisher's mirror thread to append without a pause | That thread reads the feed only during a stall. The test with pauses still requires over 1,000 such updates |
| `RacingWriterTest.NextWriterResumes*` | The mirror thread leads by 700 records instead of 800 | Probably the new limit on a claim's size; not confirmed. The assertions are the same |
| `PackedFrameTest.DamagedFrame*` | A compact row may be a level | The wire format has such rows. It now checks every row that is not listed as extended, in any frame |

### As strict or stricter

| Test | Why |
|---|---|
| `test_promises_hold` of `test_mistakes.py` | The exemption is gone. The file equals that of 27ef8a3 |
| `deployed` | Its file has the hosts of 27ef8a3 again |
| `RestartedPublishers`, `FirstEventSpansCallsWithoutAnEarlierEndFlag`, `test_handler_that_rewinds_costs_no_gap_*` | Expected failures became assertions |
| The scenario checker | Books are in every digest, and sampled fresh ones must be whole. A site's `max_age`, and the exclusion from the latency figures, apply only to scenarios with sites |
| The scenario reader's `Recorder::poll` | Split into the same steps. The allocation count still covers the whole `Subscriber::poll`, and pending changes are still drained at the end |
| The simulation's pause of a mirror thread | It can now be paused with either other thread, instead of only with the writer |
| `RingWriterRuns`, `WeakMemory`, `Concurrency`, `SubscriberProperty`, `StateCodec` | More vector widths, group sizes or fields |
| `FeedRepairTest` | Its bound on the arrival time grows only with a bottleneck, which no earlier case has |
| `FixedRecordFile.RejectsDamageWithItsLocation`, `plant_bugs.py` | Kind 9 now exists, so the damage is 15. The planted bug follows a renamed variable |

## From e8303c48: failures at the peak, and intermittent tests

This part compares each hunk of a test, a scenario or a checker up to the commit that adds it. It is a reading of the diffs, with model-labelled verdicts, except where a row says that a test was run.

### Lighter, to remove a dependence on the machine's speed

| Test | Change | Outcome |
|---|---|---|
| `test_racing.py` (f5ddfb07) | Its reader has a `max_age` of 10 s, and its feed starts after the daemons | It no longer notices a stale interval below 10 s. Its assertions on records are the same |
| `QueuingFeedSenderTest` (f5ddfb07) | The source's clock is 200 times slower. ThreadSanitizer builds do not assert the number of batches. The overflow case publishes 1,000 quotes per call | The other builds assert the same counts |

### Looser

| Test | Change | Outcome |
|---|---|---|
| The simulation's `wait_until_stable` (b9c99a53) | P4's second restarts once, if a handler's snapshot is loaded while every reader is live | Accepted: that snapshot is a new gap. The exemption reads the product's own `needs_snapshot()`, so a publisher that discards a snapshot wrongly excuses itself once. Seeds 83008035 and 85006154 became assertions in the same commit |
| `test_design_load.py` (83fd8aa2), which CI does not run | `failover_time`, `unjustified_blind` and `blind_deadline` in `full-scale` are expected failures. The limit of `depth-of-book` is 1.5 times the measured `deployed`, instead of 75 and 300 µs | These are the documented misses and target. Any other violation now fails every scenario, and `joining-hosts` and `paused-daemons` are assertions |
| The simulation's `check_completeness` (20110664) | If a standby has had a table without a gap since its snapshot, readers need that snapshot's fields, but no longer its coverage | Accepted: P7 promises fields. The exemption reads the publisher's `is_ready()`, and each new snapshot ends it. Seed 106015386 became an assertion, and two open seeds were added |
| The audit's checker (56548c1e) | A conflated change after a continued epoch has the same age bound as a sample there. An addition's snapshot may be the first event of a continued epoch | Accepted: the first applies an existing exemption. A new rule checks the feed position of every snapshot without a gap |

### As strict or stricter

| Test | Why |
|---|---|
| `RefusedRepairs.OfARootThatRepairsLaterHolesCostNoSnapshot` | It pauses three hosts instead of two. The former version was run: it fails only its premise, that the root refuses a repair |
| `failover-linked-pauses` | The action `restart` of a linked publisher now sends SIGTERM, so this scenario says `kill`, which is its former fault |
| The scenarios that kill a publisher | The same faults, but the exit signal now ends them. `failover-host-crashes` has the takeover by timeout |
| `feed-overload`, `microbursts`, `slow-publisher`, the failover report | Lower limits. The report also counts a restart |
| `DegradedLinkSource` | Expected failures became assertions |
| `PartitionRouter/RandomFeed`, `BookRow`, the model of the claim log | More seeds, vector widths or workloads |
| The planted bugs' test, `test_partitions.py`, `RacingThreads`, `DeliversEveryUpdateAfterTheReceiveBufferOverflows`, the paused reader's histogram | They wait for a condition before the same assertions |
| The incident `publisher` | It pauses the publisher instead of killing it, since a crash no longer makes a reader stale. The assertions are the same |
| `failover-host-crashes` | The recovery server stops 10 ms earlier, so that it cannot report the exit, and both stay down for longer |
| `StreamsConfigTest`, `BatchPacerTest` | They follow the doubled batch interval and batch size exactly |
| The audit's replay rules | Merged spans put more replayed ranges under the digest check |

The other changes concern fixtures, ports and the order of clean-up.
