# Deterministic simulation

**Problem.** A scenario with real processes takes seconds, reaches a few fault combinations, and does not repeat. The faults that
break a failover protocol are combinations: a one-way partition during a takeover, a host that returns with yesterday's memory.

## Design

`tests/simulation` runs the real `PublisherCore`, `Sender`, `Receiver`, `RecoveryServer`, `SegmentWriter` and `Subscriber` on one
thread, over a simulated network and simulated clocks. A seed draws the topology (1 to 3 publishers, relays or multicast), the sizes
(rings down to 16 slots, windows down to 128 updates, so that lapping and snapshots are constant), and 1.6 s of faults at 3, 10 or 40
a second. Every reader's callbacks and queries are compared with the feed's true history. Afterwards everyone must be live in one
epoch within 1 s, and stay so for 300 ms and one refresh cycle.

| Choice | Reason |
|---|---|
| The real client and segment, not a model of them | Freshness and epoch changes are decided in the client, so a model of it would leave P2 and P6 untested |
| One seed in four has only short faults, and crashes the active publisher every 320 ms | With arbitrary faults no deadline can be required. These seeds check P5 and P7 |
| A refused partial snapshot is a violation | The product falls back to a full snapshot, which would hide a wrong difference |
| No cost model | It would be guesswork. The price is that the simulation cannot find overload: see below |

A seed takes about 35 ms. Four planted bugs (a dequeue time used as the arrival time, drift beyond the limit, an altered trade in the
standby's feed, dead servers) are tests of the checker.

## The long run

`furlong-simulate --seed 1000001 --count 100000` at caeee92: no violation in 362,196 epochs and 18.7 billion fresh answers. The slowest
failover took 219 ms, and the slowest recovery after the last fault 515 ms. The bugs below came from the 32,000 seeds before it.

## Bugs found in the product

| Seed | Symptom | Cause and fix |
|---|---|---|
| 5274 | A host was not live 1 s after the faults | A paused server answered old probes late. Those samples inflated the round-trip estimate, and with it the request timeout, past one second. Fixed in 254a5dd |
| Many | Slow failovers | Hosts avoided the root, so after a failover they asked the dead publisher's host first, which can only answer "pending". See [repair-coalescing.md](repair-coalescing.md) |
| 5399 | A reader stayed blind | Its host was wiped and came back on a lower epoch, whose publisher was the only one left. A reader never went back. It now does after 500 ms, if that epoch is live; the second condition came from [the audit](audit.md) |

## Errors in the checker

Seeds 103087, 104141 and 110479 reported a silently skipped update. Inside `on_gap` the subscriber already holds the next snapshot's
state, so the checker's question "was this instrument defined?" got an answer about the future. The checker now keeps its own record.
Earlier corrections of its rules, and the review of each, are in [linux-assumptions.md](linux-assumptions.md#were-fault-tests-loosened).

## What it did not find

Each of these needed real processes: a relay and a standby that could not keep up ([relay-batching.md](relay-batching.md),
[standby-state.md](standby-state.md)), a standby that was paused many times in a row ([paused-standby.md](paused-standby.md)), and
every wrong belief about the kernel ([linux-assumptions.md](linux-assumptions.md)).
