# After a feed gap, readers lack fields that one handler has (open)

**Found by** [the tests of the feed rules on real processes](../feed-rules-process-tests.md#what-the-port-found), and [the simulation](../simulation-exemptions.md#other-allowances).

**Symptom.** These fields stay invalid until the feed restates them. None is wrong.

| Case | Cause |
|---|---|
| The first snapshot after a gap or a reset lacks volumes, and the other handler's later one has them | `FeedCoverage` orders tables by their gaps, not by their valid fields. A standby that can copy a table with a snapshot needs none |
| Each handler has fields that the other lacks | A table is one base plus later messages, so [two are never merged](../feed-rules.md#2-the-stream-is-a-function-of-the-numbered-messages) |
| Only a standby has every message, and its line is later than the election timeout | It does not take over to supply its table. That would make every reader stale until the timely publisher has copied it, and for good if their ids differ |

**Why it is open.** [Merging](unmerged-restatements.md) was built once. That rule replaced it, so that a valid field is the same at every publisher. An order by valid fields needs two tables at one position, and is not total.
A handler without volumes can wait for the other's snapshot, as the ITCH example does for 100 ms.

**Test.** Expected to fail: `UnsuppliedFields.LaterSnapshotSuppliesAVolumeThatTheFirstLacks` and `LateCompleteStandby.BeyondTheElectionTimeoutSuppliesItsTable`. Each has a control that passes.
