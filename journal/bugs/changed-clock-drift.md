# Changing `clock_drift_ppm` blinded readers

**Found by** independent model-run tests: `recovery/changed_clock_drift_blinds_readers.py`.

**Symptom.** After a rolling restart with another value, every reader was stale with `feed_late`.

**Cause.** The segment's best delay is relative to a clock that scales the whole uptime by that value.

**Fix.** The feed mark states its drift, and whoever reads it converts the offsets. A first attempt had the value in a control record's `instrument_id`,
and caused `lapped` gaps in clean failovers. It is now in the payload of a second record, and 1,500 seeds have no such gap.

**Cost.** One more kind of ring record, in segment format 5.

**Test.** `ChangedClockDrift.SuccessorKeepsTheBestDelayOfTheSegment` was an expected failure.
The script exits with 0 in 5 of 5 runs, and with `--control`.
