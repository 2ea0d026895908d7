# Checks that became lighter or looser

Each earlier form was run again, at d6c64b8 or shortly after, on a shared machine with a load average of 40 to 75. No run had a wrong value.

## The scenarios and the audit

| Check | Result of the earlier form | Today's form |
|---|---|---|
| `lost_state` started after the last socket overflow (95b4f1a) | It failed in 8 of 40 runs of `default-socket-buffers --cores=2`, four at a time on two CPUs. In each, the kernel had dropped both lines of the publisher that the rule relied on, so its premise was wrong | Every overflow is recorded, and one excuses a loss only within 1 s after a host was last complete. No `lost_state` in 40 runs, nor in 30 with linked handlers, where nothing is excused |
| A reader's own gap could span any higher epoch (d9ac377) | Not run: it demanded `kEpochChange` there, which the client no longer reports | The position before the gap must agree with every reader's positions in the later epoch. In the audit, a changed offset also counts as a feed gap |
| The audit's linked handler batches (8986433, 3d30c11) | **Not decided at 10M/s**, see below | The feature `unbatched` makes one call for each datagram. It still receives with `UDP_GRO`, which the library cannot observe. CI runs it at the profile `small` |
| An empty feed gap after any refused call (9e57794) | It passed: no feed gap in 20 episodes with `use_wall_clock`, alone and overlapped | Restored, unless the refusal overlaps another fault. There both handlers can refuse, and `FeedGap` documents the empty range |
| `resource_growth` subtracted one step, and used the last three samples (1be774a) | It passed in soaks of 600 and 420 s, with 40 series. Five daemons made the step of 64 or 72 MiB, each at a reload before the last third. A later first reload would fail it without a leak | A daemon's step is allowed only in a reload, and any three consecutive samples of the last third count. Both soaks pass |
| The scenario reader dropped every repeated status (34f6d89) | The checker had no rule for it | The rule `status_callback` rejects a repetition unless a price was fresh in between, and `kStale` after `kBlind`. No violation in over 100 runs |

