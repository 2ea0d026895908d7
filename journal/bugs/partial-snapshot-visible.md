# A failed snapshot was visible, and a rename in a snapshot broke later additions

**Found by.** The audit (audit.md, finding Q) and independent model-run tests.

**How it showed.** A lapped reader's `get_last_state` was ahead of `get_sequence`. After a rename during a snapshot,
adding that symbol again gave a fresh volume of 0 instead of 700.

**Cause.** The copy went straight into the program's table, by symbol. Its replay skipped a definition that the entry
already had, so the id kept the old symbol's fingerprint.

**Fix.** The copy and its replay go into `TableCopy`, by id, and are installed only if complete. Every replayed
definition records its fingerprint.

**Tests.** `DescheduledSnapshot.FailedAttemptChangesNoState` and
`DescheduledSnapshot.SymbolThatChangedDuringItCanBeAddedAgain`. Each fails on 95b4f1a.

**Cost.** A second copy of each entry, not timed; 112 bytes and the user values for each subscribed instrument, and 4
bytes for each id.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/rename_during_snapshot_breaks_later_subscription.py` | 0, 0, 0, 0, 0 | 0 |
| `cluster/k1_lapped_last_state_is_ahead.py` | 0, 0, 0, 0, 0 | 0 |
