# A restart on an idle gigabit link cost a gap

**Found by** independent model-run tests: `recovery/restart_on_idle_gigabit_link_causes_gap.py`.

**Symptom.** After 0.3 s of downtime at 1M updates/s, readers got a gap, although the link's spare rate carries the repair in 80 ms.

**Cause.** The server's first burst overran the port, and the host took a snapshot at the first overrun.

**Fix.** The host paces the repair first. `CatchUpSchedule` allows 50 ms for the congestion window to grow, and then requires the missing bytes to
fall linearly to zero in 500 ms. Only a host that is behind that line takes the snapshot. The `NarrowLink` tests pass with their limits unchanged.

**Cost.** On a link that is really saturated, the snapshot starts about 50 ms later, and at most 550 ms.

**Tests.** `OutageOnIdleGigabitLink` fails without the fix. It has an outage of 800 ms, because 300 ms causes no overrun in the simulation.
`PartlyAnsweredRepair.BecomesASnapshotIfTheLinkLosesLiveData` required the snapshot at the overrun itself, which is this bug. It now requires a paced
repair first, and the snapshot once that makes no progress. The script exits with 0 in 5 of 5 runs, and with `--control`.
