# Tests that failed intermittently

| Test | Cause | Change |
|---|---|---|
| `test_host_is_added_and_removed_without_a_restart_or_an_epoch_change` had an epoch change in 5 of about 50 sanitized runs on two overloaded CPUs | In the two runs with one change, the active publisher had missed a part of its UDP feed, whose socket has 200 kB, and handed over as documented. The other three had several changes and invalid instruments | The test runs with the generator at the same rate, which loses nothing (54 of 54 runs passed), and with the UDP feed and [a 4 MiB socket buffer](loosened-checks.md#second-review-of-changed-tests). The assertions are the same |
| `stamp_snapshot_one_off` gave `position` but not `update_content`, once | By reading: it changed the first snapshot after a gap, and the next gap can come before any update | It changes the first one that updates follow. Three runs passed; the failure was not reproduced |
| `test_promises_hold` of test_mistakes.py had `unfaulted_reader_blind`, once | That run's records were gone. In each later failure the test's own feeder had no CPU, so the readers were rightly blind | The feeder has its own session and, where permitted, a nice value of -15. Limits, workload and seed are the same |

## The reload test

With the 200 kB buffer again, under ThreadSanitizer on two overloaded CPUs, 2 of 12 cases failed. One had a single handover after the active publisher's feed gap. The other had the several changes: both
feed sockets kept overflowing, 26 times each, and whichever publisher had the more complete state took over, 12 times in 12 s. That is the documented election, and no reload takes part in it.

As the test is now, 107 of 108 sanitized cases passed on those CPUs at a load average of 50 to 100, with no epoch change. The other never had a fresh price on the standby's host, before any reload. It ran under
ThreadSanitizer beside three audits and another cluster, and the watchdog killed that standby twice.

## The audit of feed mistakes

| Conditions | Runs | With `unfaulted_reader_blind` |
|---|---|---|
| Three at once on two CPUs that compilers also used | 3 | 3 |
| One on two such CPUs, with 42 handovers, crashes, reloads and wrong arrival times | 2 | 1 |
| One on four CPUs, with precedence over other work, which is nearest to a worker of `scripts/test` | 6 | 0 |

The feeder normally sends every millisecond, and the profile's `max_age` is 20 ms. Its own record shows that in the second before each of 16 blind events it sent only 11 to 25 times, and had been silent for
over `max_age` during 53 to 91% of it. A Python reader that samples between its own waits for a CPU then finds no fresh price for a second.

The feeder stands for another machine, but competed with 18 Python readers and the daemons as their equal. It now has precedence. Two runs at once on two CPUs of a busy machine, for each form:

| Feeder | Sends with a change, each second | Time in silences over `max_age` | Runs with `unfaulted_reader_blind` |
|---|---|---|---|
| Without precedence | 68, 70 | 45%, 47% | 1 |
| With precedence | 659, 637 | none | 0 |

The other processes still need CPU time. In one of the last two runs, a restarted handler took 2.6 s to rewind the session, and its host missed the recovery deadline of 3 s by 1.2 s.

One of the earlier runs also had a `wrong_delivery`, by 9 µs. The checker allows a held feed 1 ms for its best delay, and that handler's best was 1.05 ms. The product excludes the best delay from the age, as documented.

The scenario `default-socket-buffers` has `unjustified_blind` if four run at once on two overloaded CPUs. In the three runs whose logs were read, a restarted publisher needed a second
to start, or single passes took 100 to 244 ms.

## Why three whole runs of the CI failed

Each had another failure. The timed suites were then repeated on 8 to 12 CPUs that compilers also used, at load averages of 50 to 180, with 2 to 4 cores for each worker. The counts are from those runs, by descending rate.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `test_racing.py`, under ThreadSanitizer | 12 of 24 | The test's. In 8 the feed started before the publisher, whose readers rightly got a feed gap at sequence 1. In 4 the spinning threads made the reader late | The feed starts last. The reader that counts gaps has a `max_age` of 10 s, so only a lost update gives it one |
| A joining host never had a fresh price, with unicast | 2 of 20 | **The product's.** `Receiver::poll` asked a new peer by its index before `ServerDirectory` had grown, which only a datagram caused. ASan's build aborted; a release build read beyond the array | `poll` updates it too. `PollFollowsAHostListThatGrewSinceTheLastDatagram` |
| `RacingThreads` | 2 of 25 rounds with a data race; 2 of 14 with wrong slots | **The product's**, below | The model's workload `owner_without_input` |
| `DeliversEveryUpdateAfterTheReceiveBufferOverflows` | 3 of 72 | Packed updates no longer filled the socket, so only a race with the receiver lost any | The second round is sent into the full socket. 1,017 of 1,017 passed |
| `RepairsAnOverflowWithoutAFurtherCall`, under ThreadSanitizer | 7 of 208 | Its 300,000 calls took over the 2 s for which a sender retains a datagram | 300 calls, and a slow clock at the source. The first guess, the repair timeout of 500 ms, was wrong: the hole was abandoned after 3 ms |
| A daemon under ASan did not exit | 2 of 540 tests | The teardown's SIGCONT followed its SIGINT. LeakSanitizer stops the exiting process's threads with ptrace, SIGCONT discards that SIGSTOP, and it waits forever. With repeated SIGCONT 5 of 7 exits hung, and without it 0 of 113 | Only a stopped process gets SIGCONT. The supervisor sends it first |
| `BatchesFastCalls...`, under ThreadSanitizer | 2 of 537 | There a call can take as long as a send, so each of 500 was rightly sent at once, and the socket holds 480 | Rounds of 250. The datagram count is asserted in every other build |
| `test_reload_pins_partitions_and_refuses_another_rule` | 1 | It wrote the refused file before the feed had started and before each daemon had reloaded | It waits for the pinned partitions' updates first |
| `test_checker_accepts_correct_reader` | 1 | The readers were rightly blind when the test stopped them | It waits until each correct one is live |
| `test_histogram_of_a_paused_reader_counts_every_update[skipping]` | 1 | The test's feed was too slow to lap the ring in the pause | The pause lasts for at least a lap |
| `HelperPausedForASecondIsNeverLapped` | 1 | The helper had won no claim when the test ended | It waits for one |
| A C++ test's feed port was in use | 1 | It was a free ephemeral port, which any new socket can take | Ports below that range, reserved by an abstract socket |
| A port was in use | 1 | Ports are probed before the daemons bind them. Workers had ranges of 20, and some clusters use 33; other test runs shared all ranges | Ranges of 40, each reserved by an abstract socket |

**The claim log.** The helper claims records, and clears the head's `unstored_count` only after it has stored their slots. If it was paused before that, the owner stored them again at each call, also once it had adopted them
and published a later position. That position lets the helper reuse those records. An owner that was paused inside such a repeated store then wrote a later update into an old slot, with that slot's valid version, for any reader a
quarter of a lap behind. The model check missed it because its owner had input at every step, and so always replaced the head. A claim below the owner's position is now never stored again.
The wrong slots are too rare for real threads to prove the fix: 3 runs of about 850 before it, and none of about 850 after it. The model fails without it and passes with it.

**Still dependent on CPU time,** because their deadlines are the promises that they check: the audits, and the scenarios. At a load average of 80 or more, `test_promises_hold_for_linked_publishers[mirror]` and
`test_readers_are_live_a_second_after_both_publishers_return` each missed a recovery deadline once.

A failed process test now reports the processes that have exited and every nonzero counter, and `.ci/run` ends with the failed tests' output. The CI's report of the joining host had only the reader's timeout.

## Failures after 0.4.0

| Test | Failures | Cause | Change |
|---|---|---|---|
| `test_slow_group_does_not_hold_up_the_other` | 5 of 208, and one CI run | **The product's:** [a blocked sender's retries](bugs/blocked-sender-spins.md), on hosts without a multicast route | The fix, and the route that the documents require. The assertions are the same |
| `test_checker_finds_planted_bug[slow_slot_copy,no_second_version_check]` | 4 of 45 | The test's. The planted bug shows only if the writer overwrites a slot during its copy, which happened 2.3 times a run on average | Every 100th copy outlasts a lap, also for the correct reader |
| `test_second_socket_on_the_feed_group_is_a_warning` | 1 whole run | **The product's:** [`doctor` counted rows](bugs/doctor-socket-count.md) that the kernel can repeat | The fix |
| `test_incident_has_its_time_duration_and_cause[host_link]` | None; by reading | The test's. The 100 ms allowed for the incident's start included the start of `nft` | The rules are installed earlier, and one datagram activates them. The limits are the same |
| Two tests of test_paths.py that limit `updates_missed` with one working path | None; a pause of 400 ms lost over 3,000 updates | The tests'. The receiver's 200 kB last about 270 ms | Buffers of 4 MiB. A path that omits updates still fails the same limit |

