# A range of an unsorted input lacked rows

**Found by** independent model-run tests: `storage/range_of_unsorted_csv_drops_symbols.py`, `reports/dbn_record_ahead_of_time_hides_later_records.py`.

**Symptom.** A range of a CSV that is sorted by symbol had only the first symbol. One DBN record from the future delayed or hid all later ones.

**Cause.** Reading stopped at the first row after the range, and DBN had no order check.

**Fix.** A range reads the rest of a CSV or DBN input. There, an order error is an error and any other is a warning. DBN has the limits of CSV: a
warning after 1 s, and a refusal after a minute.

**Cost.** `--to` reads the whole input, and so does not end on an endless pipe. `keep_row_order` turns both checks off.

**Test.** `CsvIntegrity.RangeOfAFileThatIsSortedBySymbolIsRefused` and `DbnMerge.RecordFromTheFutureIsRefusedAlsoForAnEarlierRange`, seen to fail
without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
