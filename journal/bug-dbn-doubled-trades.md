# A capture of MBP-1 and TBBO counted each trade twice

**Found by** independent model-run tests: `inputs/k9_truncated_csv_and_mixed_dbn_schemas.py`, `files2/dbn_capture_drops_equal_fill.py`.

**Symptom.** Volume 1,000 for 500. It was a known limit before the script showed it.

**Cause.** Both schemas have one record type, so the copies look like equal fills.

**Fix.** A first pass over a file with mixed schemas finds the instruments of whose trades over 80% are pairs with one venue sequence. Their pairs
count once, with a warning. The first version decided from the trades so far, and dropped real fills in an instrument's first second.

**Cost.** Such a file is read twice. **Still ambiguous:** a pipe cannot be, so both copies count, with a warning; and a capture whose trades are
nearly all true pairs is halved, with a warning. No real capture of both schemas was tested.

**Test.** `DbnMerge.CaptureWithEveryTradeTwiceCountsEachOnceButRareEqualFillsCount`, seen to fail without the fix. Each script exits with 0 in 5 of 5
runs, and with `--control`.

**Open.** The remaining case above has an expected failure in `tests/feed/ambiguous_input_test.cpp`.
