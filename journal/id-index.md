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

The target is missed by a quarter. A backlog of 20 ms instead of 1 ms gives 1.21 ns (1.10-1.44), so the fixed cost of a poll is not the cause.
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
