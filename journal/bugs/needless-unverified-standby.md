# A standby lost its proof of equal ids without a cause

**Found by** simulation seeds 110093190 and 31289 (the latter with `--with clean_failovers,timed_restatements`).

**Symptom.** A linked standby reported `feed_unverified` during a failover. In the first seed, its takeover cost every reader a gap. In the second,
it came 80 ms late.

**Cause.** A snapshot of a new epoch always ended the proof, even if that epoch continued the compared one. So did a restated definition of an
instrument whose listing the silent stream had yet to get, until the next read of the tables.

**Fix.** The proof survives a snapshot if the new epoch continues the stream beyond the matching update. A restated symbol needs a check only if the
stream has another one, or if the standby's table lacks it too.

**Test.** `StandbyState.KnowsTheIdsOfASnapshotThatContinuesAComparedEpoch` and
`RestatementFailover.RestatementOfAListingThatTheStreamLacksDelaysNoTakeover` failed before, as did the first seed. Neither case has been shown on real
processes.

**Cost.** None.
