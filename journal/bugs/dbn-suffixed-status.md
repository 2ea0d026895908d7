# A venue's DBN status stayed fresh under its suffix

**Found by** independent model-run tests: `tools/dbn_status_before_consolidated_book_freezes.py`. The same fault of imbalances was found by reading.

**Symptom.** `IBM@9` stayed `trading` after that venue's halt, and `IBM` was `unspecified` until the halt.

**Cause.** Another venue's book kept the status under the suffix. Once a consolidated book had replaced that book, the next status went to the plain symbol, and
nothing invalidated the earlier one.

**Fix.** A field is invalidated under the suffix when it moves to the plain symbol. A consolidated book takes such a status at once, if the symbol has none.

**Cost.** None.

**Test.** `DbnMerge.ConsolidatedBookTakesTheStatus*` and `ImbalanceThatMoves*`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
