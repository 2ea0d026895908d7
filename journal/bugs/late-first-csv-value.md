# A late first value of a CSV was accepted silently

**Found by** independent model-run tests: `storage/late_csv_halt_is_accepted_silently.py`.

**Symptom.** An appended halt played 50 minutes late.

**Cause.** The order check skipped a symbol's first row of each kind.

**Fix.** Such a row is refused if it is over a minute late. Before any value has changed, and after a feed gap, it can be an unmarked restatement, so
it causes a warning.

**Cost.** Such files need sorting, or `keep_row_order`.

**Test.** `CsvIntegrity.LateFirstValueIsRefused`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
