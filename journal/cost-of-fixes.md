# What the fixes since 0.3.0 cost

Each candidate ran alternately with 95b4f1a, three times, on an idle guest with 32 vCPUs. A cell has the three runs in order.

| Measure | 95b4f1a | 92961f6 | 95b4f1a again | 0b37dc1 |
|---|---|---|---|---|
| `deployed`: floor, µs | 48, 44, 33 | 40, 42, 41 | 60, 41, 36 | 50, 37, 37 |
| Local p50, µs | 12.0, 12.0, 10.8 | 11.7, 11.2, 11.9 | 12.7, 11.8, 9.7 | 14.0, 11.5, 10.7 |
| Local p99.9, µs | 201, 185, 84 | 941, 240, 146 | 1,421, 173, 163 | 18,243, 23,290, 186 |
| Remote p50, µs | 34, 32, 28 | 49, 48, 48 | 32, 31, 28 | 49, 47, 41 |
| Remote p99.9, µs | 533, 247, 160 | 997, 521, 280 | 1,528, 263, 301 | 18,270, 23,310, 357 |
| `same-host`: p50, µs | 1.60, 1.11, 0.93 | 1.35, 1.19, 1.05 | 1.43, 0.88, 0.91 | 1.21, 1.03, 1.01 |
| p99.9, µs | 65, 63, 57 | 78, 66, 71 | 1,803, 65, 62 | 127, 71, 66 |
| `failover-50`: median, other hosts, ms | 3.9, 4.0, 3.8 | 44, 42, 40 | 4.2, 3.7, 3.8 | 51, 51, 99 |
| Slowest, other hosts, ms | 5.1, 5.3, 4.7 | 64, 68, 59 | 7.9, 4.6, 4.5 | 109, 122, 400 |
| Slowest, any host, ms | 93, 93, 67 | 118, 99, 112 | 71, 64, 65 | 261, 215, 400 |
| `full-scale`: crash to the last reader live, ms | 517, 467, 532 | 627, 608, 622 | 564, 562, 497 | 4,392, 2,855, 3,481 |
| Slowest recovery, ms | 514, 486, 520 | 717, 759, 617 | 558, 551, 488 | 4,266, 4,548, 2,988 |

`deployed` and `failover-50` had no undelivered update. The only violations were of `full-scale`: `failover_time` in 4 of the 6 runs of 95b4f1a and in all others,
and `unjustified_blind` in the three of 0b37dc1.

92961f6 has the default timeout of 20 ms, a mirror that the active publisher sends, and checksums that only writers and servers verify. 0b37dc1 adds
[verified reads and the writer's private table](bug-damaged-segment.md), and [the log of each change](bug-unresumable-crash-points.md).

## Later commits

Again three alternating runs each. 87ef29b precedes [the cheaper writer](bug-writer-cost.md), and has the replay of a takeover's backlog [that was later bounded](bug-late-gap-after-takeover.md).

| Measure | 95b4f1a | 87ef29b | 95b4f1a again | f42e0c1 |
|---|---|---|---|---|
| `deployed`: floor, µs | 37, 41, 34 | 37, 45, 38 | 52, 34, 37 | 36, 36, 34 |
| Local p50, µs | | | 12.4, 10.6, 9.9 | 11.5, 10.8, 9.7 |
| Local p99.9, µs | 278, 211, 144 | 1,388, 418, 373 | 297, 800, 528 | 673, 297, 170 |
| Remote p50, µs | | | 34, 27, 28 | 50, 47, 42 |
| Remote p99.9, µs | 352, 298, 245 | 1,487, 6,977, 631 | 568, 848, 559 | 761, 410, 444 |
| `same-host`: p50, µs | | | 1.66, 0.88, 0.86 | 0.99, 0.95, 0.99 |
| p99.9, µs | | | 91, 61, 60 | 77, 63, 66 |
| `failover-50`: median, other hosts, ms | | | 4.5, 3.7, 3.6 | 51, 48, 52 |
| Slowest, other hosts, ms | | | 108, 4.9, 4.5 | 161, 86, 99 |
| Slowest, any host, ms | | | 108, 76, 63 | 794, 452, 191 |
| `failover-linked` at 10M/s: slowest, any host, ms | 466, 415, 373 | 1,085, 2,751, 1,614 | 275, 282, 202 | 436, 355, 370 |
| `full-scale`: crash to the last reader live, ms | 651, 483, 464 | 4,577, 4,538, 4,558 | 1,878, 424, 361 | 4,421, 4,337, 1,937 |
| The same with the crash outside a burst | 131, 107, 67 | 5,068, 4,936, 4,838 | | |

Every run of `full-scale` of both candidates had blind readers, and so had two of the nine of 95b4f1a. In one run of 87ef29b a reader was still blind 10 s after the load had ended, which
is not traced; [an endless recovery](bug-window-passed-snapshot.md) was fixed afterwards. The 794 ms of `failover-50`, on a restarted publisher's host, violate P5 and are not traced either.

## Where the time goes

A writer takes about twice as long for each update. A profile of 7 hosts and 100 readers on 4 cores at 2M updates/s, and a loop over 8 writers on one core,
both on a busy machine, gave:

| Part | 95b4f1a | 3436eaf |
|---|---|---|
| Receivers and publisher: the table, ms of CPU time | 408 | 1,127 |
| Receivers: the ring | 568 | 903 |
| Readers: copying and verifying slots | 366 | 641 |
| The loop, ns for each update, least of 15 | 10 to 15 | 20 to 28 |

Leaving out one part at a time saved about 3.5 ns for the slot's checksum, 2.5 for the change log and 2 for the private table, which is within the noise.
The profile showed no loop or repeated work. In a burst of `full-scale` the 58 receivers of 0.3.0 alone [needed 24 of the 27 shared cores](full-scale.md#where-the-time-goes),
so this takes that scenario past the first machine's capacity. On a second machine, single runs took 372 to 652 ms at five commits between the two candidates.

[Part of that cost is removed](bug-writer-cost.md).

The tails of 18 and 23 ms in `deployed` are not explained; the second machine had 0.2 to 3.4 ms in four runs. [A needless repair](bug-needless-repair.md) could stall a writer, but for less.
