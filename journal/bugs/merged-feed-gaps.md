# Updates between two feed gaps were discarded

**Found by** independent model-run tests: `cluster/k4_merged_feed_gaps_discard_received_trade.py`.

**Symptom.** A trade that both publishers had received was covered by one long feed gap.

**Cause.** A second gap during a hold restarted the retained feed.

**Fix.** A hold records up to 4,096 gaps, and writes each with the updates that follow it.

**Test.** `HeldGap.UpdateBetweenTwoGapsOfBothPublishersIsDelivered` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** Readers get each gap instead of one.
