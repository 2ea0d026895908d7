# A rotation of forwarding hosts

**Problem.** With fixed relays the publisher sent a copy for each relay, and each relay one for each of its hosts. On [60 machines](separate-machines.md) at
2M updates/s with 10M/s bursts, the publisher offered 1.75 GB/s to a link of about 400 MB/s, and the median update took 1.1 s. The machines were mostly idle.
[Relays that re-encode](relay-batching.md) and [leases](relay-selection.md) are gone with them.

Every host has to receive the stream once, so the least that the busiest machine can send is one stream, if all hosts share the forwarding. A plain rotation
makes every host's stall everyone's, so it needs redundancy. A probe with raw sockets left two candidates: two parity shards, and two whole copies.

## Parity or copies

Both are one mechanism here: a Reed-Solomon code with one data shard has a copy as its parity. `rotation_bench --data-shards 1` is the variant with copies.
It runs the product's state machines on a model of 60 machines, and checks every rebuilt batch. The model has 360 MB/s out, 250 MB/s in, 0.8 ms each way,
15 µs for each send, and forwarders that are stalled for 3% of the time. The stream has 20 MB/s with bursts of 100 MB/s, in batches of uneven size.
"Faults" are a dead host, one with 20 ms of delay and one with 5% loss, from inside a burst on. Cells are the median host's, over three seeds.

| Case | Data shards | p50, ms | p99, ms | Publisher sends, in streams |
|---|---|---|---|---|
| MTU 9000 | 1: two copies | 3.3 | 19.7-23.5 | 2.03 |
| | 2 | 2.9-3.0 | 6.7-9.3 | 2.03 |
| | **4** | 3.0 | 6.0-7.2 | 1.82 |
| | 8 | 3.0 | 7.7-8.3 | 1.77 |
| Faults | 1 | 3.2-3.3 | 15.6-27.7 | 2.03 |
| | **4** | 3.0 | 6.4-7.7 | 1.83 |
| Faults, MTU 1500 | 1 | 3.4 | 35.8-39.4 | 2.16 |
| | **4** | 3.0 | 6.2-8.1 | 1.64 |
| | 8 | 3.1 | 6.6-8.3 | 1.40 |
| Faults, 10% stalls | 1 | 3.5-3.6 | 23.0-33.2 | 2.03 |
| | **4** | 3.1 | 7.5-8.0 | 1.83 |
| Bursts of 150 MB/s | 1 | 3.9 | 34.8-47.1 | 2.03 |
| | **4** | 3.2-3.3 | 11.3-17.9 | 1.78 |

No unfaulted host lost a batch in any run. A whole batch of 50 kB takes its forwarder 9 ms to send to 58 hosts, and a quarter of it under 3 ms. Copies also fill 80% of each
host's input in a burst. The probe had favoured copies, but with datagrams of 50 kB, which no MTU of at most 9000 allows. With eight shards, three of ten hosts are more often slow
at once than three of six.

Real daemons in namespaces on one machine of 32 cores gave another ranking at 034d96c. Three alternating runs each; copies are that commit with `kDefaultDataShardCount = 1`.

| Scenario | Measure | Two copies | Four shards and parity |
|---|---|---|---|
| `unicast-design-load` | p99, ms | 25, 35, 38 | 28, 29, 31 |
| | Publisher's bytes for each update, of a stream of 8.9 | 18.5 | 17.6 |
| `slow-relay` | p99, ms | 0.47, 0.49, 0.68 | 2.3, 5.5, 8.1 |
| `unicast-many-hosts` | p50, ms | 2.8, 6.6, 1,630 | 10, 26, 34 |

There the cost is in system calls, not bytes, and each shard costs every host one send and one receive. The model and these runs led to three changes:

| Fault | Change |
|---|---|
| At MTU 1500, a batch of 5 kB became six shards, and the forwarders fell behind | A shard has at least 8 kB, so batches below 16 kB go as two copies. In the model this costs 0.15 ms of p50, and nothing measurable of p99 |
| A forwarder cannot join sealed fragments, so a backlog did not make its work cheaper | The batch interval is at least an eighth of the median sample's round trip |
| The run with 1,630 ms: a sudden delay of all hosts made all silent, and the sender fell back to 58 direct copies | Silence is relative to the median host too. A common silence must last 8 ms for each host |

Both tables of results precede these changes, which were measured only together.

## Against fixed relays

The same machine, three alternating runs each. Both sides have packed frames: 370c07f has fixed relays, and ca7891b the rotation. Readers sleep in the first and third scenario.

| Scenario | Measure | Fixed relays | Rotation |
|---|---|---|---|
| `unicast-design-load` | p50, ms | 11-21 | 6.3-6.9 |
| | p99, ms | 354-407 | 16-26 |
| | Gaps | 184-212 | 4 |
| | Hosts that missed live updates, of 22 | 22 | 1-2 |
| | Publisher's bytes for each update | 23-24 | 17-18 |
| `slow-relay` | p99, ms | 3.7-9.9 | 0.29-0.74 |
| | Updates missed | 2.8M-3.6M | 1,100-8,200 |
| `unicast-many-hosts` | p50, ms | 10-33 | 2.3-3.2 |
| | p99, ms | 157-165 | 103-152 |
| | Gaps | 0 | 0-5 |
| `unicast-relays` | Longest recovery, ms | 167-205 | 103-115 |

`unicast-many-hosts` runs 59 hosts' network stacks on 32 cores, and the rotation copies 1.5 to 2 times the bytes into each. Its bursts still make readers stale.

Small clusters without relays, at 2M updates/s with 10M/s bursts and no fault:

