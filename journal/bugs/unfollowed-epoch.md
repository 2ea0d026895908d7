# An epoch that no host followed displaced the healthy publisher

**Found by** independent model-run tests: `failover/returning_standby_costs_all_hosts_a_gap.py`, `failover/standby_returns_after_session_change.py`,
`cluster/standby_that_cannot_receive_blinds_healthy_hosts.py` and `cluster/replaced_publisher_wins_at_session_change.py`.

**Symptom.** A publisher that had been cut off or paused cost every other host a gap when it returned. A standby that could only send left the healthy
publisher's readers blind.

**Cause.** The highest epoch won. The displaced publisher reclaimed the stream only from a continuation of its own epoch, and only if a third recovery
host had reported to it.

**Fix.** A publisher that takes over without a witness, or hears no host for two election timeouts, sets `kUnfollowedFlag` in its statuses until one
election timeout after its next contact. A publisher without the flag answers a higher epoch that has it by continuing its own stream in a still
higher one. Hosts wait three announcement intervals for that before they take a snapshot. An active publisher to which no follower reports asks one
host in each announcement interval (`IsolationMonitor`).

Requiring a witness for a takeover was rejected: a lone survivor would never take over.

**Cost.** The publishing thread sends one probe every 10 to 30 ms while no other recovery server reports its epoch. A host's snapshot of an unfollowed
epoch starts 30 to 60 ms later. If neither side of a partition has another host, the higher epoch still wins; if both have one, only the earlier rule
for continuations applies.

**Test.** Four tests of `IsolatedPublisher` fail without the fix; `LoneSurvivorTakesOver` guards availability. Simulation seeds 710,000 to 712,999
have no violation. The first three scripts exit with 0 in 5 of 5 runs, and with `--control`. The fourth exits with 0 in one run each with and without
`--isolated`.
