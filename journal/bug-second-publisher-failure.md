# A second failure among three publishers loses updates

**Found by** simulation seeds (simulation-exemptions.md), and shown by independent model-run tests:
`cluster/k7_second_failure_of_three_publishers_loses_updates.py`.

**Symptom.** A host that still needs a repair at the second failure gets a gap.

**Cause.** The third publisher's host took a snapshot at the first failover ([ahead of a restatement](bug-host-ahead-of-restatement.md)), so its ring
does not reach back to the hole.

**Open.** No fix was tried. It needs the same one.

**Test.** Expected to fail: `RestatementFailoverOfThree.SecondFailureCostsNoUpdate`.
