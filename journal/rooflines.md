# Rooflines on one host

What the hardware allows for each stage, and how far the product is from it. The machine is a 32-vCPU AMD EPYC guest with 1 MB of L2 a
core and no performance counters. Pairs of vCPUs 35 ns apart suggest that some share a core. [A later entry](highest-rate.md) corrects the store's roofline. Product figures are at e0e249c, the
median of three runs on a quiet machine unless stated.

## Ring to reader

`coherence_probe` (bench/ring_variants): a cache line takes 55 ns one way within an L3 and 225 ns between two.

| p50, µs | One reader | 20 readers |
|---|---|---|
| One store to spinning readers | 0.26 | 0.57-0.60 |
| The ring alone at 10M/s (`ring_probe`) | | 0.62 |
| The product at 2M/s | | 0.70 |
| The product at 10M/s | 0.74 (0.53-0.90) | 0.97 |
| The same with 100 instruments, and with 1.5M | | 0.91, 1.23 |

The product is within 1.2 times the roofline at 2M/s and 1.6 times at 10M/s. The publish call is 0.09 µs of the difference. Most of
the rest is probably queueing: with its clock reading a callback takes about 45 ns, and updates arrive 100 ns apart on average. The
last 0.3 µs resisted [every prefetch that was tried](subscriber-path.md).

The tail is not the product's. An empty spin loop on the same cores has a p99.9 of 35-65 µs, and an update is exposed to the stalls of two cores,
the publisher's and the reader's. In one set of five runs on a busy host the floor was 53-61 µs, the publisher's own p99.9 was 99 µs for
Furlong and 94 for Aeron, and the median reader's 111 and 103.

## Publish

| Unpaced, without readers | M/s | ns an update |
|---|---|---|
| Non-temporal stores alone (`ring_probe rate=0 store=2,readers=0`, busy host) | 177 | 5.6 |
| The product, 64 updates a call | 65-75 | 13-15 |
| The same with 100 instruments, and with 1.5M | 70, 55 | 14, 18 |
| 8 updates a call | 44 | 23 |
| One update a call | 15 | 66 |

These include the benchmark's generator, which was 28% of a profile; the table was 28%, the slots and their private copies 39%, and validation
4%. The number of instruments hardly matters, so the writer is limited by its roughly 135 instructions an update and not by memory.
Removing a store-forwarding stall (6630d25) took it from 47 to 63M/s and [huge pages](huge-pages.md) from 65 to 72. Writing each slot
as it is staged (e988f72) was expected to hide the stores' drain time, and gained nothing here: 72.5 before and 71.6 after.

## The highest rate

A loop that only streams slots and changes a Zipf-distributed entry for each takes 5.6 ns an update, or 180M/s. A subscriber of
everything with the benchmark's checks takes 19 ns, or 53M/s, for about 110 instructions. With 20 readers the writer held 40M/s
without a gap and reached 46M/s. The `max-rate-local` scenario, whose readers also hash every update and must have no gap for 5 s, found 25M/s.

So the target of 64M/s is missed, in both the writer and the reader, by instruction count. The next step would be a slot in one AVX-512
register, which should halve the instructions that store and validate it. It was not built: it would be a second implementation of the code that the
[memory-model tests](checking-shared-memory.md) check.

[Later work](highest-rate.md) found that cache misses mattered as much, and that the store roofline is nearer 2 ns.

## Local snapshot

40,000 entries are 80,000 cache lines, the recently changed ones in the writer's cache. At 225 ns each and an assumed 24 in flight, that is
0.75 ms. Meanwhile 10M/s add 7,500 updates, which take 0.15 ms to replay, so the estimate is 0.9 ms from waking to live.

The benchmark's reader takes 1.6-1.7 ms. Its runs range from 1.4 to 2.1, which is more than [the last changes](replay-or-snapshot.md) gained. The
`lapped-reader` scenario takes 3.1 ms. In a run of 2.7 ms, the snapshot was complete 1.4 ms after `SIGCONT`; the rest was the reader's own
hash of all 40,000 states and the backlog that this left.
