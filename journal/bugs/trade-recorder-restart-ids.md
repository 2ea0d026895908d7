# A recorder of trades lost later trades after a restart in a quiet moment

**Found by** an independent model-run test: `trade_recorder_restart_in_quiet_loses_trades.py`.

**Symptom.** A restart at noon lacked each instrument's trades from the recorder's restart until its next refresh, without a gap.

**Cause.** Ids are assigned at their first use, from the earlier run's symbols, which the first snapshot discards. With `--trades-only` and no missed update, nothing had used one yet. So every instrument got a new id without a definition.

**Fix.** The first snapshot assigns all ids first. It costs nothing.

**Test.** `RecordingReplayTest.RecorderThatRestartsWithoutAMissedUpdateLosesNothing`.
