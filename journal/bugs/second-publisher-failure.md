# A second failure among three publishers lost updates

**Found by** simulation seeds (simulation-exemptions.md), and shown by independent model-run tests:
`cluster/k7_second_failure_of_three_publishers_loses_updates.py`.

**Symptom.** A host that still needed a repair at the second failure got a gap.

**Cause.** The third publisher's host took a snapshot at the first failover ([ahead of a restatement](host-ahead-of-restatement.md)), so its ring
did not reach back to the hole. After such a snapshot it also [lost its proof of equal ids](needless-unverified-standby.md).

**Fix.** Those two fixes. Where the first is still open, as in a handover, a second failure can still cost a gap: seed 31289 with
`--with clean_failovers,timed_restatements --without constant_faults,unsequenced_feed`.

**Test.** `RestatementFailoverOfThree.SecondFailureCostsNoUpdate` failed before.
The script exited with 0 in 5 of 5 runs, and with `--control`.
