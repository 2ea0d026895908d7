# How Aeron is tuned for the comparison

The target was half of a well-tuned Aeron's latency and twice its rate. `bench/aeron` and `bench/local` share the
workload, the pacing, the answer checks and the histograms. Aeron is 1.55.0-SNAPSHOT (4335d88), with the C client and driver, an exclusive
publication, `try_claim`, pre-touched memory, pinned threads and a prefetch of each message. [UDP](network-throughput.md) is tuned separately.

These are IPC figures for 20 readers on a 32-vCPU AMD EPYC guest that was also running builds, so only rows of one table are comparable.
Each is the median and range of three or five alternating runs.

## Latency at 10M/s

Packing decides it. Every message moves a line that 20 readers poll, so the sender packs what arrives in one interval.

| Setting | p50, µs | p90, µs |
|---|---|---|
| Send whatever is due at once | 5.6 (3.7-6.9) | 9.1 |
| One message in 0.5 µs | 4.4 (2.7-4.5) | 7.9 |
| 0.8 µs | 2.5 (2.3-3.2) | 4.8 |
| **1.25 µs, the benchmark's default** | **1.9** (1.9-2.2) | 4.2 |
| 2 µs | 2.6 (2.6-5.4) | 3.9 |
| At once, with a reader backoff of 0.5 µs | 5.1 (3.7-8.8) | 9.2 |
| 0.8 µs, with a backoff of 0.2 µs | 5.2 (2.9-7.3) | 10.4 |
| 1.25 µs, with a backoff of 0.5 µs | 3.8 (2.6-5.1) | 7.2 |
| 0.8 µs, terms of 1 MB instead of 16 | 2.9 (2.3-3.0) | 5.3 |
| 0.8 µs, terms of 64 MB | 2.9 (2.7-3.3) | 5.3 |

A finer sweep gave 2.08 (1.89-2.85), 2.33 (1.89-2.56) and 2.43 (2.27-2.72) µs for 1, 1.25 and 1.6 µs, beside Furlong's 1.23 (0.98-1.41).
A driver that spins on its own core (`--spin-driver`) gave 2.50 against 2.24 for the shared, sleeping one: IPC data does not pass through it.

## One setting does not fit every load

The first comparisons used the 10M/s setting everywhere, which flattered Furlong. Aeron now gets its best setting for each
load, and Furlong its defaults. `--keep-state` makes Aeron's readers maintain the same table as a Furlong subscriber.

| Load, p50 in µs | Aeron, packing for 1.25 µs | Aeron, `--send-interval-ns 0` | The same, `--keep-state` | Furlong |
|---|---|---|---|---|
| 2M/s | 1.65 (1.55-1.65) | 1.09 (0.99-1.18) | 0.98 (0.94-1.04) | 0.78 (0.75-0.85) |
| 2,000/s | | 0.86 (0.85-0.93) | 0.98 (0.91-1.04) | 0.95 (0.86-0.99) |
| 256 at one instant, 2M/s | | 6.1 (6.0-6.3) | 7.0 (7.0-7.5) | 8.1 (8.1-8.2) |
| One reader, 10M/s | | 0.63 (0.15-0.70) | | 0.82 (0.77-0.84) |

| Unpaced, M/s | |
|---|---|
| The 10M/s setting | 56 (33-64) |
| With a reader backoff of 20 µs | 75 (48-78) |
| One message in 5 µs | 68 (67-75) |
| One message in 20 µs, frames of 64 KB | 92 (77-106) |
| The same, terms of 64 MB | 99 (70-106) |
| Furlong's writer | 84 (42-85) |

In a later set, 64 KB frames gave 68 (63-83), and 76 (64-80) with `--keep-state`, at a p50 of 17-22 µs. Furlong's writer gave 80
(62-84), but its readers fell behind and reported gaps; Aeron's rate is one that its slowest reader holds. In a third set, Furlong
held 40M/s at a p50 of 3.4 µs and 50M/s at 30 µs without a gap, and not 64M/s; Aeron held 65M/s (60-67) at 19 µs.

## Conclusion

Furlong has about half of Aeron's p50 and p90 where many readers and a high rate meet, and needs no setting for it. At low rates
both are at [the machine's limit](rooflines.md), so nobody can be twice as fast. The p99.9 of both is mostly the machine's; Furlong's was the higher in most sets (92 against 71 µs, 111 against 103).

Twice Aeron's rate is not reached, and the 24-32M/s from which that target came was a badly packed Aeron. With 1,600
updates to a frame its cost is a copy of 40 bytes. Furlong moves 68, validates each slot because the writer never waits, and
maintains the table that makes recovery possible. The same costs show in a group of 256 updates.

## On a busy machine

The p50 at 10M/s depends on what a cache miss costs, and Aeron's more than Furlong's. Alternating runs, in µs:

| Set | Floor | Furlong | Aeron | Ratio |
|---|---|---|---|---|
| caeee92, five runs | About 40 | 1.46 (1.33-1.55) | 2.30 (1.84-3.04) | 1.6 |
| d82c5ca, nine short runs | Not recorded; busy | 2.62 (1.74-2.81) | 4.74 (2.62-7.04) | 1.8 |
| d82c5ca, seven runs | About 85 | 2.85 (2.46-3.07) | 5.95 (5.31-8.19) | 2.1 |
| The same, three minutes later | About 85 | 2.78 (2.37-2.98) | 6.01 (5.25-6.46) | 2.2 |

Five commits from d879253 to d82c5ca could not be told apart in the second set. So the higher ratio is the machine's doing and no gain of the product,
and the first row is the better estimate for a quiet machine.
