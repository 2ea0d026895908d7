# A standby without its recovery server or its multicast was ready

**Found by** independent model-run tests: `guards/standby_without_recovery_server_is_ready.py` and `guards/standby_that_cannot_multicast_is_ready.py`.

**Symptom.** After a handover, remote readers were blind or mostly stale.

**Cause.** Readiness tested only what the standby receives.

**Fix.** It reports `no_recovery_server` after 500 ms without its own server, and `no_multicast` after more than 25 unanswered probes of the repair
group. Either refuses a handover. It still takes over after a crash, or to avoid a feed gap.

At first only recovery servers answered. Independent model-run tests showed that a healthy standby then refused a handover if the only other server
received no multicast (`failover2/ready_standby_refuses_handover.py`). Every host now answers a retry.

**Cost.** Each standby multicasts a probe every 500 ms. The probe does not detect a filter of the live group alone, which the active publisher's host
does not join.

**Test.** `ReadinessOfStandby.StandbyWhoseMulticastFailsIsNotReady` and `StandbyWithoutItsRecoveryServerIsNotReady` fail without the fix.
`MulticastFailure.StandbyIsReadyIfOnlyTheActivePublishersHostReceivesNone` fails with its first version. With that version, both scripts exited with 0
in 5 of 5 runs, and with `--control`.
