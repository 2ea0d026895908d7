# A CSV range did not know its start

**Found by** independent model-run tests: `tools/quiet_csv_range_plays_early.py`, `tools/ranges_without_common_symbol_get_false_gap.py` and
`tools/three_overlapping_csv_ranges_restore_old_quote.py`.

**Symptom.** In a merge of consecutive ranges, a halt played 20 s early, or the schedule began in 1970. Ranges of different symbols got a false gap. With three
overlapping ranges, an old bid stayed fresh.

**Cause.** A range's opening state played at its first row or, without one, at its newest quote. So the ranges of one cut opened at different times, and one
seemed to follow another. The third symptom had its own cause: `OverlapFilter` ignored one of the inputs that had matched a row.

**Fix.** The first definition of a range has the range's start as its source time, and the reader plays the opening then. An opening continues the input with which it shares a symbol, also
at that input's last time. A row is adjacent only if no input that matched it is open.

**Retest.** The first fix marked no start and no whole state after a feed gap, so a hole there kept an old bid fresh. It took a range's first own row for a part of the state, if that
was an invalidation or a refresh. The status times gave a false gap after a range of 0.3.0. These are `files/csv_hole_after_feed_gap_keeps_old_quote.py`, `first_row_of_csv_range_plays_late.py` and
`ranges_of_two_releases_get_false_gap.py`; 3436eaf has the first two as well. Now only a range's definition has a time, the state ends at that time, and a status of 0.3.0 has no known time.
A second fuzzer had 24 wrong or lost results in 751 merges before. In 1,100 afterwards it had one, a range of only a feed gap that started in 1970, which is fixed too.

**Second retest.** The stored snapshots of 0.3.0 have the quote's time on each definition, which a CSV of them then gave as its start
(`mixed/csv_of_older_recording_starts_in_its_state.py`). `FlatTrace` now keeps such a time only if it is after the whole state. And a merge that was written as CSV had an opening's
feed gap at the row before it (`merged_csv_loses_state_before_range_start.py`). Both were regressions of the retest's fix; their tests are `StateWhoseDefinitions*` and `CsvOfMergedRanges*`.

**Leads.** One was [a bug](csv-symbol-defined-early.md). The other is a refusal of 6 of 228 merges of short DBN ranges whose event times are out of order. Each names its cause and its remedy,
and CSV has no column for the order of arrival.

**Cost.** A CSV range now starts at `--from`, like a binary one, and not at its first row. Ranges that earlier releases wrote play as before, with these faults: cut them again.

**Test.** `CsvIntegrity.RangeStartsAtItsBeginAlsoWithoutARow`, `RangesWithoutACommonSymbolHaveNoGap`, `FirstRowOfARange*`, `HoleBetweenRangesAfterAFeedGapIsAGap`, `RangeAfterOneThat*`, `RangeNames*` and
 `ThirdOverlappingRangeRestoresNoOldQuote`, seen to fail without
the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`. The tester's fuzzer had 32 false gaps and one wrong value in 700 seeds before, and none after.
