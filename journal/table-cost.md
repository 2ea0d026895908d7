# What an update costs the segment's writer

In `deployed`, a publisher or receiver spent 9 to 10 ns an update on the ring and 10 on the table, against 2.2 and 3 to 4 in a probe. With 11 user-defined kinds it
stopped at 3.4M/s, and with repeated definitions at 7.5M/s.

## Method

`writer_cost` (bench/segment) times batches whose updates are in the cache, in a ring of 2^20 slots. Its stages alternate in one process: the non-temporal stores alone,
a `RingWriter`, a `TableWriter`, and the whole `SegmentWriter`. The machine was a Zen 5 guest whose other CPUs were compiling. The stores' time shows which state a run had:
about 2.6 ns with the core to itself, and about 4 when its other hardware thread is busy. Compare figures at equal values of it.

## Why the ring took 6 to 10 ns and the probe 2.2

| Ring, batches of 300 unless stated | Own core, ns | Shared core, ns |
|---|---|---|
| Non-temporal stores alone | 2.4-2.8 | 3.3-4.0 |
| Slots, index and cursor, without a table | 3.0-3.3 | 4.9 |
| Also the check of each kind and id, and the table's four prefetches | 5.2-5.8 | 8.4-8.6 |
| Slots, index and cursor, for 170 updates after 2 to 100 µs of system calls | 4.0-5.8 | |
| The same for 36 updates | 7.6-9.7 | |

- **The stage included the table's prefetches.** That loop had about 85 instructions an update, and the core runs about 15 a nanosecond, or fewer when shared, as it is beside spinning readers.
- **A batch has a fixed cost of about 150 ns,** from the first load to the drained stores, two clock readings included. The stores alone take 7 ns an update in batches of 36. The probe timed whole laps.

This was not measured inside `deployed`. The first guess, cache misses, was wrong: with one instrument instead of 40,000 the old writer took 15.4 ns instead of 18.3.
A second, disabled speculative store bypass, was refuted by a scatter loop.

## The table

`table_variants` has the stores and the arithmetic of a quote. Each cell is the range of three runs' medians, in ns:

| Design | 40,000 Zipf ids | 1.5M uniform ids |
|---|---|---|
| **Private and shared copy, log and checksum, all in an entry's first line** | 3.4-5.0 | 7.9-9.3 |
| Without the log | 2.9-4.3 | 7.6-8.8 |
| Without the checksum | 2.7-4.0 | 7.4-8.6 |
| Without the private copy | 3.1-4.4 | 4.8-6.5 |
| Two copies of each id's last slot | 2.3-3.2 | 7.4-8.3 |
| One copy of it | 1.4-2.2 | 3.7-4.4 |

One copy of the last slot would save another 2 to 3 ns, or 4 to 5 with a large table. It was not taken. The private copy is what repairs damage: without it a
receiver needs a snapshot, and a sole publisher loses the instrument. Every reader would also have to derive validity from a third cache line.
If the 4 ns matter at options scale, the private copy is the part to give up, and only on receivers.

| Change | Workload | Before, ns | After, ns |
|---|---|---|---|
| The checksum moves to the first line, and a quote or trade is one vector of four words | Zipf, 300 a batch | 10.7-12.0 | 9.4 |
| User values are in the entry's row, are prefetched, and change only their own checksum term | 11 kinds, 300 | 233-268 | 20-22 |
| Repeated definitions are prefetched 32 ahead | Definitions, 300, shared core | 92 | 29 |
| They take the table's fast path | The same | 29 | 25 |
| Small commits share a call of the table writer | Zipf, 1 | 28-29 | 23-24 |
| The portable slot checksum is scalar, and its callers are inlined | Zipf, 1 | 23-24 | 17-18 |
| Plain updates have a loop without definitions | Zipf, 36 | 10.3-11.0 | 9.4-10.2 |
| That loop counts feed steps without a branch | Half of the steps partial, 36 | 14.3-15.4 | 9.0-9.4 |

With its own core, the table's share of a Zipf update fell from about 6 ns to 3.7. That is less than was hoped for: a quote still takes 50 instructions and 10 stores.

## Result

Format 5 and this work alternated three times. Each value is a run's median, followed by its time for the stores alone.

| Workload | Batch | Before, ns | After, ns |
|---|---|---|---|
| Zipf | 1 | 41 (4.4), 34 (3.1), 51 (4.6) | 19 (2.9), 19 (2.8), 31 (4.4) |
| Zipf | 36 | 20 (4.3), 22 (4.2), 22 (4.1) | 9.8 (2.6), 9.4 (2.6), 16 (4.0) |
| Zipf | 300 | 19 (4.3), 21 (3.9), 20 (4.1) | 9.1 (2.6), 9.3 (2.6), 14 (3.9) |
| Zipf, 3 spinning readers | 36 | 17 (4.1), 21 (4.0), 20 (4.1) | 18 (3.8), 17 (3.8), 18 (3.8) |
| Zipf, half of the steps partial | 300 | 24 (4.2), 25 (4.1), 25 (4.1) | 9.1 (2.6), 9.2 (2.6), 9.7 (2.8) |
| 1.5M uniform | 1 | 58 (3.9), 43 (2.9), 67 (4.6) | 41 (3.2), 76 (5.5), 68 (5.0) |
| 1.5M uniform | 300 | 20 (2.9), 19 (2.7), 28 (4.0) | 17 (3.3), 30 (5.6), 18 (3.3) |
| 1 user kind, 40,000 uniform | 300 | 42 (2.6), 39 (2.7), 73 (3.8) | 19 (4.0), 21 (4.0), 18 (3.6) |
| 11 user kinds | 300 | 198 (2.7), 187 (2.5), 247 (3.5) | 18 (2.9), 23 (4.0), 22 (4.1) |
| Repeated definitions | 1 | 88 (2.8), 92 (2.7), 207 (4.2) | 102 (3.5), 155 (4.7), 140 (4.4) |
| Repeated definitions | 300 | 38 (2.6), 49 (2.6), 85 (3.8) | 21 (3.0), 28 (4.3), 30 (4.0) |

The earlier Zipf runs all happened to share their core. With its own, the earlier writer took 11 to 12 ns in batches of 36 or 300, and 16 with partial steps.
A single repeated definition gains nothing: its index key depends on its entry, which is a cache miss that nothing can hide.

## What failed

| Tried | Result |
|---|---|
| A slot in one AVX-512 register (the commit "Try a slot in one AVX-512 register") | The ring alone took 3.6 ns against 3.3, and the writer 9.2 against 9.3, or 1 less on a shared core. The stores are the limit. |
| The prefetches in a pass of their own, after the slots | 0.4 ns slower for Zipf ids, and up to 2 for uniform ones |
| No prefetches | 22 to 35 ns for Zipf ids |
| Prefetches for reading; a checkpoint every 8,192 records | No change |
| Logging the whole entry on the general path | The first quote after a definition or feed gap missed the second line: 130 ns with 1.5M ids and one update a commit. It now logs only the lines that its kind can change. |
