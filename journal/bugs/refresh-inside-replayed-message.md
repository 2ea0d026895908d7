# A refresh inside a replayed message ends its event

**Found by** a model-run review of [whole feed events](../feed-events.md).

**Symptom.** A handler publishes one message with a quote of A, a trade summary and a quote of B. Live readers and backtests of the recording see it whole. In its CSV, and in a replay through a publisher, A's new quote is fresh beside
B's old one. The opening state has the same fault: its definition makes a volume of 0 fresh until the trade summary, three updates later.

**Cause.** Both have one update for each message, so only the flags can join updates, and a refresh always ends an event.

**Options.** Clearing the refresh flag changes what a trade or a definition means. A definition with an unknown volume would move every reader of the replay to the path for incomplete states. A flag for "continues" would fix both, and needs a
third flag bit in packed frames and in `update_flags`. None is built.

**Test.** `RecordedEvent.RefreshInsideAMessageSplitsNoEvent` and `RecordedEvent.ExportedSnapshotShowsNoDefaultVolume`, expected to fail.
