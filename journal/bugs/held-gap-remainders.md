# A held feed gap was dropped at an exit, and not served by one of two standbys

**Found by** independent model-run tests.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `clients/destructor_drops_messages_after_jump.py` | A handler that exited within 50 ms of a jump in its sequence lost the accepted messages after it, and the feed gap | The destructor did not end the hold | It polls until a standby has taken over or the gap is published |
| `cluster/three_publishers_miss_held_session_start.py` | With three publishers, the active one's loss of a session's first datagram was a feed gap | Standbys that cannot continue the stream wait for those that can, which took the whole hold. None can continue into a new session | That wait does not apply to a new session |

**Test.** `NodeTest.DestructorPublishesAHeldFeedGapAndTheMessagesAfterIt` and `HeldSessionStartOfThree.FirstStandbyTakesOverWithinTheHold` failed before the fix.
Each script exits with 0 in 3 of 3 runs, and with `--control`.

**Cost.** The destructor can take 50 ms longer.
