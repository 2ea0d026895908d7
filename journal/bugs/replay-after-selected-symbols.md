# A replay silently lost the downtime after a recording of selected symbols

**Found by** an independent model-run test: `operators-replay_loses_downtime_after_recorder_drops_symbols.py`.

**Symptom.** A recorder with `SYMBOL` was restarted without it. A strategy that continued from a position in the downtime lacked updates, and had no gap.

**Cause.** The new run resumed. Its part claimed every symbol but opened with the state of a few, so the replay dropped the other ids' updates as undefined.

**Fix.** Such a run does not resume. A replay skips the parts of selected symbols if a later one has all, and reports their time as a gap. It costs nothing.

A later independent test found that a replay without any start took the first complete part for the recording's start, and reported no gap. It now starts before that part's snapshot.

**Test.** `RecordingReplayOfSymbols.*`. The second fails without that change.
