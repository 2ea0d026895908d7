# Continuing after a position

## The problem

A program that restarts at noon joins a backtest of the running recording to the live stream by sequence. A backtest counted sequences up by one from each snapshot, so after messages without updates, or in a recording of one
symbol, the join counted 2,009 trades twice. A clean restart of the recorder also lost the updates in between, although the ring had them.

## The state at the position does not exist

The segment has the table at its head only, and updates cannot be undone.

| Option | Result |
|---|---|
| Rewind the reader with every field invalid, as after a feed gap | Volumes and quiet quotes would stay invalid without a refresh cycle. Not built |
| Let the program pass its own state | Every language would need a format for it. Not built |
| Take the snapshot at the head, deliver the ring's earlier updates without applying them, then report the snapshot | Chosen. They are never fresh, so no rule of freshness changes, and the live path has no new branch |

The snapshot's bindings give each earlier update its symbol. If an id has changed its symbol since the position, the interval is a gap instead.
The writer's mark of such a change was at first also set by a repeated definition in the same batch as a listing, which gave 6 of 30 restarts in a test a false gap.

## The recorder

It does have the state at the position: its last part ends with it. The next part opens with that state as its keyframe, so it can still be used alone. Its header names the checksum of the previous part's last block, so a
part that loses its end in a later power loss is joined with a gap. At its first snapshot the recorder compares the continued state with the subscriber's, and records a gap if they differ, as they do after a change of the subscription.
A stopped recorder writes a last keyframe. Without it, the next run would decode up to 128 updates for each instrument while the ring advances.

Four immediate restarts at 2M updates/s with 40,000 instruments and the default ring, on four shared CPUs, old and new alternately, three runs each:

| | Restarts with a gap | Time without a recorder |
|---|---|---|
| Before | 12 of 12 | 18 to 29 ms |
| After | 0 of 12 | 47 to 75 ms |

The recorder then needs another 35 to 83 ms to read the backlog, in which a replay is stale.

## Backtests

The recording already had a position marker wherever sequences jump, and the backtest ignored it. Its private writer now skips sequences. Filling the holes with empty messages would have cost a recording of one symbol
as much as the whole stream. The recorder also marks the position before each gap, and a backtest accepts a lower epoch in the next day's recording.
