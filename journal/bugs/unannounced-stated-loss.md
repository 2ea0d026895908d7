# A stated loss vanishes if no other publisher hears of it

**Symptom.** The active handler calls `publish_feed_gap()` while its datagrams do not reach the standby. The standby has the more complete table, takes over, and the price from before the loss is fresh again.
That ends with the first announcement that arrives, and lasts if the handler's process has died. A standby's call has no effect at all until an announcement arrives.

**Cause.** Only publishers know [a stated sequence](../stated-losses.md). Hosts accept any table that is no earlier than theirs. Their statuses have one bit for the session, which a standby adopts. That fails in two cases:
the gap reaches a host before the mark, and the standby takes over within 3 ms; or the standby knows of an earlier stated loss, and cannot tell the later one from a jump.

**Options.** A fix needs the stated sequence in the gap record and in the
stream's position, and hosts that refuse a table without it. That would also tell a second loss at one sequence, after a snapshot there, from the first; a standby's such call now concerns only its own table.
Nothing can report the loss of a handler that dies before any datagram leaves.

**Fix.** The call now [concerns only its own handler](../stated-losses.md#the-rule-now).

**Tests.** `GapUpdate.OutlastsAPublisherThatReachesNoOther` and `GapUpdate.AfterAnEarlierOneReachesAStandbyThatWasCutOff` have the two cases, which were expected to fail.
