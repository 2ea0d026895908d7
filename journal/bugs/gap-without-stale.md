# A gap directly after fresh updates had no `kStale` and `kLive`

**Found by** `DeliveryFormsProperty.*`, at seed 75.

**Symptom.** A strategy that cancels in `on_gap` and resumes at `kLive`, as documented, had no orders after a host's snapshot or a new session.

**Cause.** `kStale` came only before a read's first update. If one read had fresh updates and then found the gap, the snapshot followed in the same poll, and the status never changed.

**Fix.** A live subscriber reports `kStale` after those updates.

**Test.** `Recovery.GapDirectlyAfterFreshUpdatesIsBetweenStaleAndLive`. The fix has no cost.