| Hosts besides the publisher | Direct: p50, µs | Now | Direct: p99, µs | Now | Direct: publisher's bytes for each update | Now |
|---|---|---|---|---|---|---|
| 3, which stays direct | 38-49 | 37-47 | 115-696 | 132-275 | 30-32 | 31-32 |
| 4 | 51-56 | 88-99 | 327-706 | 286-565 | 39-40 | 21 |
| 8 | 89-118 | 155-167 | 423-965 | 386-653 | 71-73 | 19-20 |

From four hosts on, the hop and the forwarder's wake-up add 40 to 60 µs to the typical update. Direct sends to four would need 400 MB/s in a burst, so the limit stays there.
Choosing by the current rate would avoid that cost at low rates, but needs the link's speed, and each switch reorders the stream.

## Other decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is coded | The batch's bytes, cut evenly, in sealed fragments. The rotation knows nothing of frames, and has dense batch numbers | The live datagrams as shards: a short last one wastes parity, and the encoder must leave room for a header. Unsealed fragments: one forged batch number would move every host's window |
| Size of the code | One small code for each column of fragments | One over all fragments tolerates more random loss, but at MTU 1500 inverts up to 32 x 32 on the writing thread, for most batches. Not built |
| Where order is restored | Before the receiver, which keeps treating a hole as a loss | In its reorder window: the loss flag, the requests and the queue estimates would each need a delay |
| How a host is judged | A random second host confirms a fragment that came through it | The forwarder's own acknowledgement misses a fault between it and the other hosts, which is what `slow-relay` injects |
| Thresholds | Relative to the median host | Absolute ones remove everyone when the publisher's link stalls, and direct sends to 59 hosts then cause the overload |
| Batching | A minimum interval that grows with the cluster | Natural batching: two sends take the publisher a few microseconds, and every host would then spend all its time on tiny batches |
| A new epoch | Every host starts as a member | Direct sends until hosts answer would multiply the takeover's backlog by 59 |
| The role `relay` | It changes nothing | If only those hosts forwarded, each would send more than before |

One bug came from reading: a single fragment of a higher epoch, whose batch never completes, made the assembler ignore the current epoch for good.
The receiver now follows that epoch too, so the publishers learn of it and move above it.

## The standby

It first had a direct copy without parity: its input also carries the feed, and a takeover then depended on no third host. Real machines refuted that. The copy is one flow of 110 MB/s in a burst, which is
[about what one pair of machines carries](time-tables.md#why-the-feed-is-late). The two publishers missed 3.7M and 6.9M updates in a minute as standbys, where a healthy plain host missed 3.0M, and were often not ready.

| In streams, in a burst | Direct copy | Through the rotation |
|---|---|---|
| The active publisher sends | 2.5 | 1.5 |
| It sends and receives | 3.5 | 2.5 |
| The standby receives | 2, in two flows | 2.5, in 59 flows |

A takeover does not need the stream's last batches: the standby continues from wherever its segment ends, and hosts that are ahead compare.

## More shards

Eight data shards with two or three parity shards were tried again in the model, at 24 MB/s with bursts of 110 MB/s. They cut the publisher's bytes only from 1.84 to 1.79 and 1.83 streams, because most batches are small,
and raised the p99 from 6.7 to 7.6-9.1 ms. Three copies of small batches cost 2.2 streams and gained 0.05 ms.

## Hosts that are short of CPU time

The question: on 60 machines, hosts that lose half of their CPU time received every byte and still missed 6 to 7M updates a minute. Do they discard late shards, because the assembler's window of 256 batches,
the reorder window or the socket's buffer is too small? Only the full cluster has such hosts and 58 paths into each.

Three alternating runs of 12 s each at ec9e330. In each, 8 to 16 hosts lost over 40% of their CPU time. Cells are sums over all hosts.

| Variant | Updates missed | Repairs, MB | Snapshots | Blind reader-seconds |
|---|---|---|---|---|
| Defaults | 19M; 7.1M; 13M | 134; 25; 41 | 3; 1; 2 | 271; 99; 127 |
| A window of 2,048 batches, and a reorder window of 4M updates | 6.6M; 16M; 13M | 56; 76; 76 | 0; 1; 4 | 301; 312; 349 |
| Those, and socket buffers of 64 MiB instead of 16 | 1.0M; 0.9M; 3.5M | 6; 5; 6 | 0; 0; 2 | 198; 64; 240 |

The guess was the assembler's window, and it was wrong: the socket's buffer overflows while the receiver's thread does not run. The design load's scenario now has the larger buffers and reorder window, and the assembler keeps its window.
Blindness does not change, because such a host is simply late. Not tried: defaults that grow with `max_age`, and sending no parity to a host that is out of the rotation, which would cut its input by a third.

## Overload

Scaled to a tenth (22 hosts with 40 MB/s out and 25 MB/s in, 4,000 instruments, rings of an eighth), on a busy machine, one run each with three bursts of 1 s:

| Burst, times the hosts' input | Longest recovery after it | Snapshots of a host for each burst | Violations |
|---|---|---|---|
| 1.5 | 349 ms | 1 | 0 |
| 2.2 | 409 ms | 1 | 0 |

With the full table of 40,000 instruments on those narrow links it took 1.4 s. The recovery hosts are as overloaded as the others, so most hosts turn to the
publisher's server, which sent most of the recovery bytes. Nothing yet gives live data precedence over them on that link.

## Room for more

A rotation is a list of members and a list of destinations. A site would have one of each, with the host at the link's end as the sender; a partition likewise, with the
envelope's partition selecting the assembler. The destinations now come from each forwarder's own host list, so every host must reload before a new one gets all shards.
