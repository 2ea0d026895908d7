# A CSV's opening state replaced the values of another open file

**Found by** independent model-run tests: `tools/ranges_of_quotes_and_trades_reset_volume.py`, `tools/part_csvs_count_trade_twice.py`.

**Symptom.** Merged ranges of a quote file and a trade file had a volume of 2,900 for 6,000, and lost a halt. Consecutive parts whose source times overlap
at the cut counted trades twice. A part whose first update was a refresh got a false gap.

**Cause.** A range restates defaults that its input never stated, and the merge compared an opening state only with files that had ended.

**Fix.** An opening state is refused, with the remedy, if it contradicts an open file, already counts one of its next trades, or puts the default in
place of another file's status or volume. The opening ends at the second value of a field. A lacking symbol is a gap only after the file that this one continues.

A first attempt let a range omit the defaults, so that such ranges would merge. Nothing was fresh after a hole then, and each state still opened at its
own file's first row (`files/csv_ranges_with_hole_are_never_fresh.py`, `merged_ranges_open_at_their_first_row.py`,
`ranges_of_two_symbols_get_false_gap.py`, `ranges_of_two_venues_lose_opening_volume.py`).

**Cost.** Such pieces must be converted with one command. A default counts as a new session's only if one earlier file had all of that symbol's values
(`files/changed_quote_hides_unstated_volume.py`; `DefaultVolumeAfterAHoleIsRefusedUnlessItIsOfTheNextDay`).

**Test.** `CsvIntegrity.RangesThatWereCutFromDifferentFilesOfOneSymbolAreRefused`, `OpeningStateThatDisagreesWithAnOpenFileIsRefused`,
`QuotesAreFreshAfterAHoleBetweenRanges`, `ConsecutiveRangesOfOneFileForEachSymbolHaveNoGap` and `RefreshThatFollowsAnOpeningStateIsNoGap`, seen to fail
without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
