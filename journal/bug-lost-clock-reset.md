# A takeover lost `reset-feed --clock` (partly open)

**Found by** the simulation: seeds 910029854, 910082166 and 910067639.

**Symptom.** Another publisher took over within milliseconds of the command, or while it was cut off. Readers stayed stale until a second command.

**Cause.** Only the active publisher's marks carried the step count, and a successor read them only from its own segment.

**Fix.** A publisher also takes a mark with a higher step count from any host's status of its session. It gets the new best delay with it, as a standby does, so its own delay stays visible.

**Test.** `ClockReset.ReachesASuccessorThatMissedIt` has the first two seeds, which fail without the fix.

**Open.** Until the feed's next message, the mark has no best delay, and others ignore it. A takeover in that time still needs the command again. Following such a mark fixed the third
seed, and was undone: a standby on a late line would then count as timely, and could take over for that reason. `FeedClock.ClockResetOutlastsATakeoverBeforeTheNextMessage` is expected to fail.
