# Skipped DBN records left an invented status valid

**Found by** independent model-run tests: `inputs/dbn_skipped_first_halt_leaves_valid_status.py`.

**Symptom.** An instrument whose first halt was skipped had a fresh quote.

**Cause.** Each contract without a status record so far got `unspecified` after a feed gap.

**Fix.** That happens only while no input has had a status record, and the first one invalidates such statuses.

**Cost.** After a skip, an instrument is not fresh until its next status record.

**Test.** `DbnMerge.StatusIsInvalidAfterSkippedRecordsIfTheInputsHaveAnyStatus`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs,
and with `--control`.
