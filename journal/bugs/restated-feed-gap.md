# A feed gap inside a restatement invalidated one id

**Found by** independent model-run tests: `api/restated_feed_gap_invalidates_one_id.py`.

**Symptom.** The other instruments stayed fresh.

**Cause.** Only messages were searched for an update of kind `kFeedGap`.

**Fix.** Restatements are too.

**Cost.** None.

**Test.** `StatedInvalidation.FeedGapInsideARestatementInvalidatesEveryInstrument` fails without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
