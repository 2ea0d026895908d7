# Two runs of a feed under one session start are joined (open in part)

**Found by** the simulation, whose handlers [withhold these cases](../simulation-exemptions.md#indistinguishable-histories). It has not been shown on real processes.

**Symptom.** A source restarts its numbering and states its old session start again. If the first message that a publisher takes for new is exactly at the old position, it is applied to the old table.
One symbol's bid is then fresh as another's.

**Cause.** A lower sequence with a later feed time is the only sign of such a restart. It is missing in these histories:

| History | Why nothing contradicts it |
|---|---|
| The new run's messages below the old position are all lost, or its handler drops them | None arrives |
| The table is a handler's snapshot, and no message of its run has followed | A snapshot has no feed time, so the new run's earlier messages count as repeats |

**Fix of the second.** The source had sent a snapshot's messages before the handler loaded it. With `feed.max_clock_error`, a message below the snapshot's sequence
is now a conflict if the wall clock shows that it was sent over 100 ms after the load. That applies until a later message gives the table a feed time.
With `age_from = "arrival"` nothing relates feed times to the load, so that case stays open. So does a restart whose messages reach the old position within those 100 ms.

**Cost.** One comparison and one store for each call. A wall clock that is further behind than declared, by over 100 ms, can make such a repeat a conflict, which needs `reset-feed`.

**No fix is possible for the first.** "Messages 1 to 8, a pause, message 9" gives a publisher the same calls, byte for byte. There P4 and P7 require the fresh price that is wrong here.

| Option | Why it lost |
|---|---|
| A feed gap after each pause | A restart needs no measurable pause. Every quiet market would lose its state, for good without a refresh cycle |
| A heartbeat with a lower sequence and a later time is a conflict | One misnumbered heartbeat is the same history, and would blind every reader. The heartbeat can be lost too |
| A random number of the run in each message | The session start is that number. A handler that cannot tell two runs apart cannot supply another |
| A checksum of all earlier messages | Exchanges send none, and a handler would compute it from the messages that it has |

`FeedSender` states a later session start for each run, so this takes another sender or a linked handler.

**Test.** `ReusedSession.IsNotJoinedToASnapshot` and `*AheadOfTheLastMessage` fail without the fix.
Expected to fail: `ReusedSession.IsNotJoinedAtExactlyTheOldPosition` and `IsNotJoinedToASnapshotWithAgesFromArrival`.
