# A late handler's loss misses the fields that a takeover restated

**Found by** reading the code, and shown on a simulated cluster of three publishers. It has not been shown on real processes.

**Symptom.** The stream has a feed gap, and both the active handler and a standby with an earlier gap have fields that the other lacks. That standby takes over. A third handler,
whose feed is late, then states a loss at a sequence between the two gaps. Readers get no feed gap, and values from before that loss stay fresh. They are values that the
standby's handler received without a loss of its own.

**Cause.** A table counts as free of values from before a loss if its last feed gap is later (`StatedLoss::is_covered_by`). The
[continuation](unmerged-restatements.md) restates the standby's older fields after the stream's gap, so that no longer holds.

**Tried.** That standby installed the merged table with its own, earlier `complete_from`, instead of continuing. The test passed, as did the other simulation tests of losses and restatements,
and 600 seeds with `--with split_restatements,late_joins,reported_losses` had only [one unrelated violation](two-reset-commands.md).

It was not kept. Two handlers that restate after one upstream loss take this path too, and every reader would get a snapshot in place of updates, where the manual promises a takeover
without a gap. A fix without that cost needs a record that lowers `complete_from` within an epoch.

**Test.** Expected to fail: `LossBeforeAFeedGap.InvalidatesTheFieldsThatATakeoverRestatedAfterThatGap`.

**Closed** by [rule 2](../feed-rules.md): only numbered messages and whole snapshots change a stream.
