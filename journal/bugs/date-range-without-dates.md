# A range by date was ignored for `--fixed-records`

**Found by** independent model-run tests: `tools/fixed_records_ignore_absolute_range.py`.

**Symptom.** `--to` gave 60 rows for 5.

**Cause.** The format has no start time, so every date is after its end.

**Fix.** For a binary input that starts at time 0, a range with a date from 1980 to 2099 is refused with the remedy.

**Cost.** None known.

**Test.** `InputSequence.DateRangeOfAFileWithoutDatesIsRefused`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
