# One `reset-feed` is not enough after lost segments and a wrong wall clock (open)

**Found by** [the simulation](../simulation-exemptions.md#indistinguishable-histories), whose operator repeats such a reset.

**Symptom.** Every publisher has lost its segment, and its wall clock is behind an earlier reset. The operator resets the feed before they have heard from another host. That host's readers stay blind until a second reset.

**Cause.** [A generation](../feed-rules.md#4-generations) is numbered above every counter that the publisher knows, and at least its wall clock. This one is therefore below the surviving host's, and counts as the older reset.

**Why it is open.** Without a disk, a correct clock or contact, nothing orders the two resets. Letting the lower one win would let a host that returns with an old reset take prices back.

**Test.** Expected to fail: `ResetAfterLostSegments.OneSufficesWithAWallClockThatIsBehind`, which also requires that the second reset works. With a correct clock, one suffices.
