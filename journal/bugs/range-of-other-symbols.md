# A later CSV range of other symbols is a gap

**Found by** independent model-run tests: `tools/quiet_range_gets_false_gap_from_other_symbols.py`.

**Symptom.** Ranges of two files with different symbols are merged, and the second starts after the last row of the first. The first one's symbols are invalid from then on, with a warning. 0.3.0 kept them.

**Cause.** [An opening state that lacks the symbols of an earlier one is a gap](part-csvs-hide-downtime.md). A range of the next session, in which every symbol is another, has the same rows.

**Tried.** Applying that rule to a range only if it has a common symbol passes the script. It then keeps the ended session's prices fresh, and fails `CsvIntegrity.GapInvalidatesOnlyTheSymbolsOfTheContradictedFile`, so it is undone.
Converting both inputs with one command has neither fault.

**Test.** `CsvIntegrity.LaterRangeOfOtherSymbolsIsNoGap`, expected to fail. The script exits with 1, and with 0 with `--control`.

**Resolution.** [Such a merge is refused](../csv-exports.md), and the inference is deleted. The tests are in `tests/feed/hole_between_inputs_test.cpp`.
