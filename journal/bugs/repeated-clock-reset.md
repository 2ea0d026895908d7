# A clock reset did not reach the standbys

**Found by** the simulation, seed 205000538.

**Symptom.** After `furlong reset-feed --clock`, both standbys stayed 200 ms late until a second one.

**Cause.** Clock resets were counted. The active publisher had rebooted and started its epoch without a mark, so it repeated the count of an earlier reset,
which the standbys had already applied.

**Fix.** An operator's reset takes at least the epoch's counter, in milliseconds since the session start. That exceeds the values of earlier epochs.

**Cost.** None known.

**Test.** `FeedClock.ClockResetOutranksOneOfAnEarlierEpochThatItsHostMissed`. The seed passes. Seed 4135, whose first clock reset went to a wrong session,
passed already; that case is [the two commands](two-reset-commands.md).
