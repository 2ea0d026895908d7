# A publisher that restarts after a step of the wall clock is stale (open)

**Found by** independent model-run tests: `feed2/restart_after_clock_step_blinds_readers.py`.

**Symptom.** The shared wall clock is corrected by 300 ms, and readers stay live. After a publisher's restart they are blind until the sender
restarts. Release 0.3.0 did not have this.

**Cause.** The sender [follows no step](bug-sender-clock-step.md), and a new publisher [always checks its own wall clock](bug-decayed-feed-delay.md).

**Why it is open.** Undoing either fix makes late prices fresh, which is worse. Left to try: marks that carry the wall clock's bound too.

**Test.** `FeedClock.SuccessorIgnoresAStepOfTheWallClockAsItsPredecessorDid` and `FeedDelay.PromptProbeReplyMakesTheWallClockIrrelevant` are expected
to fail.
