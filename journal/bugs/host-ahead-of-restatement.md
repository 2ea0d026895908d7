# A host that is ahead of the standby across a restatement gets a gap

**Found by** simulation seed 24000189, and shown by independent model-run tests: `cluster/k12_host_ahead_across_restatement_gets_gap.py`.

**Symptom.** After a crash, a host that had the active handler's last restatement got an `epoch_change` gap if the standby's host had missed it.

**Cause.** A restatement takes sequences that the standby's feed does not have, so the new epoch gives those sequences other updates.

**Fix.** A standby already asks witnesses how far the stream got. If one is ahead, the standby now requests those updates from it (`WitnessRepair`). A witness
answers only a publisher with its cookie, and only if they include a restatement. The standby accepts them only from the host that it asked.

**Test.** `RestatementFailover.HostAheadOfTheStandbyAcrossARestatementHasNoGap` failed before. `WitnessRepairTest` has the refusals.
The script exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** A witness's writer reads up to 65,536 records for each request, and sends one batch. A standby trusts a plain host's copy of those updates.

**In a handover** no witness is asked. So for 50 ms after a request, the active publisher holds a restatement that would change the state, and all that follows it, as it holds
a feed gap. The standby first waits up to 10 ms for the updates from before the request. `RestatementFailover.RestatementDuringAHandoverCostsNoGap` and
`RestatementThatTheStandbyMissesJustBeforeAHandoverCostsNoGap` failed before. If no standby takes over, that hold stops the stream once, for `max_age` within 10 to 50 ms.

**Open.** The gap remains if no witness reports the restatement before a takeover, or if the restatement is the standby's own and a host has updates that the standby's host lacks.
Restated updates would need sequences that do not shift the feed's, which was not tried. Expected to fail:
`RestatementFailover.OwnRestatementOfAStandbyThatMissedTheEndOfTheStreamCostsNoGap`. The simulation still allows these gaps.

A host that takes such a snapshot cannot repair the updates before it. If the successor and its server crash within milliseconds of a handover, no server may have them, and a host that
missed them gets a gap too (seeds 950079445 and 941005016).

**Closed** by [rule 2](../feed-rules.md): only numbered messages and whole snapshots change a stream.
