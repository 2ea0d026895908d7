# `has_pending_additions` was false before the snapshot

**Found by** an independent model-run test: `pending_additions_end_before_their_snapshot.py`.

**Symptom.** While the host had no table, the call was false with no snapshot and no instrument.

**Cause.** An attempt at a whole snapshot takes over the additions, also if it then fails.

**Fix.** They count as pending until that snapshot is reported.

**Test.** `ChangingSubscription.AdditionIsPendingWhileTheHostHasNoTable`. The fix has no cost.
