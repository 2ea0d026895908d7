# A standby stayed `feed_behind` after a session change

**Found by** independent model-run tests: `failover/standby_unready_after_session_change.py`.

**Symptom.** A standby with a slightly slower feed refused every handover while the feed was busy.

**Cause.** `LagMeter` kept a target of the old session, which the new one never reached.

**Fix.** The target is limited to the stream's present progress.

**Cost.** None known.

**Test.** `ReadinessOfStandby.StandbyWhoseFeedTrailsTheStreamIsReadyInANewSession` fails without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
