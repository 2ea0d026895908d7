# A CSV range did not know its start

**Found by** independent model-run tests: `tools/quiet_csv_range_plays_early.py`, `tools/ranges_without_common_symbol_get_false_gap.py` and
`tools/three_overlapping_csv_ranges_restore_old_quote.py`.

**Symptom.** In a merge of consecutive ranges, a halt played 20 s early, or the schedule began in 1970. Ranges of different symbols got a false gap. With three
overlapping ranges, an old bid stayed fresh.

**Cause.** A range's opening state played at its first row or, without one, at its newest quote. So the ranges of one cut opened at different times, and one
seemed to follow another. The third symptom had its own cause: `OverlapFilter` ignored one of the inputs that had matched a row.

**Fix.** The first definition of a range has the range's start as its source time, and the reader plays the opening then. An opening continues the input with which it shares a symbol, also
at that input's last time. A row is adjacent only if no input that matched it is open.

**Cost.** A CSV range now starts at `--from`, like a binary one, and not at its first row. Ranges that earlier releases wrote play as before.

**Test.** `CsvIntegrity.RangeStartsAtItsBeginAlsoWithoutARow`, `RangesWithoutACommonSymbolHaveNoGap` and `ThirdOverlappingRangeRestoresNoOldQuote`, seen to fail without
the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`. The tester's fuzzer had 32 false gaps and one wrong value in 700 seeds before, and none after.
