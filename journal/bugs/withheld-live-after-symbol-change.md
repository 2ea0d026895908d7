# A change of symbol left a reader with older prices stale

**Found by** the simulation, seeds 88, 7300466 and 7300592. A bisection gave the commit that reports `kStale` before a change of symbol.

**Symptom.** With a feed that was 15 ms late at a `max_age` of 20 ms, readers were not live for a poll after a change of symbol, although their prices were fresh.

**Cause.** The hysteresis for a subscriber that catches up withholds `kLive` while less than half of `max_age` is left. It also applied after this `kStale`, which
no expiry had caused.

**Fix.** The poll of the change of symbol skips the hysteresis.

**Cost.** None known.

**Test.** Seed 88 is one of the `MixedFaultKinds` tests. It failed before the fix, and all three seeds pass.
