# No takeover when only the active publisher's multicast failed

**Found by** independent model-run tests: `failover/no_takeover_when_multicast_fails.py`.

**Symptom.** Remote readers were stale nearly all the time, beside a ready standby.

**Cause.** Each repair made a host fresh for a moment, which restarted the standby's measurement of staleness.

**Fix.** A host that reports `kIsolatedFlag` does not count as fresh.

**Cost.** A standby also takes over, without a gap, where repairs alone would meet a large `max_age`.

**Test.** `MulticastFailure.StandbyReplacesAPublisherThatReachesHostsOnlyByRepairs` fails without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
