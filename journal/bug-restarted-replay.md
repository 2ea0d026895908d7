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
runs, and once with `--control`.

**Cost.** After a crash, readers are stale until the input has been read up to that point again, which grows with the length of the run: a model-run test measured 2.9 s after 30 s at 2M updates/s.
Loading a file hashes each update, which was not measured.

**What starts again.** A pipe, whose content is unknown in advance, is a new input each time. A run that only plain hosts still have cannot be fetched.
