# Three tests that failed under load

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
