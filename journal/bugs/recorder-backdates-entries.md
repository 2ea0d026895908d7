# A paused recorder backdated its snapshot

**Found by** independent model-run tests: `storage/paused_recorder_backdates_snapshot.py`.

**Symptom.** A backtest was live throughout a pause of the recorder, with fresh quotes from up to 1.4 s after its clock.

**Cause.** Every entry of a poll had the time of the poll's start.

**Fix.** The recorder reads the clock at each snapshot, status and feed gap. For an update or a heartbeat it does so if the deadline shows an origin
after the last reading. Each reading dates a stale period from the deadline of what was recorded before it.

**Cost.** More clock readings; not measured. Recordings of earlier releases keep their wrong times.

**Test.** `RecorderTiming.PauseInsideAPollIsAStalePeriodAndBackdatesNothing`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs,
and with `--control`.
