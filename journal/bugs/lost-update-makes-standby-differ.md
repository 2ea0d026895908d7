# A loss of the active handler left the standby unready

**Found by** simulation seed 1033 with `--with split_restatements`.

**Symptom.** The active handler passed a message without its updates and stated the loss. The standby reported `feed_differs` for the rest of the
session, and a crash then cost a gap and the restated fields.

**Cause.** Only the standby's own loss ended a difference.

**Fix.** The stream's stated loss ends it too, if the difference was an earlier update that the stream lacks. The ids must then match again. Any other
difference lasts, because it may show other ids.

**Test.** `RestatementFailover.UpdatesThatTheActiveHandlerLostLeaveTheStandbyReady` failed before. It has not been shown on real processes.

**Cost.** None.
