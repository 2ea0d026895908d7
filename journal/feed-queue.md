# A standby's handler queues its calls

## Problem

A linked standby's handler took the core's lock in every call, and the follower held it to write and compare the stream. With one message a call, the two threads' times added up to one core,
and the core's cache lines moved between them in each call. The standby held 2.4 to 5.4M updates/s, so at the design's peak it was not ready.

## Options

| Option | Result |
|---|---|
| The handler owns the admission and the retained feed, and the follower reads a copy of their state | The least work for the follower. But a reset, a gap, a session and a takeover each change both sides, and the simulation would not run that exchange. Not built |
| The handler queues, and admits in batches when the lock is free, as the UDP feed's thread did | Its last calls wait for its next one, and a descheduled handler stops its host's readers. Not built for handlers |
| **A queue that the follower empties, for calls whose result the handler can know** | Chosen. `PublisherCore` is unchanged, and sees only calls that a handler could have made |

A linked call needs its result at once. For the next message of the session, or a repeat, that depends only on the call and the previous one. The exception is a conflict with the stream, whose mark
could always arrive after the message. It is now reported by the first call after the follower's next poll. A jump, a new session, a snapshot and an invalid call still take the lock.

The follower admits calls within 20 µs as one batch, since an admission costs 15 to 30 ns. Those updates get the first call's times, which is a lower bound, and matters only in a takeover's backlog.
The standby's own table is now written only while the follower is idle, for every kind of feed. That deleted the rule for a standby that is catching up.

The UDP feed's thread uses the same queue. It also admits a backlog itself while the follower is in a system call, because both threads then have more to do than time.

## Measurements

`linked_standby_bench RATE 1`, three alternating runs on an idle guest, in updates/s of the handler's loop:

| Build | Standby, offered 14M/s | Active, offered 14M/s |
|---|---|---|
| The lock | 4.6M; 5.1M; 5.2M | 5.4M; 5.9M; 6.1M |
| The queue | 11.3M; 11.2M; 11.3M | 6.0M; 6.8M; 5.8M |

So the active publisher was the next limit, and over half of both loops was not the library:

- **The benchmark** read the clock for each update, which takes a third of its 100 ns. It now does so only when it has caught up, or for each 32 updates. This is a correction, not a gain.
- **An active publisher behind a backlog** read the clock in every call, so falling behind made it slower. Sixteen short calls with close arrival times now share a reading, in both roles.
- **A copy of the caller's `FeedBatch`** was 40% of the call. Its wide loads wait for the caller's narrow stores, and those for every earlier store that missed the cache. It is now passed by reference.

`make_quote` in the benchmark's loop has two such waits, of about 30 ns together. They are left in, since a real handler has them too.

With all of these, both handlers held 10M/s in five of six runs on an idle guest, and the active one 9.1M/s in the other. The standby always did, with a median lag below 1 µs.
The active one has little to spare: its slowest 1% lagged by 0.5 to 10 ms in those five, and its host's reader was live for 53 to 96% of the time at a `max_age` of 1 ms.

A standby with a UDP feed drains 17 to 21M updates/s, against a target of 40M/s. Its follower takes a plain receiver's 37 ns an update, 11 for the comparison and 7 for the queue and its lock, so the receiver's cost alone exceeds the target's 25 ns.

An active publisher could queue its calls too while it is behind. That was rejected: the last messages of a burst would wait for the handler's next call.
