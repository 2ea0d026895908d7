# `convert` dropped a last stale period without its message

**Found by** independent model-run tests: `tools/last_stale_period_is_dropped_silently.py`.

**Symptom.** A CSV range that ended inside a stale period had no message.

**Cause.** A period was counted only at the next marker.

**Fix.** One that is open at the end counts too.

**Cost.** None known.

**Test.** `FlattenedRecording.ReportsEachDroppedStalePeriodOnceEvenIfItHasNoEnd`, seen to fail without the fix. The script exits with 0 in 5 of 5
runs, and with `--control`.
