# A snapshot hid a standby's differing update

**Found by** independent model-run tests: `cluster/snapshot_hides_differing_update.py`.

**Symptom.** A published bid of 101 became a fresh 999 after a takeover.

**Cause.** The standby never compared the updates that its host skipped by a snapshot, and kept its own table.

**Fix.** With a UDP feed, it copies the stream's table after any skipped range.

**Test.** `SharedFeed.DifferingUpdateThatASnapshotSkippedIsNotPublished` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** One table copy after each snapshot.
