# One source time that is ahead delays an unsequenced standby's takeover (open)

**Found by** independent model-run tests: `failover/one_early_source_time_blocks_takeover.py`, in 4 of 4 runs. It is a regression of 67c8db0.

**Symptom.** The last quote before a crash has a source time 3 s ahead of the following ones. Readers are blind for 3 s beside a ready standby.

**Cause.** The standby's progress is the maximum of its last 64 updates, so it falls behind the stream's again. A feed that is behind and advancing is awaited.

**Open.** A bound on that wait was not added, because it would make [an older price](bug-slow-standby-after-restart.md) fresh more often. The standby could
remember that its feed has had the stream's last update.

**Test.** Expected to fail: `ParallelSessions.OneEarlySourceTimeDoesNotDelayATakeover`.
