# A late report of a loss also invalidates the fields stated since

**Found by** simulation seeds 910053278, 910033274, 910093853, 950022111, and 7900701 with `--with reported_losses`. It has not been shown on real processes.

**Symptom.** Fields that a running publisher received after another handler's stated loss are invalid. Without a refresh cycle they stay so until the feed states them again. No answer is wrong.

**Cause.** A publisher that has passed the loss's sequence when it learns of it gives its table the gap at its own position. The stating handler's table normally supplies the
updates in between, but here that handler had failed or missed them.

**Considered.** The publisher could replay the updates since the loss as a restatement. An active one retains no feed, its ring may have lapped them, and a trade's volume must
stay invalid. That is a new way to make fields valid, for a bug that makes none wrong, so it was not built. A looser check was tried and withdrawn.

Such a replay would also be unsafe. It puts values from before the gap behind it, and [a second late loss between the two sequences is then ignored](loss-before-gap.md), with two
publishers too. Nor could it be complete: in seed 7900701 the report is about 12,000 sequences late, the ring has 4,096 slots, and an entry has one sequence for all of its fields.

**Test.** Expected to fail: `LateLossReport.KeepsTheFieldsThatTheFeedStatedAfterTheLoss`.

**Closed** by [rule 2](../feed-rules.md): only numbered messages and whole snapshots change a stream.
