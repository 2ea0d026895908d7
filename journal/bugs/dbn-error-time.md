# A DBN error record hid the records after it

**Found by** independent model-run tests: `tools/dbn_error_record_hides_later_records.py`, also with `--merge`.

**Symptom.** In a capture of an intraday replay, `--to 50s` ended at 9 s with no message, and a backtest played the later records at once.

**Cause.** An error was scheduled at its `ts_event`, which the script assumes to be the gateway's present time, and was exempt from the order check.

**Fix.** An error has no time of its own. Its feed gap has the previous record's time, or that of the first record if the error opens the file.

**Cost.** The gap can begin earlier than before.

**Test.** `DbnMerge.ErrorRecordHasNoTimeOfItsOwn`, seen to fail without the fix. Both forms of the script exit with 0 in 5 of 5 runs, and with `--control`.
