# The generator and open-loop pacing

## Problem

The benchmarks offer up to 64M updates/s, so a generator that costs more than 15 ns an update measures itself. It must
still be uneven: evenly spaced updates on contiguous hot ids would flatter every cache and every batching policy. The
target was 10 ns. The roofline, about 110 instructions an event at 3 a cycle, is also near 10 ns without SIMD.

## Design

| Need | Chosen | Rejected without building it |
|---|---|---|
| Zipf over 1.5M ranks | A piecewise linear inverse distribution function of 1,024 segments, 8 KiB. Ranks 1, 2, 10 and 100 test within 6% of the exact law | The alias method: exact, but its table is 12 MB and costs a cache miss a sample |
| Hot ids scattered over the table | `id = position * stride mod count`; the hot set moves by an offset on the position | A permutation table: a second miss |
| Bursts at several timescales | A binary cascade on the spacing, over runs of 16, 256 and 4,096 updates. One half of each run is slower and the other faster by the same fraction, so the mean rate is exact | A Hawkes or Markov-modulated process: more lifelike, but a scenario could no longer state "10M/s in this interval" and check it |
| Refresh cycle | A stage after any trace, which keeps state with `apply_update` | Refresh inside the generator: cheaper, but files need it too |

A message's arrival time is the scheduled time of its first update, never the time of the poll. A late publisher thus
sees its lateness as age, and the measurement has no coordinated omission.

## Speed

`feed_bench`, 100M updates through the pacer, one core of a shared 32-vCPU AMD EPYC machine, in M updates/s. The first
three rows are single runs, each with one change more than the row above.

| Version | 40,000 instruments | 1.5M | With refresh, 40,000 | With refresh, 1.5M |
|---|---|---|---|---|
| First: `updates[i] = make_quote(...)`, one pass | 35 | 19 | 21 | 9 |
| Fields written in place | 68 | 26 | 32 | 11 |
| 128 events drawn ahead, with prefetch; the refresh stage prefetches too | 106 | 94 | 44 | 28 |
| The same, 3 runs alternating with the next row | 92-106 | 79-88 | | |
| The modulo as two multiplications by a fixed-point fraction (not kept) | 82-94 | 88-92 | | |

- The first guess was the 64-bit division. It was wrong: removing it gains nothing outside the noise.
- 45% of the first version's samples were on four loads. GCC 12 builds the returned `Update` on the stack with narrow
  stores and copies it with 16-byte loads, which cannot be forwarded from several stores. Any hot path that builds an
  update by value and copies it at once pays this.
- Another 32% was on the load of the instrument's price, at the end of the chain random number, rank, id.

At about 10 ns an update the generator is faster than 64M/s, but on the publishing thread it would take two thirds of that
budget. A binary feed file plays at 134M/s from 4.8 GB of page cache, and a decoded file at about 200M/s.