**One call for each datagram.** [The runs on an idle machine](bugs/failover-at-peak-rate.md#the-audit-at-d20f522b) show that it fails at 10M/s, and have a clean soak. Before them, `--profile peak` on 11 busy CPUs missed deadlines and lost state with and without `unbatched`, and the feeder reached only 6.6M/s.
That shows nothing about batching. At `--profile sleeping`, 20 unbatched episodes had no `update_lost` or `state_lost`, but had one takeover without a fault and one blind reader.
`test_design_load.py` has the run for an idle machine, as an expected failure of [the open bug](bugs/failover-at-peak-rate.md).

**Other violations in these runs:**

| Violation | Cause |
|---|---|
| `unjustified_blind` in 4 of the 110 runs of `default-socket-buffers`: a wiped or restarted host needed 1.2 to 1.9 s | Probably a lack of CPU: in three later failures, a start took 1 s or more, or a pass of a main loop up to 244 ms. At a lighter load, 42 runs had none, and 28 runs each of 95b4f1a and of this code, side by side, had similar recovery times |
| One reader of the longer soak was late for good, and twice blind | A bug of the audit, now fixed. The signals that start and end `slow_readers` were pending together, and their handlers ran in reverse order |
| 3.2 s to recover from `wipe_both_publishers`, with a limit of 3 s | The profile's `takeover_timeout` is 500 ms. The documented wait of five of them followed a start of 0.6 s |
| `unjustified_blind` for up to 51 ms in one run of `restart-memory`, at a load average of 254 | Probably the same. Five runs at a higher priority recovered within 244 ms, and five of 95b4f1a within 239 ms |
| `both-publishers-down` missed its deadline of 1 s in 2 of 13 runs at a load average of 200 | Probably the same: 95b4f1a missed it in 2 of 6 runs beside them |
| Two Python readers of `test_mistakes.py` were blind in one run, beside a build | Probably a lack of CPU: the other readers of their hosts stayed live |

## The failover scenarios

The targets of 5 and 20 ms assume a `takeover_timeout` of 2 ms, which is [no longer the default](bugs/default-takeover-timeout.md). `failover`, `failover-linked`,
`failover-linked-pauses` and `healthy-short-timeout` now set it. `failover-50` keeps the default, and its copy `failover-50-short-timeout` has those two targets.

`mirror-failover` cut "a path" by its sending host, which [now cuts both](bugs/standby-mirror.md). It keeps its faults and its targets, two of which the product
cannot meet. `mirror-dead-path` cuts one group at a time, with the same targets.

Every scenario but the long ones and the rate searches was run with `--cores=2`. 48 of 50 passed. `lapped-reader` and `slow-readers` require gaps that the scaled
rate does not cause, as on 95b4f1a; they pass with `--cores=8`.

## Review of changed tests

The reviewer wrote none of these changes.

| Change | As strict? | Repair |
|---|---|---|
| Two `ParallelSessions` tests gained a status and a trade summary | No. The old result needed an unsound comparison, but nothing asserted recovery with the old feed | `ParallelSessionsWithoutSummary` runs both old feeds. A replay keeps the volume, and an unsequenced feed has none until it states one |
| `LongRunOfMessagesWithoutUpdatesCostsNoGap` polls after each 1,000 messages | No. The old workload now costs a `kHostRecovery` gap, which 0.3.0 did not have | `MessagesWithoutUpdatesThatLapTheRingCostNoField` has the old workload, and requires exact fields, no feed gap and a failover without a gap. The lost property is [a cost of the fix](bugs/empty-messages.md) |
| `PartlyAnsweredRepair` | Yes. The snapshot may come 50 ms later, which is the fix. The three tests also count overruns now | |
| The segment fuzzer | Stricter: a damaged cursor is no longer excused. It replaces a header in the same case as `SegmentFile` | A comment |
| `RepeatedDisplacement` lost its mark | For one seed. 110387934 now draws other faults, so its pass shows nothing. Seed 110294464 still draws the same faults at the same times, and settles after one displacement. Its first publisher used to stay at feed sequence 303, and now starts at 561, which fits [the supposed cause](bugs/repeated-displacement.md) | None: 1,500 seeds with their common fault kinds gave no other failure on 95b4f1a |
| CSV and DBN tests of d18a016 | Yes. Each removed expected failure became an asserted refusal or gap, and each input that is now refused is asserted so, except one | The capture with 2, 2 and 4 copies is asserted too |
| `CheckingFeedSink` lets an update lower the origin time | No. Its bound came from the code under test | An update must also be no older than the previous one |
| `LateFeedsOfBothPublishersCauseNoTakeover` allows continued epochs | Yes for takeovers and gaps. It does not limit the number of epochs | |
| `StampsTheArrivalTime*` | Yes. It bounds the feed time by 50 ms on both sides, instead of 1 s on one | |
| `NoStepOfTheWallClockAddsToTheAge` gained probe replies | Yes with probes. A source without them stays an expected failure in `FeedClock` | |
| `DamagedTable`, `DamagedServer`, `SegmentFileTest`, `Allocation`, `is_process_running` | Yes. The damage that an update now repairs has a test of its own | |
| The model tests and a planted bug ignore checksums | Yes. A checksum would hide a missing ordering | |
| `TruncatedSegment` replaces `TruncationDoesNotEndTheProgram` | Yes: five sizes, with recovery | |
| `FeedDelay`'s marks gained a reference offset | Not `StatusThatWaitedDoesNotHideWhatTheWallClockShows`, which lost the case without one | It has both |
| `test_long_install.py` stops the main thread instead of extrapolating | Yes. It requires keepalives for three times an install's duration, and their end | |
| `ReusedSessionStart.EarlierFeedTime*` states `max_delay_ms` in its mark | Yes. Its comment had always assumed that value | |
| `Subscription`'s tests of a changed symbol expect `stale` and `live` | Yes: exact sequences, with the statuses of 95b4f1a | |
| `test_batch_before_a_gap_ends_with_stale_and_live_follows` | Stricter: it asserts the exact events of every round, instead of some | |
| `StateCodec`'s random states have `is_defined` 0 or 1 | Yes. No state has another value | |

## Second review of changed tests

This covers 17be538 to f435027, except the changes above. The reviewer wrote none of them, and only read the code. The runs belong to the repairs, and the
sanitized ones used an earlier build of the programs. "Unlisted" means that the author did not report the change for review.

### Looser

| Change | Verdict | Repair |
|---|---|---|
| `has_insertions` is true for every linked, sequenced run (f5b07b1) | Looser. In a run whose handlers restate nothing, any restatement used to violate P1. Now the product's own mark admits it, provided that its value is current. `has_differing_copy` then also excuses a P8 gap across it, and that allowance covers [an open bug](bugs/host-ahead-of-restatement.md) | In runs whose handlers restate nothing, only the start of a continuation after a feed gap may insert, and that excuses no P8 gap (622264f) |
| `check_restatement` accepts the original source time, and a trade in place of a summary (f5b07b1) | Values are as strict: they are compared exactly, at the reader's position. Source times and kinds are looser, because the alternatives also apply to a handler's own restatement. Unlisted: with `different_times`, any offset from 0 to 2 ns passes instead of the publisher's own, even with two publishers. Consecutive updates are 1 ns apart | The alternatives apply only at the start of a continuation (622264f), and the offset is at most the highest index of a host that started an epoch |
| `test_host_is_added_and_removed_without_a_restart_or_an_epoch_change` uses the generator (2fbf300) | Looser. The workload changed after failures, and the test no longer covers a UDP feed or the supervised `furlong feed`. [Two of the five failures](intermittent-tests.md) were traced to a documented handover; the other three had several epoch changes and invalid instruments, and were not traced | Both feeds run. The UDP feed has a 4 MiB socket buffer, and is skipped if `net.core.rmem_max` is smaller. It passed 18 of 18 runs in the release build, 72 of 72 with ASan and 36 of 36 with TSan, on two CPUs. Of the sanitized runs, 72 ran three at a time. The three failures did not recur, and remain untraced |
| `TakesNoBacklogOfTheSenderForAQueue` became `...ForAnOverrunLink` (2fbf300, unlisted) | Looser. It has another rate and other stalls, and no longer asserts that redundant copies survive 100 stalls of 2 ms. No reason is recorded | The old test is back, unchanged, and passes |
| `RepairsTheBacklogOfAPreemptedSenderAtMostTwice` became `RequestsNoBacklogOfAPreemptedSender` (2fbf300, unlisted) | The limit is stricter, at 0 bytes, and the stalls are longer. The workload is looser: 12 hosts instead of 20, and only publishers are recovery hosts. No reason is recorded | The old test is back, unchanged, and passes |
| `test_default_socket_buffers_lose_no_state_without_feed_sockets` was deleted (1410a4c, unlisted) | Looser than eae5e84, which added it. It was the run of that scenario in which no overflow could excuse `lost_state`. No reason is recorded | It is back, unchanged. It passed 72 of 72 runs, 48 of them two at a time on two CPUs |
| `LateFeedsOfBothPublishersCauseNoTakeover` allows 3 epochs instead of 2 (b2d5db3, unlisted) | Looser by one continued epoch, which follows from the product's change in that commit. Takeovers and gaps are asserted as before | The limit is 2 again. The run now has 2 epochs; which later commit removed the third was not traced |
| `KeepsAQuietMarketStaleForLessThanASecond` sends two late messages instead of one (b2d5db3, unlisted) | Looser. It no longer asserts when a quiet market is fresh again after one such message | `KeepsAQuietMarketStaleForFiftyMillisecondsAfterOneMessage`: stale until the first heartbeat after 50 ms, and fresh from then on |
| `StatusRevealsALossOnlyAfterTheLiveSocketWasFoundEmpty` (89f178a) | The additional socket read is the fix, and is asserted on both sides. The timing is looser: the hole is required at 1 s instead of 51 ms | The hole is required at 51 ms again |
| `SenderTest` ignores every datagram that is not live data (d6c64b8, unlisted) | Slightly looser. The existing tests' exact lists would no longer show an unexpected datagram of another type | Only `SendsNoDamagedRecordAndContinuesAfterIt` filters |
| `LongOutageHasItsWholeDuration` became `OutageIsOneEventWithItsWholeDuration` (92961f6, unlisted) | Slightly looser: a tolerance of 10 ms replaces equality. It was an expected failure, and now has three cases and the real `StalePeriod` | Equality is required, except for a period that is joined across two readings of the wall clock |
| `test_publisher_without_a_segment_resumes_only_a_crashed_run` unlinks with `missing_ok` (8d9efde, unlisted) | Slightly looser: the two earlier cases no longer show that the segment outlived its publisher | Only the case that has already unlinked the segment accepts its absence. 15 of 15 runs passed |

### As strict

| Change | Verdict |
|---|---|
| `RangesOfAQuoteFileAndATradeFileMergeLikeTheWholeFiles` became `RangesThatWereCutFromDifferentFilesOfOneSymbolAreRefused` (6a805cf) | As strict about wrong answers. The old test was added with a fix that was then undone. The new one requires a refusal of the same quotes and trades, and of three more pairs, and the bug's script accepts a refusal. `RangesMergeIfTheyAreConsecutiveOrOfOtherSymbols` keeps the exact comparison. [The remaining case](bugs/csv-opening-replaces-open-file.md), a quote range that opens after the trade range has ended and gives volume 0, had no test; it is now refused (223f5db) |
| `DefaultsThatTheSnapshotOmitsAreValid` was deleted (6a805cf, unlisted) | As strict. The parameter that it tested is gone |
| The simulation's operator: one command in all, no alternation, and no feed reset for a clock step (af16b20) | Stricter. The seeds that now fail are reported, and seven are an expected failure |
| A standby keeps its best delay until it learns of a clock reset | Stricter |
| A stated loss excuses a field only while the stream has its gap, and not after a reset | Stricter |
| The rule "a handler has restated it", and the kind `split_restatements` | Stricter. Its exceptions, for other ids and malformed updates, apply only to the new rule. Every seed draws the same kinds as before |
| The age checker no longer lets a heartbeat without a time vouch for later runs | Stricter |
| The simulated host records an epoch that one call started and continued (65284e9) | As strict. It completes the record, and changes no rule |
| `stamp_snapshot_one_off` changes the first snapshot that updates follow | As strict. It requires the same rule, and raises an error if there is no such snapshot |
| Former expected failures of `ParallelSessions`, `RestatementFailover`, `RepeatedLoss`, `AmbiguousFeed`, `NarrowLinkWithSmallWindow`, `RecoveryUnderStalls`, `LongTakeoverBacklog`, `ChangedClockDrift` and test_publisher_hosts.py | As strict or stricter. Each keeps its assertion, and several gained more |
| The stream model has `lost_user_kinds` (86799ac, unlisted) | As strict. It models one more field |
| `lost_state` with intervals, `resource_growth`, `status_callback` and the rule for empty feed gaps | Stricter than at 17be538 |
| Four scenarios set a `takeover_timeout` of 2 ms, and two targets of `failover-50` moved to `failover-50-short-timeout` | As strict for the timeout that the targets assumed. With the default timeout, only the limit of 100 ms remains for that scenario |
| The hanging handler of test_handler_start.py restores the default action of SIGINT (7d051f0, unlisted) | As strict. It changes only the inherited state |

### Two questions

**The script of [the unmapped owner](bugs/unmapped-segment-owner.md).** The journal is right that no safe rule accepts its setup. One rule would pass the script:
trust a file that the reader can open only through its group, since the script's impostor is outside that group and needs mode 0644. But any other member
of the readers' group can create a file with that group and mode 0640. In the namespace, its owner, group and mode equal those of the daemons' segment, and
the directory is world-writable. The regression test requires the refusal there, and acceptance in an exclusive directory. The script's last check is never
reached, so only that test shows the fix.

**"P1: an invalidation replaced a valid update"**, in seeds 1799531198293, 90223 and 90916. The rule is unchanged, and should stay so until these are traced. The
first had no test. All three are now in the expected failure `OpenSeedsKeepEveryPromise`.

## Third review of changed tests

The reviewer wrote none of these changes, and wrote the one repair.

| Change | Verdict |
|---|---|
| The simulated host observes a continuation that the same pass replaced (706e136) | As strict. It records epochs at which the checker used to throw, and changes no rule. Such an epoch still fails if it is reused, and may restate nothing from a table. Its seed passes |
| The two repairs of the simulation's checker (622264f) | Restored as the second review asked, by reading. `do_handlers_insert` has exactly the four earlier fault kinds. A restatement from a table remains legal at the start of a continuation, with the time of any host up to the highest that started an epoch |
| The ten other rows under "Looser" (775e1bd) | Restored; the outage's equality in 223f5db. The three tests that came back equal their earlier text. The two stall tests, the limit of two epochs and the single late message pass. The reload test's UDP cases ran, unskipped, in all four builds of a local CI run, but are skipped where `net.core.rmem_max` is under 4 MiB |
| Six scripts of [the mirror](bugs/standby-mirror.md) wait for `is_standby_ready` instead of `is_mirroring` | As strict. Only a wait of the setup changed, for a metric that no longer exists; faults, limits and checks are the same. Each exits with 0, also with `--control` |
| `guards/discarded_table_is_served_from_snapshot_cache.py` without its wait for the standby's bid | Looser. It passes, but no host then has the differing quote, so no cached snapshot is wrong. With the wait, the standby takes over, the first publisher returns with a feed gap, and the script's setup times out. The tests of the mirror had no replacement: they pass if a server keeps its cached snapshots in a new epoch. `CorrectedServer.ServesNoCachedSnapshotWithTheCopyThatItDiscarded` now has the script's sequence and its limit of 1 s, with the differing copy from the active publisher. It passes, and fails with that fault |

## Fourth review

It covers the changes from 3436eaf on. The reviewer wrote none of them. Each changed rule of the simulation also ran in its earlier form, on a13e4da.

### Looser

| Change | Verdict | Repair |
|---|---|---|
| `find_loss_index` counts from where a publisher learned of another handler's loss (fc2fcb1) | Looser. That publisher had received the updates between the loss and its own position, and discards them. The "at or after" that permits it is not in 0.3.0's documents. In the earlier form, seeds 910053278, 910033274 and 910093853 violate P7, without a wrong answer | The earlier rule, with those seeds as an expected failure and a known issue |
| `LongTakeoverBacklog.BecomesASnapshotIfItsReplayWouldTakeOverASecond` became `IsReplayedForOverASecondWithoutAnOldFreshPrice` (4352270) | Stricter for P8, looser for P5. Its reader had to be fresh within 700 ms of the crash, and now has 4.5 s. It needs 3,986 ms, and 516 ms with the earlier schedule. P5 has no exception for a busy reader | An expected failure for the 500 ms, and a known issue |
| docs/publishing.md: updates without distinct source times "have no order" (ecd83e7) | A limit in place of a wrong answer. With source times of 0, or one constant time, and a standby's feed that is 600 ms late, the fresh bid goes back by 518 ms after a crash | A fix, or an expected failure and a known issue |
| test_restart_of_both_publishers.py lost its mark (4f9af74) | That test is stricter, but the rest of [its bug](bugs/recovery-deadline-misses.md) had no test. If only one publisher returns, at a `takeover_timeout` of 500 ms, readers are not live within 1 s | An expected failure and a known issue |
| `OpenSeedsKeepEveryPromise` has other seeds | Seeds 65718, 80797 and 91317 left it and pass, but were in no other test. Six of its eight seeds pass on a13e4da | A passing test of the three, and seeds that fail |

### As strict

| Change | Verdict |
|---|---|
| `note_reset` counts a reset that the host followed and lost, in the same segment | The checker was wrong. In seeds 65718 and 910033901 the feed restarts with an earlier session start, and the operator resets it. The reader's first snapshot after that comes later than the wipe or rollback of the publisher's segment, so its epoch names no reset. It goes from the abandoned run to the current one, whose values are the newer ones; a reset is the documented exception to the order of positions. Each reset still permits one step back |
| A state that ends with a feed gap belongs to every run with its session start | The checker was wrong. In seed 910076647 the reader has no valid field at sequence 2, and then gets the current run's update 2. That is a message consistent with everything stated, which P1 counts as true, and no value of the earlier run remains. An added assertion that such a state has no valid field held in that seed and in 1,500 new ones with `reused_session`. Those also have the same two violations, of the two reset commands, with either earlier rule |
| A stated loss before the first update or session excuses the initial values (925004253, 910069281) | The checker was wrong: it required a valid status and volume although lost updates may have changed them. Without a stated loss the rule is unchanged |
| `record_lowest_item`; the readers' wall clock; the second failure of a clean failover | Stricter, or no rule. Fewer items are withheld, and the second failure waits for a running publisher |
| `record_epoch` records an unrecorded predecessor | As strict. The checker threw `map::at` there, and numbers and contents are checked as before |
| `StandbyDoesNotContinueAFeedGapBeforeTheFirstMessage` uses a refused call | As strict. It fails if the standby ignores the stream's gap at sequence 1. `LossAtFirstSequence` has the stated loss, for which the old assertion required a wrong volume |
| `CorrectedServer.ServesNoCachedSnapshotWithTheCopyThatItDiscarded` replaces `guards/discarded_table_is_served_from_snapshot_cache.py` | As strict, but simulated. It has the script's sequence, price and limit of 1 s, and fails if the server keeps its snapshots in a new epoch |
| `record --overwrite` refuses a part that is compressed with xz | Right, although `tools/record_overwrite_keeps_xz_parts.py` requires its removal. The defect was a silent mixture of two recordings. The command cannot verify that such a file is a part, so it names the file and removes nothing, which the test asserts. 0.3.0 promised nothing for compressed parts |
| `MissedOwnContinuations` misses four messages instead of three | Stricter. It also passes with three |
| The other former expected failures, and the fixtures of `ParallelSessions`, `OrderCancellationProperty`, test_replay_restart.py and test_publisher_hosts.py | As strict or stricter, by reading. The earlier cases keep their assertions |

### Two arguments that no fix is possible

**[A delay of a source without probes](bugs/probed-feed-delay.md#open).** The pairs of histories are indistinguishable, so no rule keeps both P4 and P6. For a delay from the session's start,
or one that grows slowly, that settles it. For one that rises at once it is a choice: a rule could keep that feed stale until `furlong reset-feed --clock`, and would then also keep
a recovered feed stale after enough drift. The product prefers availability there, so this is an open wrong answer.

**[Two reset commands](bugs/two-reset-commands.md).** It holds. After the reset, a step back and a late line give the same input and need opposite results. 0.3.0 needed one
command only because its P6 excused the late line, so the second command is the cost of that fix.

### After the repairs

The changes up to 403f92a were checked by reading. No other existing test became looser.

| Row | State |
|---|---|
| `find_loss_index` | The earlier rule is back, and its three seeds are in `OpenSeedsKeepEveryPromise` (316e428) |
| `LongTakeoverBacklog` | The earlier test is back with its workload and its 700 ms, as `BecomesASnapshotIfItsReplayWouldTakeOverThreeTimesItsAge` (403f92a). The product no longer replays that backlog, so `IsReplayedForOverASecondWithoutAnOldFreshPrice` has a reader that is 70% busy. The gap of the one that is 90% busy, and the 500 ms, are expected failures |
| No source times; one returning publisher | Both are expected failures (3bc4011) |
| Seeds 65718, 80797 and 91317 | They are in passing tests (316e428) |

## Fifth review

It covers 403f92a to 3588cd8, and the property test of 8338864. The reviewer wrote none of them, and only read the code.

| Change | Verdict |
|---|---|
| The simulated handler recorded a stated loss for the next session too | Looser: it did so even if the handler had never passed that session. It is removed, so seed 7700763 with `--with rewinds` is open. A strict form would record it only after that session's heartbeat or restatement, and require its feed gap |
| `EarlyRestatement.OfTheNextSessionOutlastsALossInThisOne` | As strict. Its old calls contradicted docs/publishing.md, and `NextSession.GetsALossThatIsStatedBeforeItsFirstHeartbeat` covers them. Untested: a message that arrived before the restatement and is passed after it |
| `standby/early_restatement_ends_running_session.py` expects a bid that nothing restates | The script is wrong in that. `NextSession.OfRestartedHandlersWaitsForTheRestOfThePreviousOne` supplies the definition, and requires the bid |
| The new variant `HoldsAcrossHostRecoveriesEpochsAndSegments` | Looser than the original variant, which is unchanged: it accepted every repeated `kStale` inside `poll_pending`. Repaired since by the test's author: it records the subscriber's real deadline after each inner poll, as after any other poll. Seeds 0 to 19,999 pass with the product unchanged, and `StatusIsRepeatedOnlyAfterAnInnerPollEndedFresh` has 22, 105 and 12062 |
| `StandbyThatCannotReceiveDoesNotWinAtALateMessage`, `MissedOwnContinuations` | Stricter |

## Sixth review

It covers 3588cd8 to 765aea3, and the repairs of the two reviews above. The reviewer wrote none of them, and wrote the repairs below. No seed, limit or rule was changed to make a test pass.

| Change | Verdict | Repair |
|---|---|---|
| `ClockResetOutlastsATakeoverBeforeTheNextMessage` measures a late message first (unlisted) | Slightly looser: a measurement can change the best delay | The earlier assertion runs first, on a copy, and passes |
| `HoleBeforeAnOpeningThatIsInvalidIsAGap` accepts other warnings (unlisted) | Its input also causes two about the time unit. But it then accepted a repeated gap | Exactly one is required |
| docs/feeds.md: a step back needs no operator "if it exceeds the probes' latency" | A weaker promise in place of an open bug, and untrue while no publisher runs | The promise is back, and names the bug |
| `election/stopped_receiver_ends_sole_publisher.py` is called wrong | It is: the missing trades are in a reported gap that ends after 0.15 s, and P8 needs a standby. But its replacement allowed the restart 900 ms, and the bug took at most 800 | 150 ms |
| Seeds 90911, 923025847, 930029951 and 971020635 have no mark | They take other paths now, so their passes show nothing. [Their causes](bugs/open-simulation-seeds.md) have no test | None |

| As strict or stricter | Reason |
|---|---|
| A loss after the next session's heartbeat (d344016) | It is the strict form that the fifth review describes: `check_stated_losses` requires the gap that `find_loss_index` allows. Seed 7700763 passes |
| `OpenSeeds`; `wall_clock_steps` | Every earlier seed is kept, and a mark covers one seed and one violation. No seed draws the new kind |
| The order cancellation property | The allowance is gone. It runs the loop of `poll_pending`, and records each real deadline |
| The audit's feeder has scheduling precedence | The harness was wrong: a feeder without a CPU is a silent feed. The rules are unchanged, and under overload the product gets about nine times as many sends |
| `ProbedDelay`'s replies have an arrival time | Two tests lost their marks with replies that do not share the feed's delay. Where they do, expected failures remain |
| The input of `RestatementOfAFieldThatTheStateLacksIsNoChange` (unlisted) | The old one lacked a required column. With that column it passes too |
| `SlowFeedTakesNoQuoteBack`, `MissedOwnContinuations`, the other former expected failures, and the moved fixtures | Each keeps its workload and assertions, and most assert more |
| The repairs of the fourth and fifth reviews | They are in place. The backlog test has its reader that is 90% busy, and its 700 ms |
| `failover2/unsequenced_clock_offset_prevents_takeover.py --busy` is called wrong | It is. P5 needs a ready standby, and this one reports that it is not. It takes over after 2.7 s |
| The new `standby/early_restatement_ends_running_session.py` | It exits with 0, also with `--control`. On 942fb46, which has the bug, the running session's calls are refused and it fails |

**No rule is both safe and live.** The arguments for [a corrected clock](bugs/source-clock-correction.md) and [two commands](bugs/two-reset-commands.md) hold for a source without probes.
That for [a feed without source times](bugs/slow-standby-without-source-times.md) holds too, but there the product chooses recovery after 2 s over staying stale, so it is an open wrong answer.
It does not cover the restart of the active handler, which ends the wait before those 2 s.

**Marks that are not strict.** There are four, and each outcome depends on scheduling. Only in the two of test_design_load.py is that the trigger. The two of test_replay_restart.py have a
deterministic trigger, which a stalled or slow publisher can hide, so a strict mark would fail at random. They will not report a fix.

**Other documents.** Since 81d5521, no other promise became weaker. P8's limit for a slow reader has the words of 0.3.0 again.

## Seventh review

It covers 98270a7e to 45e1882c. The reviewer wrote none of them.

| Change | Verdict |
|---|---|
| [`skip_empty_message`](bugs/checker-emptied-messages.md) (c1b34bac) | The checker was wrong. In seed 980055635 the host had the feed gap at 217 and 18 placeholders, and docs/architecture.md gives each message without updates one, so position 235 is exact. The new rule passes only the updates that the simulated handler dropped, and compares valid fields with the later state. With every loss report suppressed, both forms fail 52 of 200 seeds from 990000001 with `reported_losses`, and 42 with `changing_subscriptions` and `conflation` too (no UDP or unsequenced feed) |
| The `socket` case of `test_example_sender_that_restarts_inside_a_line_sends_the_whole_line` has a mark (dd3762f6) | Looser, because [its fix was undone](bugs/example-sender-restart-inside-line.md), so it cannot be restored. The assertion is unchanged, the mark is strict, and the wrong answer is a known issue. The `pipe` case is as strict: its 0.2 s end early only if the sender consumes the partial line. By reading |
| The rest | New tests and seeds only, by reading. Every earlier seed is kept |

## Intermittent tests

[Their entry](intermittent-tests.md) has the causes. Someone who did not write these changes accepted them.

| Change | Verdict |
|---|---|
| `BatchesFastCalls...` asserts no datagram count under ThreadSanitizer | Looser in that build, whose calls are not fast. The other three keep the limit |
| The reader of test_racing.py has a `max_age` of 10 s | Looser: it no longer gets a `late` gap. A lost update still fails the test |

## Eighth review

It covers what became looser from 27ef8a3 to e112b2a5, and the simulation's changes of 5b4cafcc to ddc967b9. The reviewer wrote none of those changes. The verdicts are model-labelled, and by reading unless a row names a run.

### Restored

| Check | State |
|---|---|
| `test_promises_hold` of test_mistakes.py | Since c74142a4 it asserts that there is no violation, and excuses no `epoch_change` gap |
| `OpenSeeds` | Each seed is a case with a strict mark, and `TracedSeeds` asserts the former ones. A mark still accepts any violation of its seed, and 75451234 is in neither list |
| The limits of `depth-of-book` | 1.5 times a `deployed` that misses its own limits was looser than 75 and 300 µs. Both forms are checked now, as expected failures |
| Pauses in a row of the racing threads | `test_back_to_back_pauses_of_the_racing_threads_cost_no_update`, with real threads. [The cause](intermittent-tests.md#pauses-in-a-row) of the earlier failure is a documented limit |
| The hosts of `deployed` | Its file has no `mirror_thread`, which is now the default. `deployed-single-path` measures the form without one |

### As strict

| Change | Reason |
|---|---|
| The route in `test_slow_group_does_not_hold_up_the_other` | It names the device that the group already uses, and is added after the daemons have delivered. The queue, its rate, the workload and the assertions are the same, and `sends_blocked` must still rise. It could hide only a retry loop's cost, which `RetriesABlockedDestinationAtMostOnceIn50Microseconds` counts directly |
| Every 100th planted slot copy takes 20 ms | Stricter. The delay is no bug, and the correct reader, which must have no violation, now has slots overwritten during their copies in each run. The planted bug and its required rule are the same |
| bridged_cluster.py returns a test's outcome | Each exception but a skip or an expected failure still fails the test, and so does one in the set-up or the clean-up. No `bridged` test raises either of those two, or has a mark whose `raises` could now match |
| The audit: an addition's snapshot may start a continued epoch | It records the continuation that any other event would. The snapshot must then skip no sequence and have the continued feed position, which is a new rule. It applies only to a reader that changes its subscription |
| The audit's ages; `freshness-dead-feed`; `default-socket-buffers` | Allowances were removed. Without repair, and with a longer pause, the two scenarios keep the loss that they test |
| `RewindingStandby.ReplacesAStreamWithAFeedGapOnce` | Without a refresh only the standby has the missing fields, so its one gap is the price of P7. The case with a refresh requires none |
| Feed times of `deployed` are rounded down | That makes every price look older, so it can only add stale periods |

### Still looser

| Check | What it misses | What restoring it needs |
|---|---|---|
| The simulation's `wait_until_stable` | A recovery of up to 2 s, if a handler loads a snapshot while all readers are live. Any accepted snapshot restarts the second, even one that the publisher asked for wrongly | A restart only if the snapshot is more complete than the stream by the simulation's own record, with a deadline of its own. The earlier rule fails seed 83008035, and no longer 85006154 |
| The simulation's `check_completeness` | A standby that wrongly reports itself ready excuses the coverage of its snapshot. Its fields are still required | `has_had_gapless_table` from the handler's input, without `is_ready()`. The earlier rule fails seed 106015386 |
| The simulation's limit on epochs, and a second reset after a clock step | Two needless epochs for each snapshot. Half of the runs with snapshots suspend them, and keep the fixed limit | A count of only the snapshots that improve a table. The second reset is [inherent](bugs/two-reset-commands.md) |
| The simulation's faults: probed clocks never step, and heartbeats get a time after the faults | A probed source that steps, which P6 excludes; and the recovery of a feed whose heartbeats stay untimed | A product that keeps its promises there |
| The simulation's slow lines of 1 ms | Elections among lines that are 2 to 4 ms late | The earlier delays as another fault kind, and a sweep |
| The audit: a conflated change after a continued epoch | An age that is too low by one interval of the feed's messages, in the first sample after the continuation. A query at that position already had this bound | A checker that knows the origin time of the continuation's record. The earlier rule rejects a deadline that it accepts from a query |
| `test_design_load.py` | All but one case have a mark that is not strict, so neither a slower result nor a fix is reported. `full-scale` may violate three rules, and any other still fails, since the report lists each rule. CI runs none of it | The product must meet the limits, and CI needs 32 idle cores for one worker |
| `deployed` declares a clock error of 0, as the scenarios on one machine do by default | The cost and the error of clock probes at the design load | A variant with the feeder's `--answer-clock-probes`, which `run-machine` uses |
| `machines/design-load.toml` | Default rings and buffers. With a `max_age` of 100 ms it says nothing about P6 at 1 ms | Machines that do not stall |
| `BatchesFastCalls...` under ThreadSanitizer | The datagram count in that build. It still checks every quote, and the other three builds assert the count for the same code | A sender whose clock the test sets |
| The `max_age` of 10 s in test_racing.py | A pause counts as hidden if updates arrive, however old. Recovery is still checked at 50 ms, and the simulation checks freshness during pauses | A core for each spinning thread and the reader |
| `RepairThatStays*`, `PartlyAnsweredRepair` | A repair without any progress no longer ends in 210 ms, but only at a refusal | A change of the product. A snapshot would take the same path, so the reader is stale either way |
| `SnapshotOfOnlyTheStandby*` | A failover without an update after the snapshot, which loses that snapshot's fields | A fix of the product |
| `SharedOutage` | 4,096 needless bytes of repairs. Its request counts are exact | A server whose first updates already have a fitted layout |
| `ReturnsToARootThatWasPreempted` | The same fault with forwarding, whose parity hides the loss that the test needs | A case with a loss that parity cannot repair |
| A lagging stream is replaced after 250 ms; no checksum covers a whole snapshot | These are changes of the product. P5's 500 ms is still asserted, and the checkers compare each installed table with the feed | The earlier mechanisms |

### Stated losses

| Change | Verdict |
|---|---|
| `check_stated_losses` holds for any one handler's loss; `can_supply_state` excuses no late standby | Restored, and the second is stricter than in 0.4.0. Every case of that release's stated_loss_test.cpp exists again, without an expected failure |
| `follow_stated_loss` | Stricter than in 0.4.0: the publisher's loss must have a sequence and a count that handlers reported, so one that is too high fails. Still looser than in 27ef8a3: the moment is the publisher's, so one that learns of a loss late is excused for the updates since it. The session is not compared |
| Seeds 83013166 and 109019942 left `OpenSeeds` | They take other paths now. Nothing shows that [their causes](bugs/open-sweep-seeds.md) are fixed, and those have no test |
| `LaterSnapshotOfTheStandbyCausesNone` loads the standby's snapshot after one message instead of 1 ms | Another case, with the same assertions. A snapshot that the standby loads after it has seen the stream's is no longer covered there |

A sweep for this review found a regression. With `--with reported_losses`, seeds 450005074, 450006218, 450006369 and 450006795 of 1,500 leave a reader blind on ddc967b9: it refuses a new segment that lacks a stated loss which it has seen.

### Feed repair and shared ports in the random mix

`shared_ports` ran only by itself, and feed repair only in feed_repair_test.cpp, without crashes. `feed_repair` is now a fault kind, and `MixedFaultKindsWithAddedKinds` adds each of the two to 50 random mixes.
`draw_fault_kinds` draws neither, because the listed seeds would take other paths, so a sweep needs `--with`. The repair path has a delay of 1 ms and no loss there.

| Sweep, on c74142a4 | First seed | Seeds | Violations |
|---|---|---|---|
| `--with shared_ports` | 450,000,001 | 500 | None |
| `--with udp_feed`, with repair | 450,001,001; 450,002,001 | 200; 1,000 | None |

## Ninth review

It covers each test, checker rule and fixture that changed from c74142a4 to a70eacb6, and the documents since release 0.4.0. The reviewer wrote none of those changes. The verdicts are model-labelled, and all by reading.
No reproduction script was changed.

### Restored after this review

| Check or promise | What was wrong | State |
|---|---|---|
| P7's limits | They still trusted a handler "whatever loss another one reports", which withdrew a promise of 0.4.0 | Deleted |
| The operator's `has_forgotten_loss` | It reset the feed for any reader that asked, so it would have hidden the regression that 6f09fc56 fixed | It requires a table from before the loss. `StatedLossOfOne.ThatOnly*` has that regression |
| A stream that cannot start is retried every second | Reworded to 3.2 s for a publishers' supervisor | The product waits 1 s, and its test asserts that |
| A restarted recorder loses nothing that the ring has | A symbol change had become a documented exception | A known issue, with an expected failure |
| `UpdateSpans.EqualSingleUpdates*` polls after each rename with `updates_only` | Nothing checked the sequences around a rename inside a backlog | `DeliveryFormsProperty` requires each update once or in a gap |

### Still looser or weaker

| Check or promise | What it misses, or what is lost | Disclosed |
|---|---|---|
| The operator's reset after a forgotten loss | The random runs excuse this violation of P4, which c74142a4 did not have. Any one host's earlier table suffices, and the asking reader need not have had the loss | Known issue; `ThatOnlyAReaderKnows*` expects the failure |
| The simulation's P7 (`follow_stated_loss`) | Looser than c74142a4, stricter than 0.4.0: the moment of a loss is the publisher's own, and the session is not compared. A report before the first message permits the sequence of each call until one is accepted | Here |
| Seeds 83013166 and 109019942 left `OpenSeeds` | They moved, and their two causes have no test | Known issue |
| `test_change_of_a_streams_publisher_is_refused_by_every_process` | Another stream's publisher applies a file that the other daemons refuse, against "a bad file changes nothing". Nothing asserts that its readers stay live | Known issue, with an expected failure |
| `publish_feed_gap()` | 0.4.0 said that no publisher uses an earlier table again. It now holds for each host that has had the gap | Known issue, without a test |
| Gaps with `updates_only` | 0.4.0 left them unchanged. A rename now skips to the newest update, unless `replay_until_lapped` is set | [A cost](bugs/updates-only-snapshots.md) |
| An open event affects only its instruments | A batch reader gets no `LIVE`, and a subscriber of several partitions is stale, until it ends. `test_batches_give_the_orders_*` accepts a subset of the orders meanwhile | In the documents |
| A sender's feed times follow no step of its wall clock | With `max_clock_error` they follow it, so a step back makes readers stale. A step of over 1.1 s on both hosts hides a delay | [A cost](bugs/sender-clock-suits-no-bound.md); known issue |
| `Recording.ReplaysToTheReadersState*`, `ResumedRecording`, `RecordedPosition` | They keep their assertions, on a replay. The reason is true: an export has gaps that the reader had not. `RecordedEventProperty` checks exports, but no test counts the gaps of a restarted recorder's export | Here |
| `LaterSnapshotOfTheStandbyCausesNone` | A snapshot that the standby offers after it has seen the stream's | Eighth review |
| `test_host_takes_a_partition_*` allows `.stopped` after `furlong up` | One empty file stays, although docs/operations.md names only the event history | Here |

### As strict or stricter

| Change | Reason |
|---|---|
| `LocalLoss.*`, `LocalLossOfOnlyTheStandby*` and the test of the logged remedy are deleted | They asserted the withdrawn meaning of the call. Every case of 0.4.0 is back with its body, without the three expected failures, and the cases about snapshots moved |
| `check_stated_losses`, `can_supply_state`, a segment's stated loss never decreases | Stricter than c74142a4 |
| The span tests | The old one accepted a fresh span that ends inside an event. Each span's freshness now follows from that of single updates, and the size is exactly 64 |
| `StartAfter.ContinuesAcrossAFailover*` | The immediate gap for a higher epoch caused repeated trades. The same gap is required after 500 ms, and an unknown lower epoch gets it at once |
| `test_resume_position_is_the_last_row_*` | Only an open event can be split now. The position is still exact; the subscriber's sequence is only required to be later |
| `MembershipTest.SendsDirectly*` | The old one required the bug. Both new thresholds are tested from both sides |
| The session clock tests | The deleted two required the slew and the stored offset, which were the bugs. `expect_no_added_age` keeps its steps and its 51 µs |
| 4 MiB socket buffers in two tests of test_paths.py | A buffer cannot supply what a group lacks, and the limit is the same. They no longer notice a receiver's pause, which is not their subject. The test of a slow group keeps 200 kB |
| `host_link` of test_incidents.py; test_monitoring.py | The same fault and assertions, without the start of `nft` in the timed part, and after the first complete scan |
| `wipe_publisher_host` removes `.stopped` | A reboot does too |
| `TimedCluster`'s uplink charges a multicast once, and passes a short last datagram | As a real link does. Only unicast tests used it before |
| Format 7, release 0.5, `confirm_message` in the feed fixtures, `TheNextSessionIsLater*`, `FeedGapsBeforeTheFirstUpdate*`, `Dbn.KeepsATradeWith*`, the order of the test summary | They follow the product, or assert more |
