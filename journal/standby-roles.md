# A standby's roles, election and threads

## Election

`TakeoverPolicy` had 23 durations, 19 time members and no unit test; four of its rules could be deleted without a failing test. Now
`StreamMonitor` measures, and `plan_takeover` is a pure function of the measurements, the candidate and one backoff level, with a table of 25
cases. `PublisherCore` has four roles in place of five flags.

At ff4d157 a publisher that had been displaced after a pause waited up to 75 ms for the next crash, against buffers of 52 ms at 10M/s. 28 ms
of excess at that rate is about 280,000 updates, which fits the unexplained gap of 277,350; that run was not reproduced. The backoff now ends when the
standby's backlog reaches half of what it can write. `failover-linked-pauses` then lost nothing at 1bf3c82, but its median failover was 40 ms, because
two pauses raise the wait to 48 ms. A lower limit would shorten that, and cause more takeovers on busy machines. It was not measured.

## Who follows the stream

A linked standby followed the stream inside its handler's calls. At a constant 10M/s its segment trailed by 70 to 145 ms, and 17 of 94 failovers
lost updates.

| Option | Result |
|---|---|
| A larger share of the handler's thread for the stream | Tried at ff4d157: the feed starves instead |
| Queue the handler's calls for the sender thread | Not built. A call's result needs the stream's state, and one thread would still do both jobs |
| The sender thread runs the receiver, and shares the core under a lock | Chosen |

The lock covers only the state machine's calls, so the system calls and the handler's own work run in parallel. It is a ticket lock, so that a handler
that calls in a loop cannot starve the other thread. The active publisher takes no lock. The daemon's `FeedPrefetcher`, which split the work the other
way, is deleted. A standby that mirrors needs its sender, and keeps one thread for feed and stream.

## Mirror

A mirroring standby compared a sample every 100 µs, so one differing datagram left hosts with different fresh prices in one epoch. It now compares every
update that it sent, requests the active publisher's copy if that was lost, and answers a difference with a new epoch and a feed gap.
