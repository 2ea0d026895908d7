# A change of symbol skipped the backlog

**Found by.** Independent model-run tests.

**How it showed.** One rename cost all 600 pending trades of another instrument despite `replay_until_lapped`. At 5,000
renames a second, a reader was blind.

**Cause.** Each took a snapshot of the whole table at the writer's cursor, and a further rename failed that snapshot.

**Fix.** A new symbol's definition determines its whole state, so the reader applies it in place, and reports a gap and
a snapshot of that one sequence. A snapshot's replay applies renames, and up to 256 moves of a symbol to another id.

**Tests.** `Subscription.ReportsSymbolChangeAndForgetsOldInstrument`, `Subscription.FollowsSymbolToAnotherId` and
`DescheduledSnapshot.SucceedsDespiteChangesOfSymbolDuringIt`. Each fails on 95b4f1a.

**Changed tests.** The first of those and `Backlog.SymbolChangeAmongRestatements*` expected the loss.

**Cost.** Each change has its own snapshot event, which caused recorder-table-for-each-rename.md.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/symbol_change_skips_ring_despite_replay_until_lapped.py` | 0, 0, 0, 0, 0 | 0 |
| `guards/frequent_symbol_changes_prevent_snapshots.py` | 0, 0, 0, 0, 0 | 0 |
