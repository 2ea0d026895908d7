# Messages without updates caused a gap

**Found by** an independent model-run review of [the fix that gave them a slot](empty-messages.md).

**Symptom.** Over a ring of such messages between two polls gave a `lapped` gap, although no update was lost.

**Cause.** Every overwritten sequence counted as an update.

**Fix.** If the snapshot is of the same table, and no instrument has a later sequence, there is no gap. The subscriber is still stale until that snapshot.
A filtered subscriber keeps the gap, as for any overwritten update of other instruments. So does one with `updates_only`, whose snapshots list every instrument.

**Test.** `Recovery.LapOfOnlyMessagesWithoutUpdatesIsNoGap`. The fix has no cost.
