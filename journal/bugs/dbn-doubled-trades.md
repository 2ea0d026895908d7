# A capture of MBP-1 and TBBO counted each trade twice

**Found by** independent model-run tests: `inputs/k9_truncated_csv_and_mixed_dbn_schemas.py`, `files2/dbn_capture_drops_equal_fill.py`.

**Symptom.** Volume 1,000 for 500. It was a known limit before the script showed it.

**Cause.** Both schemas have one record type, so the copies look like equal fills.

**Fix.** A first pass over a file with mixed schemas finds the instruments of whose [events](dbn-doubled-events.md) over 80% have only pairs. Their pairs
count once, with a warning. The first version decided from the trades so far, and dropped real fills in an instrument's first second.

What that pass cannot decide is refused: a capture with under 20 events that are mostly doubled, an instrument with only a stretch of them, as after
a second subscription during the day, and a pipe at its first pair. Before, the last two counted each trade twice. One sweep of equal fills is no such
stretch (`files/dbn_capture_with_one_sweep_is_refused.py`).

**Cost.** Such a file is read twice. A capture of MBP-1 alone in which over 80% of at least 20 events are pairs of equal fills would be halved,
with a warning; no byte tells it from two schemas. No real capture of both schemas was tested.

**Test.** `DbnMerge.CaptureWithEveryTradeTwiceCountsEachOnceButRareEqualFillsCount` and `PairsThatCanBeEqualFillsOrTwoSchemasAreRefused`, seen to fail
without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
