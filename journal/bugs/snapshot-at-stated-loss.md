# A standby does not copy a snapshot that follows a stated loss

**Found by** the simulation, and an independent model-run test (the restart).

**Symptom.** After `publish_feed_gap()` and a snapshot at the same sequence, the other publisher stayed `state_incomplete`, so its takeover cost a gap. After a snapshot at any later sequence, so did a standby that restarted.

**Cause.** A table did not say whether its snapshot followed the loss or preceded it, so none at exactly that sequence was copied. A restarted publisher took the stream's last gap as the loss's sequence.

**Fix.** [Each table names the last loss that it includes](../stated-losses.md), so the ordinary comparison of two tables decides.

An independent model-run test of that fix found a rest: a standby took its own repeat of a known loss for a refused call, and so waited for the next message. A repeat now leaves its table alone.

**Tests.** `StatedLosses.OfBothHandlersInAQuietMarketLeaveTheStandbyReady`, `LossWithSnapshot.AtTheSameSequenceLeavesTheStandbyReady`, `StatedLosses.LeaveAStandbyThatRestartsFromASnapshotReady`, `QuietLinkedHandlers.FailoverKeepsTheSnapshotAtAStatedLoss`.
