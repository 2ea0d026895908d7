# A host that is ahead of the standby across a restatement gets a gap

**Found by** simulation seed 24000189, and shown by independent model-run tests: `cluster/k12_host_ahead_across_restatement_gets_gap.py`.

**Symptom.** After a crash, a host that had the active handler's last restatement gets an `epoch_change` gap if the standby's host had missed it.

**Cause.** A restatement takes sequences that the standby's feed does not have, so the new epoch gives those sequences other updates.

**Open.** No fix was tried. The standby could first fetch the missing records from a host that has them, but plain hosts serve no repairs.

**Test.** Expected to fail: `RestatementFailover.HostAheadOfTheStandbyAcrossARestatementHasNoGap`.
