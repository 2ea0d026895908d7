# A change of symbol in a long backlog skipped that backlog

**Found by** an independent model-run test of the fix in symbol-change-skips-backlog.md: `clients/rename_in_backlog_skips_ring.py`.

**Symptom.** A paused recorder lost 1,400,000 trades that the ring still had, as one `symbol_change` gap.

**Cause.** The reader finds the definition's feed position from its last snapshot or from the cursor, whichever is nearer. If the records since that
snapshot were overwritten, it did not try the cursor.

**Fix.** It tries both. That costs nothing.

**Test.** `PendingWork.ChangeOfSymbolBeforeMostOfARingSkipsOnlyItsDefinition` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
