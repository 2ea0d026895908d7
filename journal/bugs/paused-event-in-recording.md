# A recording lost the end of a paused event, and its export split one

**Found by** independent model-run tests: `operators/recording_of_symbols_loses_the_end_of_a_paused_event.py` and `operators-export_splits_events_of_recorder_downtime.py`.

| Symptom | Cause | Fix |
|---|---|---|
| An event paused, and ended on an unrecorded symbol. Until the next update, a backtest had no fresh value, and the CSV had the old price as fresh | No entry had the end | A live marker ends a paused event, in backtests, replays and exports. A recorder is stale until that end |
| An export split an event that paused twice, or while the recording was already stale, as after a restart | It held an event only directly after a stale marker | It holds one whenever the input is stale |
| The export of a recording that ends inside an event had that part as fresh | The end of a file ends an event | A feed gap follows it |

The recorder could instead have written a placeholder at the end. That would not repair the recordings that exist.

**Cost.** None. The format is unchanged.

**Test.** `Subscriptions/RecordedEventProperty.*`.
