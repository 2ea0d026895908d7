# A late report of a loss also invalidates the fields stated since (open)

**Found by** simulation seeds 910053278, 910033274 and 910093853. It has not been shown on real processes.

**Symptom.** Fields that a running publisher received after another handler's stated loss are invalid. Without a refresh cycle they stay so until the feed states them again. No answer is wrong.

**Cause.** A publisher that has passed the loss's sequence when it learns of it gives its table the gap at its own position. The stating handler's table normally supplies the
updates in between, but here that handler had failed or missed them.

**Considered.** The publisher could replay the updates since the loss as a restatement. An active one retains no feed, its ring may have lapped them, and a trade's volume must
stay invalid. That is a new way to make fields valid, for a bug that makes none wrong, so it was not built. A looser check was tried and withdrawn.

**Test.** Expected to fail: `LateLossReport.KeepsTheFieldsThatTheFeedStatedAfterTheLoss`.
