# The parent of a forked sender refused its child's repairs

**Found by** an independent model-run test: `connectors/parent_of_fork_refuses_feed_repairs.py`.

**Symptom.** While the parent waited for the child that sent, up to 7 of 20 lost trades were feed gaps.

**Cause.** Both processes' threads read the same sockets. The parent took some requests, and refused them from its old history.

**Fix.** The child opens its own sockets at its first call. Publishers follow a new source port.

**Test.** `QueuingFeedSenderTest.ChildOfForkRepairsEveryOverflowWhileItsParentWaits`.

**Cost.** That call opens a socket for each destination. Stopping the parent's thread instead would leave a parent that continues without repairs until its next call.
