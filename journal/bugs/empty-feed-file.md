# An empty feed file delayed a replay by 53 years

**Found by** independent model-run tests: `storage/empty_feed_file_delays_replay.py`.

**Symptom.** With a holiday's empty file among the inputs, readers stayed blind.

**Cause.** Its start time is 0, from which the others were scheduled.

**Fix.** Such files are skipped.

**Cost.** None known.

**Test.** `InputSequence.EmptyFeedFileDelaysNothing`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
