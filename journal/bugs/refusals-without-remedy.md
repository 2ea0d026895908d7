# Two refusals named no remedy

**Found by** independent model-run tests: `reports/input_refusals_name_no_remedy.py`.

**Symptom.** `zstd --long=31` gave only the library's message, and a file of imbalances was told to use another schema.

**Cause.** Both had the general message.

**Fix.** They name a pipe from `zstd -dc --long=31`, and `--user-kind-count`.

**Cost.** None known.

**Test.** `CsvIntegrity.RefusalOfALargeZstdWindowNamesTheRemedy` and `DbnMerge.RefusalOfImbalancesNamesTheOption`, seen to fail without the fix. The
script exits with 0 in 5 of 5 runs, and with `--control`.
