# Repairs from many peers

**Problem.** On [60 machines](time-tables.md) without multicast, even healthy hosts missed 2 to 3M updates a minute. The counters showed why: the standby, which had a direct copy,
missed as much, so the loss was on the publisher's link, after takeovers and stalls. Such a loss is every host's. Three recovery servers then had to send it 19 times each, in one
burst for each host, over links that also forward the stream. Hosts that timed out turned to the root, which crowded out live data. A host that was beyond its reorder window for
200 ms took a snapshot, whatever its progress.

Raw sockets on those machines showed a queue of 1.2 to 2 MB for each pair of hosts, which drains at 100 to 160 MB/s and drops silently. So one server cannot fill a host's link, and a request for more than 1 MB loses the rest.

## Options

| Option | Verdict |
|---|---|
| More recovery hosts | Each needs a process and a role, and a shared loss still reaches all of them from the root |
| Any peer at random | Right for a host's own loss. For a shared one no peer has the data, and all hosts end at the root |
| A tree alone | A host of the top level would take its own losses from the publisher's link |
| Polling peers, without waiting at a server | No state, but 32 refused requests for each round trip, which is a storm on a LAN |
| A history of packed datagrams instead of the ring | Six times the depth for the same memory, and no encoding. Not built: it adds a copy to the receiving thread |
| A rate limit at the root | It cannot know its link's speed, and a tunnel gives no back pressure |
| **Chosen: a peer first, then upstream in a tree, in blocks of one send** | Below |

A block that a peer lacks costs one round trip more, which is little beside the rotation's reorder timeout. The windows bound every queue: 2 MB at a host, 512 kB for a pair,
and one block for each lower host at a publisher. A request is never repeated: it ends, and its holes are requested anew from whichever server is then best.
So the class needs no notion of a current server, of hedging or of a server's failover.

## Results

`CloudRecovery` in `TimedCluster`, here with 60 hosts; the tests have 16. It has a quarter of the design's updates at twice the bytes, links of 200 MB/s out and 125 MB/s in with queues of 20 ms,
and a round trip of 2 ms. Threads take no time. One run each, which is deterministic.

| Case | Measure | Before | After |
|---|---|---|---|
| All hosts lose 70 ms of a burst | Snapshots | 55 | 0 |
| | Last host live, ms | 425 | 199 |
| | Repairs and snapshots sent, MB, for 206 lost | 539 | 222 |
| | Repairs from the root, MB | 25 | 10 |
| 15 hosts stall for 300 ms, through a burst | Snapshots | 6 | 0 |
| | Last host live, ms | 283 | 132 |
| | Repairs sent, MB, for 82 lost | 231 | 88 |
| | Repairs from the root, MB | 22 | 4.8 |
| All lose 20 ms while both recovery hosts are stalled | Repairs from the root, MB | 105 | 2.2 |
| All lose 20 ms while the root's server is stalled for 250 ms | Last host live, ms | over 480 | 346 |
| | Repairs from the root, MB | 86 | 2.9 |
| Random stalls of 10 to 300 ms, for 2 s | Repairs sent, MB, for 105 lost | 187 | 112 |
| | Repairs from the root, MB | 6.8 | 0.1 |
| Three times the burst rate for 500 ms | Snapshots | 59 | 59 |
| | Last host live, ms | 419 | 534 |

The last case got worse while snapshots still came from three servers; [snapshot-slices.md](snapshot-slices.md) has its present figure. The root's 4.8 MB are one hole that only the larger rings still had.

Only one rule was measured by itself. A block that fails at one peer goes to another that has already shown that sequence, instead of upstream. With 24 hosts, six of them stalled,
that cut the root's bytes from 3.3 to 1.3 MB.

## Repair or snapshot

The fixed 200 ms and the schedule of a paced repair became one rule: at the rate so far, the rest must arrive within 500 ms after a ramp-up. Two details matter.

- Only time with progress counts. A stalled host, or one whose servers are all stalled, would get a snapshot no sooner.
- The ramp-up is 100 round trips. During a shared overload the window collapses, and a decision after 50 ms would take that for a narrow link.

With unicast, the reorder window's extension always holds the live data behind a large hole. Dropping it and requesting it again needs 100 MB/s in a burst, which is all that the link has left.

**Wrong guess.** Removing the limit of `retained_feed_updates` for multicast too made `NarrowLinkWithBursts` need 819 ms instead of under 450: the unlimited first request filled a queue of 50 ms before it was refused.

## False losses

A machine that had lost 60% of its CPU time got every path 0.3 to 1.5 s late. A status on a quieter path overtook the stream, the backlog became a hole, and the repairs lengthened the same queue.
A status now counts only after a silence that exceeds the rotation's reorder timeout plus the last measured delay. A request that gets no answer behind a queue halves the window.

A server that resumes from a stall has old requests in its socket, which other servers have answered since. It drops those that it reads later than the host's stated timeout.

## Multicast

It keeps its own requester, because one request for the whole range lets a server answer all hosts with one multicast. Both share `Transfer` and the congestion window.

## Faults of the first version

| Found by | Fault | Change |
|---|---|---|
| 27 of 100,000 simulation seeds | A snapshot needed every possible source to refuse or fail. Peers that wait for the same lost update answer at once and never fail, so the top level stayed stale for good | A refused hole ends the search after 100 or 400 ms |
| `test_link_limit_delays_a_stream_above_it` | Behind a queue of 1.3 s, pauses counted as 20 ms and the queue lengthened the ramp-up. The snapshot came over 1 s later | With multicast, all running time counts while the link is the limit; with unicast that cost snapshots when the root was stalled, and the ramp-up uses the lowest round trip ever measured |

## Real daemons

`unicast-many-hosts` has no fault, and shows no gain. Three alternating pairs on an idle guest with 32 vCPUs, of 7d07e3eb and 7554ab9f:

| Measure | Before | After |
|---|---|---|
| Gaps; the target is 0 | 1; 0; 0 | 0; 1; 0 |
| Worst reader's time live, %; the target is 90 | 76; 79; 79 | 80; 78; 78 |

No host took a snapshot after its first. One run of `unicast-design-load` had no violation, 4 gaps, and a slowest recovery of 82 ms.
