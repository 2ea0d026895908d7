# A host that is ahead of the standby across a restatement gets a gap (partly open)

**Found by** simulation seed 24000189, and shown by independent model-run tests: `cluster/k12_host_ahead_across_restatement_gets_gap.py`.

**Symptom.** After a crash, a host that had the active handler's last restatement got an `epoch_change` gap if the standby's host had missed it.

**Cause.** A restatement takes sequences that the standby's feed does not have, so the new epoch gives those sequences other updates.

**Fix.** A standby already asks witnesses how far the stream got. If one is ahead, the standby now requests those updates from it (`WitnessRepair`). A witness
answers only a publisher with its cookie, and only if they include a restatement. The standby accepts them only from the host that it asked.

**Test.** `RestatementFailover.HostAheadOfTheStandbyAcrossARestatementHasNoGap` failed before. `WitnessRepairTest` has the refusals.
The script exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** A witness's writer reads up to 65,536 records for each request, and sends one batch. A standby trusts a plain host's copy of those updates.

**Open.** The gap remains if no witness reports the restatement before the takeover: in a handover, which does not wait, or if the hosts that have it
are not asked. It also remains if the restatement is the standby's own. Expected to fail: `RestatementFailover.RestatementDuringAHandoverCostsNoGap`.
The simulation still allows these gaps.
