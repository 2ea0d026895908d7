# CSV files of releases 0.1 and 0.2 were refused as unsorted

**Found by** independent model-run tests: `tools/old_csv_with_refresh_is_refused.py`. It was a regression of [refusing a late first value](late-first-csv-value.md).

**Symptom.** A file with a refresh cycle, and a symbol that trades before its first quote, no longer opened.

**Cause.** Those releases restate the default status with time 0 and no refresh flag.

**Fix.** That row changes nothing, so it is not late.

**Cost.** None.

**Test.** `CsvIntegrity.UnmarkedRestatementOfAValueThatWasNeverStatedIsNotLate`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
