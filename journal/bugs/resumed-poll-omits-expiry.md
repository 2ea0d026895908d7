# A poll after an exception did not report an expiry

**Found by** seed 10,032 of `OrderCancellationProperty`, which runs 200 seeds by default.

**Symptom.** A callback threw, and its update expired before the next poll. That poll returned without `kStale`; only the one after it would have reported the expiry.

**Cause.** A resumed poll read the clock, but compared it only with the deadline of the next record. If that was fresh, and within `max_age` / 16 of the expired one, no check of the delivered updates was due.

**Fix.** Each check also compares the poll's time with the deadlines that were delivered.

**Tests.** `OrderCancellationProperty.ResumedPollReportsAnExpiry` is that seed. Afterwards 31,000 seeds passed. So did 45,000 of the new `HoldsAcrossHostRecoveriesEpochsAndSegments`, which adds network snapshots,
epochs and replaced segments. There `poll_pending` can repeat `kStale` although the program saw no fresh price, if one of its polls ends fresh without a callback and the next finds a host recovery.
That is harmless, so this variant allows it inside `poll_pending`.

**Cost.** One comparison for each run of updates.
