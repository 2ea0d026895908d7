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

## At 2cf2f5d

An otherwise idle development machine. The columns are M updates/s, p50, p99.9, the worst reader's p99.9 and the floor in µs, and gaps, each as median and range.

```
bench/local/compare --repeats 9 -- --seconds 1
furlong  10 (9.99-10)  1.34 (1.26-1.83)  60.4 (47.6-3760)  119 (72.7-5620)  30.4 (25.2-37.7)  0 (0-0)
aeron    10 (9.99-10)  2.29 (2.03-2.64)  50.6 (43.6-244)   103 (65.6-262)   28.7 (26.4-37)    0 (0-0)
bench/local/compare --repeats 9 --remote-hosts 1 furlong aeron --send-interval-ns 3000 -- --readers 16 --rate 2e6 --seconds 1
furlong                        2 (2-2)      16.6 (16.2-18.1)  277 (80.8-1700)  758 (113-2010)   41 (35.6-59.6)    0 (0-0)
aeron --send-interval-ns 3000  2 (2-2)      17.7 (15.6-21.5)  628 (103-2480)   1460 (337-2480)  39.5 (28.9-51.6)  0 (0-0)
bench/local/compare --repeats 9 furlong aeron --send-interval-ns 0 -- --rate 2e6 --seconds 1
furlong                     2 (2-2)      0.922 (0.84-1.16)  61.5 (39.3-207)  572 (74.7-2090)  34.3 (31.5-45.5)  0 (0-0)
aeron --send-interval-ns 0  2 (2-2)      1.17 (1.1-1.32)    59.8 (47.9-106)  794 (116-1670)   34.6 (29.2-60.5)  0 (0-0)
bench/local/compare --repeats 9 furlong aeron --send-interval-ns 0 -- --rate 2e6 --group 256 --seconds 1
furlong                     2 (1.95-2.06)  10.2 (9.77-10.6)  74.7 (59.9-495)  185 (94.3-580)  38.1 (35.9-55.3)  0 (0-0)
aeron --send-interval-ns 0  2 (1.95-2.06)  7.52 (7.19-8.11)  60.9 (48.1-730)  123 (80.4-730)  31.9 (26.6-43.9)  0 (0-0)
bench/local/compare --repeats 9 furlong aeron --send-interval-ns 0 -- --rate 2000 --seconds 1
furlong                     0.00203 (0.00195-0.00206)  1.04 (0.96-1.08)    65 (35.3-112)  180 (64.3-2880)  32.7 (28-42.1)    0 (0-0)
aeron --send-interval-ns 0  0.00203 (0.00195-0.00206)  0.867 (0.715-1.54)  66.6 (31-154)  248 (83-2780)    35.2 (27.4-51.8)  0 (0-0)
bench/local/compare --repeats 3 furlong --rate 40e6 furlong --rate 50e6 aeron --send-interval-ns 20000 --mtu 65504 --rate 0 -- --seconds 1
furlong --rate 40e6                                  40 (39.9-40.1)    3.19 (3-27.5)       442 (105-3440)      734 (376-3690)       34.8 (34.3-39.9)  0 (0-0)
furlong --rate 50e6                                  49 (47.2-49.8)    18900 (1420-39000)  28300 (4440-67000)  28300 (18400-67000)  37.8 (34.5-39.2)  0 (0-0)
aeron --send-interval-ns 20000 --mtu 65504 --rate 0  51.8 (51.2-52.2)  16.7 (16.4-17.9)    69 (68.6-100)       358 (188-547)        32 (29.2-38)      0 (0-0)
bench/local/compare --repeats 3 --remote-hosts 4 furlong --rate 24e6 furlong --rate 30e6 aeron --rate 0 --term-length 1048576 -- --readers 4 --seconds 1
furlong --rate 24e6                   24 (24-24)        77.9 (62.2-78.8)     4110 (274-4310)      4110 (275-4360)      43.7 (37.7-52.3)  0 (0-0)
furlong --rate 30e6                   30 (30-30)        33000 (24300-34900)  71100 (39700-80700)  73400 (39700-81800)  52.7 (44.6-55.3)  0 (0-4)
aeron --rate 0 --term-length 1048576  2.01 (1.85-2.18)  6300 (5690-6730)     7370 (6530-7680)     7370 (6530-7690)     48.8 (43-49.9)    0 (0-0)
```

The lead at 10M/s is 1.7 times, short of the target of 2. No tail differs by more than its range.

