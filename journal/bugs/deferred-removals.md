# Removals in a callback were judged by the last subscription

**Found by** independent model-run tests of the fix in resubscription.md: `clients/always_selected_symbol_loses_updates.py` and
`clients/addition_after_prefix_removal_gets_no_snapshot.py`.

**Symptom.** After three calls in `on_update`, each of which left IBM selected, 993 of 1,000 trades were lost without a gap. No release had that. A symbol
that was removed as a prefix and added by name got no snapshot.

**Cause.** Removals wait for the end of the batch, and were compared with the symbols and prefixes of that time.

**Fix.** Each call records the instruments that nothing selects after it, and exactly those are removed. In a callback, each `unsubscribe_prefix` now
scans the subscriber's instruments, as it does elsewhere.

**Tests.** `Resubscription.InstrumentThatIsAlwaysSelectedLosesNoUpdate` and `Resubscription.ByAnotherKindOfPatternGetsASnapshot` fail without the fix.
Both scripts exit with 0 in 5 of 5 runs, and with `--control`.
