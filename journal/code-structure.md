# What is shared between the checkers, and the parts of the subscriber

## The two in-process reader checkers

`CheckingReader` and the simulation's `ReaderChecker` each had their own rules for the order of callbacks, and had drifted apart: the
simulation accepted blind directly after live, and any cause for a gap within one epoch.

| Option | Verdict |
|---|---|
| One checker on the stream's model | That model records what the publisher wrote, so it cannot see a publisher that misreads its feed |
| One checker on the feed's model | It allows several positions and unknown fields. The client's tests would lose their exact states, deadlines and change counts |
| **One `EventOrderChecker`, and each keeps its model** | Chosen. 2,000 seeds found no violation of the rules that the simulation gained |

## Namespaces

The tests of redundant paths had their own builder, with a process to hold each namespace, because pytest's process is outside the
sandbox. A marker now runs the test's body inside it, on the scenario tool's hosts. The cost is that a failed `assert` shows no values.
Two C++ tests still call `unshare` in a child, for one loopback interface and one mount.

## The subscriber

`SubscriberCore` had 468 lines for the order of a poll, snapshots, conflation and waiting. `SnapshotRecovery` and `ChangeDelivery` took the
second and third, which left 366. Waiting stayed: `has_work` is the question whether any step of a poll is due, and a class for it would
need every member. [The histograms' measurement](stale-causes.md#histograms) includes the split.
