# A restart on a host in an earlier epoch delivered trades twice

**Found by** an independent model-run test: `operators-replay_repeats_updates_on_host_in_earlier_epoch.py`.

**Symptom.** The host's receiver was down during a handover. After a recording, the subscriber got a false gap and the dead segment's snapshot, and later every update since then again.

**Cause.** `start_after` waited only for a host that was behind in the position's own epoch.

**Fix.** It also waits for a host in an earlier epoch, by the rule of a running subscriber: that epoch is accepted only if it is fresh, after 500 ms.

**Tests.** `StartAfter.WaitsForAHostThatHasNotReachedThePositionsEpoch` and `HostThatStaysLiveInAnEarlierEpochIsAGap`. The second takes over one case of `ContinuesAcrossAFailover*`, which expected the gap at once.

**Cost.** A position from a later epoch than the cluster's gives its gap 500 ms later, and not before the host is live.
