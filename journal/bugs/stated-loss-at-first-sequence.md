# A loss that a handler stated before its session's first message never reached the readers

**Found by** simulation seeds 91317 (with `--with reported_losses`) and 924000339. It has not been shown on real processes.

**Symptom.** A handler passed a heartbeat at sequence 1 and called `publish_feed_gap()`. Readers got no gap, and a volume of 0 was fresh.

**Cause.** Such a loss was exempt from [the rule for stated losses](stated-loss.md), so another publisher's table replaced it. It was also forgotten if an earlier
session's update replaced the empty state, and the session then returned.

**Fix.** The exemption is gone, and a publisher states the loss again when it returns to that session. A loss before a process has any session still concerns only its own table.

**Cost.** A standby no longer repairs such a loss.

**Test.** Both tests of `LossAtFirstSequence` fail without their part of the fix, for either handler. Both seeds pass.
`ElectionWithResets.StandbyDoesNotContinueAFeedGapBeforeTheFirstMessage` relied on the exemption. Its gap now comes from a refused call, with the same assertion.
