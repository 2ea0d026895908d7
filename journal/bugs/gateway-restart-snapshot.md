# A restarted remote gateway takes a snapshot (open)

**Found by** the [audit](../audit.md#the-audit-of-040)'s rule `restart_gap`: a remote gateway's receiver was down for 68 ms, and missed 33,000 and 75,000 updates of two partitions.

**Symptom.** The host installs a snapshot, so its own readers get a `host_recovery` gap. P8 promises none within the reorder window. The site's other hosts have no gap.

**Extent.** In the simulation, with a link of 35 ms, 39 of 68 restarts after 10 to 250 ms took one. None was of the active gateway, whose restarts there took at most 40 ms.
None of 68 restarts of a plain remote host or a home gateway did. With a link of 4 ms, real daemons took one in 1 of 6 restarts after less than 100 ms.

**Cause.** Not traced. The restarted receiver's `updates_missed` can count from the epoch's first sequence, which looked like the cause, but the snapshot also occurs without that.

**Test.** `Sites.RestartedRemoteGatewayResumesWithoutASnapshot`, an expected failure.