A test in a sandbox failed only with "the sandbox ended with exit_status=1". The error now starts with the failing statement, and a skip or an expected failure keeps its outcome.
A summary lists the failures after the skipped tests.

## Pauses in a row

`test_reader_gets_updates_while_either_racing_thread_is_paused` repeats a pause of one thread until it is hidden. It once repeated it at once, and later got a wait. Four pauses of 1 s without a wait, at 20,000 updates/s, one run each:

| Paused threads | On the publisher | On the receiver |
|---|---|---|
| The writer and the mirror thread in turn | All are hidden | All are hidden |
| Only the writer | Deliveries stop after 65,365 updates | They stop after 65,135 |

No run had a gap, and each was fresh again within 80 ms. Pauses of one thread without a wait are one long pause, which the other hides for [a quarter of the ring](../docs/mirroring.md#the-mirror-thread), here 65,536 slots.
So once one attempt failed, no later one could succeed, and the retry needs its wait. The report of the original failure is gone, so that it had this cause is inferred.

`test_back_to_back_pauses_of_the_racing_threads_cost_no_update` has the pauses in turn, and requires no gap and a fresh price afterwards. It cannot require that each is hidden, because one may start in an exclusive write.
The simulation's `BackToBackPausesOfBothRacersCostNoUpdate` requires that of most.

### Whole CI runs

| Commit | Failure | Cause |
|---|---|---|
| 4c9ec384 | `SlowerPathWithSmallWindow.DoesNotKeepALossyHostBlind`, `SiteLink.RecoversFromANarrowLink`, in every build | The product's. A chunk's header had grown by 16 bytes, which slowed snapshots on narrow links. It has its former size again |
| 4c9ec384 | `test_publisher_without_a_segment_finds_the_run_of_another_host[2-*]` | The test's. Its wipe of a host kept the new record of a clean stop, which a reboot removes |
| 4c9ec384 | `MembershipTest.SendsDirectlyToFourDestinations*`, under ASan | The product's, though only the test shortens a host list. `Rotation::reset` kept a list of indexes into its former table |
| 68e12241, in a repetition of the timed tests | `test_doctor_reports_a_remote_gateway_that_receives_from_no_other`, whose gateway could not bind its link's port | Another test's. `test_only_the_partition_*` used the default `link_base_port`, 2,000 above its reserved range, at the same address. Its first partition has exactly that port if the two ranges are 2,000 apart. It now uses its own range |
| 3f58e3e3 | `test_link_limit_delays_a_stream_above_it` | The product's: [a recovery of 1.13 s](bugs/late-recovery-on-narrow-link.md), which is untraced and open |
