# A repeat after a failover is a feed conflict

**Found by** an independent model-run test.

**Symptom.** After a failover, an exact repeat of the last message of a burst made every reader blind until a reset.

**Cause.** [A standby's queue](../feed-queue.md) merges calls under the first one's feed time, and kept only the last call apart. If that was a heartbeat, the newest message had too early a time, with which a repeat is compared exactly.

**Fix.** The last message before a heartbeat stays apart too. That costs one more admission for each heartbeat. A tolerance in the comparison would have hidden true conflicts.

**Test.** `FeedQueue.RepeatOfTheLastMessageBeforeAHeartbeatIsNoConflict`.
