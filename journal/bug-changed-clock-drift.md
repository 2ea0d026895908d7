# Changing `clock_drift_ppm` blinds readers (open)

**Found by** independent model-run tests: `recovery/changed_clock_drift_blinds_readers.py`.

**Symptom.** After a rolling restart with another value, every reader is stale with `feed_late`.

**Cause.** The segment's best delay is relative to a clock that scales the whole uptime by that value.

**Why it is open.** An attempt put the drift and `feed.max_delay` into the feed mark, in its ring record's `instrument_id`. The script then passed
once, but readers got a `lapped` gap in clean failovers, in 24 of 400 seeds. That was not traced, and the attempt was undone.

**Test.** `ChangedClockDrift.SuccessorKeepsTheBestDelayOfTheSegment` is expected to fail. The script exits with 1.
