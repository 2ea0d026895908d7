# An id index beside the ring

Most readers subscribe to 10-4,000 of 40,000 instruments, and one that sleeps or works between polls finds a backlog of
thousands of slots. The target is 1 ns for an update that it did not subscribe to. Reading the id from each slot moves 64
bytes from memory for 4 that matter. The alternative is a second array with a u32 for each slot.

Figures are ns for each update in the backlog, on a quiet 32-vCPU AMD EPYC guest.

## The scan alone

`filter_probe` (bench/ring_variants), from flushed caches, median of three, which differ by 0.05 or less:

| Subscribed | Slots | Index, with a table of handles | Index, with a bitset | Index, with a bitset and an AVX2 gather |
|---|---|---|---|---|
| 10 | 3.76 | 0.65 | 0.56 | 0.51 |
| 400 | 3.78 | 0.79 | 0.67 | 0.75 |
| 4,000 | 3.52 | 1.29 | 1.15 | 1.56 |

The index is the gain: a sixteenth of the memory traffic. The bitset is 5 KB and stays in L1, where the handles take 160 KB.

## In the product

`bench/local/compare --columns reader_ps_per_update -- --readers 1 --subscribed N --poll-interval-us 1000 --sample 1000`:
all the time in polls, delivery of the subscribed updates included, over all updates. Median and range of three runs.

| Build | 10 subscribed | 400 | 4,000 |
|---|---|---|---|
| 635bcdb with the index not used | 6.7 (6.6-6.8) | 7.2 (7.1-7.6) | 9.3 (9.1-10.3) |
| Index, scalar bitset (d0e0670) | 1.70 (1.68-1.82) | 2.46 (2.32-3.02) | 5.1 (4.9-5.8) |
| AVX2 gather (b860b69) | 1.40 (1.32-1.48) | 1.92 (1.88-2.05) | 4.9 (4.9-6.8) |
| 635bcdb, which also has huge pages | 1.24 (1.24-1.27) | 1.64 (1.55-1.90) | 4.5 (4.4-5.8) |

SIMD was expected to be the large step and is the small one. In the probe a gather is no faster than scalar loads. It gains
0.3-0.5 ns in the product, which also clamps each key, because a key of another lap must stop the scan. The scalar loop
remains for other processors.

That missed the target by a quarter. A backlog of 20 ms instead of 1 ms gives 1.21 ns (1.10-1.44), so the fixed cost of a poll is not the cause.
Prefetching 128 lines ahead instead of 32 (1.29 against 1.33) and a scalar test of a whole line without the clamp (1.30) changed nothing.

## What it costs

The ring is 6% larger, and the writer stores one more line for 16 slots. A line is written whole, because a partial
non-temporal store is slow, so the index trails the ring by up to 15 slots. A reader less than 64 slots behind therefore
reads slots, which is also the lowest latency.

## 64 keys at a time

The scan called the AVX2 function, and tested for matches, once for each line of 16 keys. It now does so for four lines. Alternating
runs on the development machine:

| Build | 10 subscribed | 400 | 4,000 |
|---|---|---|---|
| 16 keys | 1.29 (1.22-1.38) | 2.07 (1.89-2.14) | 7.5 (7.1-8.4) |
| 64 keys | 1.23 (1.19-1.50) | 1.76 (1.52-1.79) | 6.8 (6.6-7.8) |

Only the middle column is outside the range between runs. The same build gave 0.95 (0.91-0.97) with 10 subscribed when the machine was idle.

## With cold caches

In [`full-scale`](full-scale.md), 44 processes share each core, so a subscriber wakes with nothing of its own in a cache. A profile gave the
filtered subscribers' scan and slot copies 6.8 of 27 cores. The guest's huge pages are backed by 4 KB pages of the host (a chase through 256
lines takes 1.6 ns a step when they are adjacent and 4.9 ns when they are 4 KB apart), so every matched slot is also a TLB miss.

The command above with one reader, alternately, on a machine that was also compiling. Each row adds to the one above:

| Build | 10 subscribed | 400 | 4,000 |
|---|---|---|---|
| e5fe2ad | 2.92 (2.85-3.51) | 4.47 (3.71-6.52) | 9.7 (9.1-10.0) |
| The scan prefetches each match's handle, and the bitmap rejects an id before the table of handles is read | 2.11 (1.88-2.37) | 2.80 (2.49-3.10) | 5.7 (4.4-5.7) |
| The gather is inlined into the scan | 2.03 (1.81-2.43) | 2.96 (2.42-3.00) | 5.2 (5.1-6.1) |
| A Bloom filter in registers; keys are prefetched 8 KB ahead instead of 2 | 1.53 (1.50-1.63) | 2.58 (2.11-2.85) | 5.9 (5.6-6.3) |
| No exact test after the Bloom filter; no probe of a slot between scans (d879253) | 1.08 (1.03-1.87) | 2.66 (2.37-3.09) | 6.3 (5.8-6.8) |

The handle was the largest step: its load had been two thirds of the time in the slot loop. With 16 readers, the longer prefetch alone took 1.50 to 1.35 ns.

### The filter

A loop over 64 keys, in ns a key. From memory, the keys are prefetched 8 KB ahead, and loading them with no test takes 0.29.

| Test | From the cache | From memory |
|---|---|---|
| Scalar, a bit for each id | 0.46 | |
| Scalar, a byte for each id | 0.36 | 0.57 |
| AVX2 gather | 0.41 | 0.59 |
| AVX-512 gather | 0.38 | 0.62 |
| Byte permutations over the whole bitmap of 40,000 bits | 0.44 | |
| Byte permutations over 8,192 bits | 0.10 | 0.27 |

Only a set that fits a few registers reaches the memory's rate, and that needs false positives. `KeySet` therefore keeps a Bloom filter of eight
rows of 1,024 bits, in which one `VPERMI2B` looks up 64 keys. `key_filter_bench` gives it 0.13 to 0.19 ns a key against the gather's 0.62 to 0.67.
A false positive costs one slot, which the reader then skips. They are 1.6% at 800 symbols, twice the textbook figure, because all rows derive from 17 bits of
hash. Above 700 symbols, and without AVX-512 VBMI, the gather remains.

- The first version tested each candidate against the bitmap. With cold caches that was a blocking miss for each, and a sixth of the scan's time.
- Whole huge pages for a filtered subscriber's small arrays saved about 0.25 of 27 cores, for up to 4 MB a process. Not taken.
- A chain through each instrument's updates would make the cost independent of the stream's rate. It was not built: readers would load
  the heads of the chains, which are lines that the writer changes, and so slow it (P3).

## Removing the Bloom filter

It was a third implementation of one test, and only processors with AVX-512 VBMI ran it. The same command, 7e4c913 against a build
without it, alternately:

| Machine | Build | 10 subscribed | 400 |
|---|---|---|---|
| Busy development machine, five runs | 7e4c913 | 1.15 (0.97-1.63) | 2.10 (1.52-5.56) |
| | Gather only | 1.79 (1.34-2.16) | 2.48 (1.95-3.30) |
| Quiet machine, three runs | 7e4c913 | 0.88 (0.88-0.90) | 1.07 (1.06-1.10) |
| | Gather only | 0.87 (0.86-0.87) | 1.11 (1.09-1.12) |

The largest loss is 0.6 ns an update, or 0.6% of a core at 10M/s. The quiet machine shows none, but it lacked VBMI when that was checked
in a later run, so both builds probably used the gather there. 7e4c913 is the last release with the filter.
