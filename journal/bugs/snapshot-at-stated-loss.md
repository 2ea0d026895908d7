# A standby does not copy a snapshot at the sequence of its own loss (open)

Both handlers call `publish_feed_gap()`, and only the active one loads a snapshot at that sequence. The standby stays `state_incomplete`, so its takeover costs a gap. No value is wrong.

**Cause.** A publisher never copies a table from before [its handler's loss](../stated-losses.md), and a snapshot at exactly that sequence could precede it.

**Workaround.** Load the snapshot in both handlers (`LocalLoss.WithSnapshotsAtTheSameSequenceLeavesBothPublishersReady`).

**Test.** Expected to fail: `LossWithSnapshot.AtTheSameSequenceLeavesTheStandbyReady`.