## At 53020d0

After the subscriber began to [deliver a batch while it reads it](subscriber-path.md#a-batch-that-is-delivered-while-it-is-read). A mostly idle development machine, with the same columns.
The first two commands drew the charts in docs/images.

```
bench/local/compare --repeats 5 -- --seconds 1
furlong  10 (9.99-10)  0.86 (0.821-0.893)  131 (48.9-297)    275 (69.5-398)   26.8 (21.3-33.6)  0 (0-0)
aeron    10 (9.99-10)  1.87 (1.73-2.05)    42.1 (37.3-45.2)  59.1 (48.3-293)  28.8 (23.5-29.8)  0 (0-0)
bench/local/compare --repeats 5 --remote-hosts 1 furlong 'aeron --send-interval-ns 3000' -- --readers 16 --rate 2e6 --seconds 1
furlong                        2 (2-2)      11.8 (11.4-13.9)  74.7 (66.8-435)   527 (255-768)    28.8 (26.4-32)    0 (0-0)
aeron --send-interval-ns 3000  2 (2-2)      13 (12.7-13.7)    90.2 (55.2-1760)  201 (70.8-2290)  28.3 (26.1-31.3)  0 (0-0)
bench/local/compare --repeats 5 furlong 'aeron --send-interval-ns 0' 'aeron --send-interval-ns 0 --keep-state' -- --rate 2e6 --group 256 --seconds 1
furlong                                  2.01 (1.95-2.06)  7.28 (7.16-7.63)  102 (52.1-113)    157 (125-960)   34.3 (32.2-52.5)  0 (0-0)
aeron --send-interval-ns 0               2.01 (1.95-2.06)  6.16 (5.86-6.39)  55.4 (43.4-103)   171 (133-583)   36.6 (29.5-37.6)  0 (0-0)
aeron --send-interval-ns 0 --keep-state  2.01 (1.95-2.06)  7.38 (7.01-7.54)  61.5 (53.6-92.5)  286 (107-1110)  34.6 (29.7-44.6)  0 (0-0)
bench/local/compare --repeats 5 furlong 'aeron --send-interval-ns 0' -- --rate 2000 --seconds 1
furlong                     0.00203 (0.00202-0.00206)  0.85 (0.842-0.929)   42.5 (37.4-54.8)  95.7 (66.5-307)  32.9 (26.7-34.8)  0 (0-0)
aeron --send-interval-ns 0  0.00203 (0.00202-0.00206)  0.779 (0.675-0.843)  42 (32.2-56.8)    102 (75.7-512)   30 (24.2-35.9)    0 (0-0)
bench/local/compare --repeats 5 'furlong --rate 50e6' 'furlong --rate 64e6' 'aeron --send-interval-ns 20000 --mtu 65504 --rate 0' -- --seconds 1
furlong --rate 50e6                                  50 (49.9-50.1)    2.22 (1.55-2.76)   69.1 (66.1-97)    990 (750-3640)      33.1 (25.5-35.3)  0 (0-0)
furlong --rate 64e6                                  64.1 (62.8-65.1)  3.46 (2.43-15200)  3220 (106-44500)  37200 (5420-77600)  28.8 (27.1-33.4)  10 (0-28)
aeron --send-interval-ns 20000 --mtu 65504 --rate 0  96.9 (77.2-102)   14.7 (14.1-17)     53.5 (51.4-87.7)  142 (76.7-965)      26.4 (24.7-33.9)  0 (0-0)
```

| Case | Furlong over Aeron | The same at 9060fb2, on a busy machine | Target | Result |
|---|---|---|---|---|
| p50 at 10M/s | 0.46 | 0.51 | 0.5 | Met, without slack |
| p50 for 256 updates at once | 1.18 | 1.19 | 0.5 | Missed |
| p50 at 2,000/s | 1.09 | 1.17 | Below 1 | Missed |
| Highest rate without a gap | 0.52 | 50M/s had gaps | Above 1 | Missed |
| Remote p50 | 0.91 | 0.90 | | |

- **256 at once.** The 128 callbacks before the median update take over 4 µs by themselves, so no system can halve Aeron's 6.2 µs. Furlong now equals an Aeron whose readers keep the same state.
- **2,000/s.** The publishing call takes 0.14 µs and Aeron's 0.07, which is about the difference.
- **The tail at 10M/s** was higher than Aeron's in every run of this set. Six later runs each of this commit, 401649c and ff4d157 had 450, 390 and 317 µs, with ranges from under 90 to over 1,700, and most of it
  before the publishing call returned. It was not traced.

Aeron was built with CMake 3.30 or later: `cmake -DCMAKE_BUILD_TYPE=Release -DCMAKE_INSTALL_PREFIX=PREFIX -DBUILD_AERON_ARCHIVE_API=OFF`, with its tests, samples and documentation off, and then the target `install`.

## At e01e0e7

The development machine, with its builds paused. The columns are the same, and every command also had `--seconds 1 --noise-floor-seconds 0.1`.

```
bench/local/compare --repeats 5
furlong  10 (9.99-10)  0.932 (0.907-0.982)  45.4 (39.4-50.9)  75.3 (67.3-82.8)  28 (24.8-29.6)    0 (0-0)
aeron    10 (9.99-10)  2.34 (1.9-2.57)      38.2 (37.9-40.4)  61.4 (53.6-67.9)  29.7 (23.6-30.1)  0 (0-0)
bench/local/compare --repeats 3 furlong 'aeron --send-interval-ns 0' -- --rate 2e6 --group 256
furlong                     1.97 (1.95-2.01)  8.38 (8.24-8.64)  57.6 (49.7-65.3)  68.8 (62.7-101)   29.2 (28.9-36.8)  0 (0-0)
aeron --send-interval-ns 0  1.97 (1.95-2.01)  6.77 (6.65-6.88)  43.6 (41.4-49.8)  60.6 (59.3-69.4)  28.3 (25.7-32.7)  0 (0-0)
bench/local/compare --repeats 3 furlong 'aeron --send-interval-ns 0' -- --rate 2000
furlong                     0.00203 (0.00203-0.00206)  0.743 (0.676-0.795)  36.8 (35.8-85)    229 (58.4-260)    26.5 (25.8-30.7)  0 (0-0)
aeron --send-interval-ns 0  0.00203 (0.00203-0.00206)  0.788 (0.737-0.794)  28.7 (26.9-32.8)  49.1 (36.3-53.7)  27.5 (27.3-27.9)  0 (0-0)
bench/local/compare --repeats 3 'furlong --rate 50e6' 'furlong --rate 64e6' 'aeron --send-interval-ns 20000 --mtu 65504 --rate 0'
furlong --rate 50e6                                  50 (49.9-50.1)    3.73 (3.69-14.3)       162 (123-381)          5150 (188-46100)       29.7 (28.5-29.8)  0 (0-1)
furlong --rate 64e6                                  53.3 (51-61.3)    119000 (31100-144000)  199000 (47600-239000)  199000 (71600-239000)  29.3 (29.1-30.1)  0 (0-46)
aeron --send-interval-ns 20000 --mtu 65504 --rate 0  68.7 (55.9-69.2)  16 (15.3-16.5)         55.2 (53.1-61.2)       68.8 (62.9-349)        27.5 (23.1-28.3)  0 (0-0)
bench/local/compare --repeats 3 --remote-hosts 1 furlong 'aeron --send-interval-ns 3000' -- --readers 16 --rate 2e6
furlong                        2 (2-2)  12.4 (12-12.8)    99.2 (68.9-119)  148 (73.9-303)  22 (21.9-26.3)    0 (0-0)
aeron --send-interval-ns 3000  2 (2-2)  14.4 (14.2-15.4)  83.9 (71.1-112)  103 (79.6-128)  23.9 (19.9-25.5)  0 (0-0)
```

| Case | Furlong over Aeron | Target | Result |
|---|---|---|---|
| p50 at 10M/s | 0.40 | 0.5 | Met |
| p99.9 at 10M/s | 1.19 | | |
| p50 for 256 updates at once | 1.24 | 0.5 | Missed |
| p50 at 2,000/s | 0.94 | Below 1 | A tie: the ranges overlap |
| Highest rate; one run of three at 50M/s had a gap | 0.73 | Above 1 | Missed |
| Remote p50 | 0.86 | | |

This benchmark does not time the opening, and nothing else on its path has changed much since 53020d0. So the differences from that set are the machine's: Aeron's own rate fell from 97 to 69M/s.
The tail of 131 µs did not recur, here or in five earlier runs with 45 µs against 32. Three traces of the publisher's CPU showed no preemption by a thread of the product.

## At 964edbc: what the ring alone can do

The target was now twice Aeron's highest rate. Aeron's best setting had been missed: publishing calls of 1,024 updates, sent at once, gave it 75 to 126M/s where packing for 20 µs gave 44 to 59.

`ring_fan_out` is Furlong's ring without admission, freshness or a table, which is what Aeron offers, except that its writer never waits and each slot is validated. `--table-thread` adds the
writer's table on another thread. Every unpaced row has `--rate 0 --batch 1024 --seconds 1`, and Aeron `--send-interval-ns 0 --mtu 65504`. Each cell has three alternating runs, in M updates/s.
An unpaced Furlong laps its readers, so a rate with gaps is the writer's and not theirs.

| Variant | Zen 3 without AVX-512, 20 readers | Gaps | Zen 5, 4 readers: median and range | Gaps |
|---|---|---|---|---|
| Aeron | 92, 92, 111 | 0 | 170 (148-213) | 0 |
| Aeron, whose readers keep state | 61, 77, 79 | 0 | 94 (86-128) | 0 |
| The ring without readers | 131, 127, 128 | | | |
| The ring | 77, 65, 104 | 0, 0, 132 | 174 (158-208) | 0-1 |
| The ring, with a reader backoff of 10 µs | 115, 77, 127 | 166, 0, 250 | | |
| The ring and a table thread; on Zen 3 with that backoff | 50, 59, 68 | 0 | 111 (99-123) | 0 |
| Furlong without readers | 58, 35, 57 | | 76 (67-77) | |
| The same at 8612665 | 52, 54, 57 | | 65 (62-72) | |
| Furlong, `--updates-only` | 43, 36, 33 | 16, 10, 0 | 80 (60-92) | 0-9 |
| The same with a reader backoff of 20 µs | 45, 34, 35 | 20, 1, 0 | | |
| Furlong, whose readers keep state | 48, 34, 45 | 78, 40, 70 | 78 (72-84) | 0-27 |

| Zen 3, 20 readers at 10M/s | Furlong | Aeron | Ratio of the medians | Target |
|---|---|---|---|---|
| p50, µs | 1.15, 1.22, 1.32 | 1.96, 1.79, 2.01 | 0.62 | 0.5 |
| p99.9, µs | 68, 224, 293 | 52, 141, 67 | 3.4 | 1 |

All three targets are missed. The tail was not traced; 8612665 had 192, 65 and 81 µs in the same set, and three earlier runs had 211, 77 and 87 against Aeron's 50, 81 and 50.

- **Twice Aeron's rate is above the ring's own limit.** With no reader and no table, the benchmark's generator and one non-temporal line for each update allow 1.4 times Aeron's rate on Zen 3. On Zen 5 the two are equal.
  Aeron stores 40 bytes an update, and Furlong 68.
- **A table thread does not reach Aeron either.** The table's thread becomes the limit, since it must also read the slots back. It gains up to 40% over the product on Zen 5, part of which is the admission that it omits, and costs a core.
  The writer would have to wait for that thread before it laps it, and at each change of a symbol. It stays a benchmark.
- **Readers that keep up slow the writer** on the Zen 3 guest: from 57 to about 34M/s, and the ring alone from 128 to about 70. Readers that have fallen behind cost it far less. A backoff does not help. Four readers on Zen 5 cost nothing.
  The probable cause is that a reader at the ring's end prefetches unwritten slots, in software and in hardware, which each store must then invalidate. That was not verified. The remedy to try is a reader that stays a few hundred slots behind during a long burst.
  A paced run of 40M/s was not held there either: the publisher reached 24 to 33M/s.

## At e01e0e7, and the charts

This table is of commit e01e0e7, on a development machine with a floor of 22 to 30 µs.

| Case | Measure | Furlong | Aeron |
|---|---|---|---|
| 20 local readers, 2,000/s | p50 | 0.74 µs | 0.79 µs |
| | p99.9 | 37 µs | 29 µs |
| 256 updates at one instant | p50 | 8.4 µs | 6.8 µs |
| | p99.9 | 58 µs | 44 µs |
| 16 readers on another host, 2M/s | p50 | 12.4 µs | 14.4 µs |
| | p99.9 | 99 µs | 84 µs |

At 2,000/s the two ranges of the p50 overlap.

The charts are from [an earlier comparison](#at-53020d0), in which Aeron held 97M/s.

![Latency percentiles with 20 local readers](images/same-host.svg)
![Latency percentiles with 16 readers on another host](images/remote-host.svg)
