# A restarted file or generator publisher took fresh values back

**Found by** independent model-run tests: `failover2/replay_goes_back.py --restart`.

**Symptom.** After a crash and a restart, a fresh volume fell from 183,300 to 0. A standby that had started later was never ready.

**Cause.** Every process played its input from the start. A session that began after the stream's last data counted as its successor.

**Fix.** A replay's session id has a 32-bit hash of its input: of the decoded files, or of the generator's keys. While the host's segment has a run of the same
input, `PacedSource` moves its schedule ahead to that feed sequence, and the publisher takes over only there. A later standby joins in the same way.

Users also restart a publisher to play a file again, so a clean stop ends the run. The stopping publisher sets a flag in its last datagrams. A publisher starts
a new run only if its own segment is new or was stopped cleanly, the stream does not advance, and no host reports a publisher that vanished without that flag.

The first version also set that flag when it exited with an error (`publisher/failed_replay_counts_as_clean_stop.py`).

**Test.** `ParallelSessions.RestartedReplayTakesNoQuoteBack`, which failed before, and `tests/python/test_replay_restart.py`. The script exits with 0 in 5 of 5
runs, and once with `--control`. On release 0.3.0, every case of that file that expects a resume fails, and those that expect a new run pass.

**Cost.** After a crash, readers are stale until the input has been read up to that point again, which grows with the length of the run: a model-run test measured 2.9 s after 30 s at 2M updates/s.
Loading a file hashes each update, which was not measured.

## Pipes, and runs that only plain hosts have

**Symptom.** After a crash, these still started again at their first update.

**Cause.** A pipe's hash was random. The position came only from the publisher's own segment, which no server could supply any more.

**Fix.** A pipe's hash is that of its first 1M entries, which are read ahead anyway. The position also comes from the status of any host with a later epoch. The only
publisher asks every host for that if it has no table; an election asks them anyway.

**Test.** `test_crashed_publisher_resumes_its_run[pipe]` and `test_crashed_run_that_only_a_plain_host_has_is_resumed` failed before.

**Retest.** Independent model-run tests showed three more cases. A standby with an old segment ignored a host that was further in the same epoch (`publisher/replay_standby_behind_plain_host_goes_back.py`).
A slow start used up the listening time, and a receiver's restart erased `kPublisherLostFlag` (`publisher/sole_replay_restarts_after_slow_start.py`). The publisher now counts its rounds of probes,
and the segment keeps that flag. The tests are `test_standby_with_an_old_segment_resumes_where_a_plain_host_is` and `test_only_publisher_finds_the_run_of_a_plain_host`. Each form of the scripts exits with 0 in 2 of 2 runs.

**Cost.** The only publisher of a replay listens for 40 ms if it has no table. A host that does not answer in that time does not count.

## A receiver that was down during the crash

**Symptom.** If only that host had the run, the replay started again (`publisher/replay_restarts_if_receiver_missed_crash.py`), because no host knew that the stop was not clean.

**Fix.** A writer that resumes a segment with `kPublisherHeardFlag` sets `kPublisherLostFlag`: its predecessor died while the publisher ran.

**Test.** `test_run_is_resumed_if_the_plain_host_missed_the_crash` with SIGKILL failed before. The script exits with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** If that publisher did stop cleanly meanwhile, its next start can resume the run. Another clean stop then ends it.

**Open** for a receiver that was stopped cleanly. Its segment is the same whether the publisher then crashed or stopped, and the publisher's own is lost. Counting that as a crash was rejected:
a cluster whose receivers stop before its publisher would never start a new run. Expected to fail: the same test with SIGTERM. The mark is not strict, because a publisher that stalls for 15 ms
just before that signal is reported as lost.

## Open: the resume takes longer with the length of the run

Starting from the segment's table would not help, because the input must still be read up to its position. The generator's state depends on every earlier draw, a pipe cannot
seek, and a merge of CSV files keeps state for each input. That needs checkpoints of each source on disk, where daemons keep nothing, so it was not attempted.
A standby avoids the wait. Expected to fail: `test_long_run_is_resumed_within_a_second`.

**Closed** by [rule 1](../feed-rules.md): no order is inferred between unsequenced feeds, and a replay is not resumed.
