# Snapshots with `updates_only` trusted an outdated table

**Found by** an independent model-run test: `updates_only_snapshot_omits_changed_instrument.py`, `updates_only_symbol_change_snapshot_is_empty.py`.

**Symptom.** After a new session, a program kept the previous session's bid, because the snapshot did not list its instrument. In the snapshot of a symbol change every query was empty, so the program lost a halt.

**Cause.** Both took the subscriber's table for the program's state. One compared with it, and the other reported it as a snapshot.

**Fix.** With `updates_only`, every snapshot is a whole copy of the segment's table, and lists every instrument. The table's volumes still decide whether a feed gap follows a snapshot. That is safe, since a volume is valid there whenever it is in the stream.

**Tests.** `UpdateSpanTest.UpdatesOnlySnapshotOf*` and `DeliveryFormsProperty.*`.

**Cost.** The `kSymbolChange` gap of such a subscriber reaches to the host's newest update. The whole state at the definition no longer exists anywhere.
A review showed that this broke `replay_until_lapped`, so with that option the subscriber keeps its table, at the full cost of an update (`UpdateSpanTest.ReplayUntilLappedSkipsNothingAfterASymbolChange`).

| Option that lost | Why |
|---|---|
| Only the two listed instruments answer | A program that copies every state stays silently wrong |
| Deliver the updates between the gap and the snapshot from the ring | A snapshot would no longer follow its gap directly |
