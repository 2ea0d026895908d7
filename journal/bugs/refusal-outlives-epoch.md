# A failover during a repair cost a snapshot

**Found by** simulation seed 910078784. It has not been shown on real processes.

**Symptom.** A host that was behind got a gap in a handover, although a publisher's server had its missing updates (P8).

**Cause.** A host asks each server in turn, and takes a snapshot once one refuses the same hole twice. A new epoch starts that order again, but the host kept its list of
refusals. So the first refusal in the new epoch counted as the second.

**Fix.** A new epoch clears the list.

**Cost.** One more round of requests before a snapshot, if the epoch changes meanwhile.

**Test.** `RefusedRepair.IsRequestedFromEveryServerAgainInTheNextEpoch` had 10 gaps without the fix. The seed passes.
