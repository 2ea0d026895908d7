# An inserted or substituted update ended its event

**Found by** independent model-run tests: `operators/csv_export_splits_event_with_symbol_change.py`, and five scripts with a bad update inside an event.

**Symptom.** Half of an event was fresh.

**Cause.** Every `make_` function sets the end flag, and these places kept it.

| Place | Fix |
|---|---|
| The rows that a CSV adds for a renamed id, a returning symbol or an invalid definition | They continue the event. The writer holds its last row, and ends the event there if the update did, also if that update has no row |
| The invalidation that a merge substitutes for a definition or a level | It takes the original's end |
| The replacement of a bad update in a sender's refresh cycle, and of a definition beyond `max_instruments` | Both keep the original's end; see `make_publishable` |

A `make_` function without the flag would make forgetting safe, but would leave every existing handler's readers stale.

**Cost.** None.

**Tests.** `EventProperty.*` and `Subscriptions/RecordedEventProperty.*` send seeded events with bad updates, refreshes, renames and pauses through admission, the refresh cycle, the partition router, a filtered and an unfiltered recorder, a range and each export.
Every fresh state must be a part of the input's state at an event end, and between two events a backtest must have exactly the live reader's values. `RecordedEvent.MergedDefinitionWithUnknownFieldsSplitsNoEvent` covers the merge.
