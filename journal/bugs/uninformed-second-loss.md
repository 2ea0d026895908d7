# A second stated loss vanishes if its publisher has not heard of the first one's snapshot (open)

**Found by** an independent model-run test of [the order of stated losses](../stated-losses.md).

**Symptom.** One handler calls `publish_feed_gap()` and loads a snapshot. No message follows. The other handler makes the call just as it starts or resumes from a pause. No reader gets a second gap, and the snapshot's prices stay fresh.

**Cause.** A publisher numbers a loss by what it knows at the call. Without any status since, it gives both losses one number, and then takes the snapshot to include its own.

**Options,** none built. Raising the number at the news of a snapshot would also void the ordinary one that follows both handlers' calls. The number should become final only after a round of statuses that began after the call.

**Test.** Expected to fail: `UnannouncedLoss.OfAStartingStandbyVoidsAnEarlierSnapshotAtItsSequence`.
