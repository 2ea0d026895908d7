# Repairing the live feed

**Problem.** On [60 machines](time-tables.md#after-packed-frames-and-the-rotation) the one feed line lost 0.6 to 4.5% of its updates. Each loss was a feed gap, which invalidates every price for a
refresh cycle. Those machines stall for 10 to 300 ms, and their links drop in bursts, so a second line over the same link would lose the same updates.
[docs/feeds.md](../docs/feeds.md#repair) has the rules and the bytes.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where do repairs go? | To a socket of their own at the publisher | To the line. That needs no cookie, but a repair then waits behind the backlog that it should release, and forever once the hold is full |
| What stops a redirect? | A cookie of the request's source address and port, and the replay filter | The source address under the tag, which fails through NAT and protects nothing without a key |
| How many requests are in flight? | One, with up to 160 ranges. Its status starts the next | A timer for each range. The status says that an answer is complete, so a lost repair needs no timer |
| What does a full hold do? | It stops reading the line, and a repair evicts the latest updates. Both are requested later | A feed gap. The sender's retention already bounds the wait |
| Is a late publisher sent the whole session? | No. A hole needs a predecessor that arrived since its start or the last reset | The stream's table is faster, and a reset must not bring old prices back |
| When did a repair arrive? | When the message before the hole did | The next message's arrival minus the difference of their feed times, which understates the age behind a sender with a backlog |
| How is a dead sender found? | ICMP's closed port, and otherwise 500 ms of unanswered requests | A shorter timeout, which takes a stalled machine for a dead one |

## What failed

`feed-loss` ran on a machine with a load average of 35, where a request took 10 to 30 ms. That resembles the 60 machines more than an idle one does.

| Version | Feed updates lost, of 33.5M |
|---|---|
| A window of 65,536 updates, halved at each timeout; one send for each run of equal datagrams; 125 MB/s | 6.9M; 6.2M |
| A window of up to 1M updates, halved only by loss; padded batches; 200 MB/s | 0 |

These changes were measured only together. The first version's window was sized for a round trip of 2 ms, and carried 3M updates/s at 20 ms. A timeout there meant a stall, and not congestion.
A sender below the peak makes datagrams of about 80 updates, all of different sizes, so `UDP_SEGMENT` could not join them. The envelope lets a body grow, so repairs are padded to one size.

A reserve of the hold for repairs did not work either. In virtual time with 30% loss, the far end of a long hole filled the reserve, and each round trip then repaired one datagram. Eviction replaced it.

Any status first counted as an answer. A path that dropped only the larger repairs then kept readers stale for the 2 s of the retention at each loss. Only the first requested update now resets the timeout.

## Checks

The simulation runs the product's server, client and arbiter under its P6 checker, with feed gaps forbidden; 600 seeds pass. It finds a repair whose age counts from its own arrival, but only
in a loss before a quiet period. The random fault mix has no repair. On an idle machine, `feed-overload` recovered in 248 to 391 ms instead of 285 to 630, in three alternating pairs.

A long hold is released at the publisher's full speed. That can lap its sender thread, as a backlog in the socket can, and hosts then take a snapshot.

## A stall of 300 ms at 10M updates/s

It is 3M updates, or 29 MB. A socket buffer of the default 16 MiB takes about half of that, so the rest is repaired. The hold takes 4M updates, and the sender retains 13M.
The hold's 190 MB are only address space, except for the first 6 MB, until a long hole needs them.

## A narrow path

On 60 machines, every run in which the feeder's machine lost over a quarter of its CPU time had late publishers, and the worst were over 1 s late and had feed gaps. Their counters showed only 30 to 70 requests for 7,000 to 13,000 repairs.
The status that ends an answer directly follows it, so a queue that the answer has filled drops the status. The publisher then waited for its timeout, up to 800 ms, and never reduced its window.

The first model hid this: its queue was limited in bytes, so a status always fitted. With a limit in datagrams, and with the path, the way back and the sender each stalled at random, it collapses like the machines.
Cells are the p99 of an update's delay in ms, over five bursts of 100 ms. "In order" is a path without loss that has the same stalls.

| Path, MB/s | Queue, MB | Stalled | Burst, updates/s | In order | Before | Timeout from the first repair | That, and a timeout halves the window | **A repeated status** |
|---|---|---|---|---|---|---|---|---|
| 150 | 1.4 | 15% | 10M | 33 | 81 | 59 | 60 | 57 |
| 150 | 1.4 | 35% | 10M | 89 | 111 | 110 | 126 | 112 |
| 150 | 1.4 | 35% | 20M | 130 | 324 | 279 | 370 | 262 |
| 100 | 1.4 | 35% | 10M | 166 | 643 | 1,079 | 664 | 464 |
| 100 | 1.4 | 35% | 20M | 222 | 1,104 | 1,809 | 821, with gaps | 399 |
| 45 | 0.2 | 1% | 10M | 129 | 553 | 2,449, with gaps | 479 | 249 |

Tuning the publisher's timeout only moved the collapse. A larger minimum window changed nothing. Several flows do not help either: a pair of those machines carried 100 to 198 MB/s over one flow or four.
What is left is [the order of repairs and live data](bugs/narrow-feed-path.md).
