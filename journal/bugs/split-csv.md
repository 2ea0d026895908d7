# A CSV that was split inside one time lost rows

**Found by** independent model-run tests: `storage/split_csv_drops_quote.py`.

**Symptom.** A superseded bid stayed fresh, and equal trades counted once.

**Cause.** Equal rows of two files at one time were always taken for an overlap.

**Fix.** Where one file ends at the time at which the next starts, no quote or status is removed; repeating one is harmless. An equal trade is
refused, because a split and an overlap give the same bytes.

**Changed test.** `MergedCsvTest.RowsThatOverlappingExportsShareCountOnce` required that guess. It now requires the refusal in exactly those cases,
and the same state as before in all others.

**Cost.** Exports with inclusive bounds that share exactly one time with a trade, which 0.3.0 merged, need their repeated rows removed.

**Test.** `CsvIntegrity.SplitInsideOneTimeKeepsQuotesAndRefusesAnEqualTrade`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs,
and with `--control`.
