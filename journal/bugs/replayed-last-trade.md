# A replay restates the last trade as a flagged trade

**Found by** independent model-run tests: `tools/replay_repeats_last_trade.py`.

**Symptom.** While an instrument's volume is unknown, a replay or a CSV of a recording delivers its last trade again at each recorded snapshot, as a `kTrade` with `kRefreshFlag`. No volume or price is wrong,
but a program that ignores the flag counts the trade twice. A backtest of the recording itself does not repeat it.

**Cause.** A snapshot becomes a feed gap and a refresh, and only a flagged trade restates the last trade without the volume.

**Why it stayed open.** Omitting it, [as the sender's cycle does](refresh-repeats-trade.md), leaves the last trade invalid, but a replay and a CSV promise the recorder's valid fields. A trade summary and an invalidation would deliver a wrong volume.
A fix needs a new kind of update in every format and language.

**Test.** `FlattenedRecording.RepeatsNoTradeAtASnapshotWhileTheVolumeIsUnknown`, expected to fail. The script exits with 1, and with 0 with `--control`.

**Resolution.** [The kind `kLastTrade`](../csv-exports.md) restates it, and the test passes.
