# Unchanged restatements made a standby unready

**Found by** independent model-run tests: `cluster/restatements_in_quiet_market_make_standby_unready.py`.

**Symptom.** In a quiet market the standby became unready, and a crash then cost readers a gap.

**Cause.** The standby retained every restatement, and counted it as an update that the stream lacked.

**Fix.** It retains only those that change its table or the stream's.

**Test.** `Restatements.OfUnchangedValuesLeaveTheStandbyReady` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** A standby reads two table entries for each restated update.
