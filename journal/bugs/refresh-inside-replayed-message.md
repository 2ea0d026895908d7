# A refresh inside a replayed message ended its event

**Found by** a model-run review of [whole feed events](../feed-events.md).

**Symptom.** A handler publishes one message with a quote of A, a trade summary and a quote of B. Live readers and backtests of the recording see it whole. In its CSV, and in a replay through a publisher, A's new quote was fresh beside
B's old one. The opening state had the same fault: its definition made a volume of 0 fresh until the trade summary, three updates later.

**Cause.** Both have one update for each message, so only the flags can join updates, and a refresh always ended an event.

| Option | Verdict |
|---|---|
| Clear the refresh flag | It changes what a trade or a definition means |
| A refresh without `kEndOfEventFlag` continues | Handlers assign `flags = kRefreshFlag`, and their instruments would be stale in a quiet market |
| A reserved flag, from 32 on | Stored definitions use all three |
| A feed step of 2 | Release 0.3 ignored that field, so a program may leave anything there |
| **Flag 16, only on a refresh without `kEndOfEventFlag`** | Chosen. A program of 0.3 that uses 16 for itself is affected only where it has also said that the event goes on |

**Fix.** A conversion or a replay sets `kRefreshInEventFlag` on such a refresh, and makes each instrument of a snapshot one event. A CSV has it in `update_flags`, and the definition that a refresh row implies joins that row.

**Cost.** Such an update takes an extended row in a packed frame. The refresh cycle does not use the flag.

**Test.** `RecordedEvent.RefreshInsideAMessageSplitsNoEvent` and `RecordedEvent.ExportedSnapshotShowsNoDefaultVolume` failed before. The simulation's `long_events` sets the flag on some refreshes.
