# The opening, and the first update after an idle period

All figures are from a 32-vCPU AMD EPYC guest that was also compiling, so only those of one table are comparable.

## The opening

`update_cost opening` (bench/local) publishes a definition, a status and a quote for each of 40,000 instruments. A quote alone costs the
publisher 7 ns, which is the roofline. The target is 30 ns. Ranges of three runs that alternated with ff4d157, in ns an update:

| Change | With it | ff4d157 |
|---|---|---|
| An inline hash of three words instead of `std::hash` | 46-52 | 38-58 |
| Also an explicit prefetch instruction, huge pages, and no checkpoint after a listing | 40-55 | 48-64 |
| **With the checkpoint again; listings stay in the vector loop, and a symbol is validated by words** | 22-24 | 42-65 |

The first row spent most of its time in the symbol's lookup, probably because the compiler dropped the inlined prefetch. Without the checkpoint, a subscriber that added a
symbol could miss its definition, and the client's tests and the simulation failed. The last row's changes were not measured separately. A subscriber's cost is unchanged, at about 35 ns.

## Latency with 20 readers

A temporary build of `furlong_fan_out` switched the variant every 8 ms. The median reader's p50 in µs, as the median of three runs. Each row is one change by itself:

| Variant | 2,000/s | 10M/s | 256 at once |
|---|---|---|---|
| None | 0.89 | 1.07 | 7.85 |
| No prefetch of slots after an idle period | 0.88 | 1.06 | 7.89 |
| No clock reading at the start of a poll, which is unsafe | 0.85 | 1.06 | 8.03 |
| No `PAUSE` in `wait` | 0.92 | 1.06 | 8.10 |
| A store fence at each commit | 0.88 | 1.29 | 8.07 |
| Ordinary stores for a single update | 0.95 | 1.47 | 7.99 |

| Variant, second set | 2,000/s | 10M/s | 256 at once |
|---|---|---|---|
| None | 0.89 | 0.97 | 7.38 |
| **No prefetch of the state after an idle period** | 0.78 | 0.97 | 7.48 |
| **Also 80 slots prefetched after a read of 16** | 0.79 | 0.98 | 7.35 |
| Also states and slots prefetched between the callbacks | 0.77 | 0.98 | 7.26 |

The guess had been that a prefetch is free. One of a cold state delays the callback by 0.1 µs, probably for its page walk.

## Missed targets

Before these changes, medians of three alternating runs:

| 20 readers | Furlong | Aeron |
|---|---|---|
| p50 at 10M/s | 0.94 µs | 1.88 µs |
| p50 at 2,000/s | 0.73 µs | 0.68 µs |
| p50 for 256 updates at once | 7.29 µs | 5.86 µs |
| Rate held without a gap | 64M/s | 103M/s |

- **256 at once.** From p50 to p90, a callback takes 32 ns with Aeron and 42 with Furlong. The 128 callbacks before the median update take 4 µs even at Aeron's pace,
  so half of Aeron's time needs a cheaper callback than the benchmark's, which reads the time-stamp counter.
- **The rate.** The publisher is the limit, at 15 ns an update: about 4.3 for the generator, 3.7 for the table, 3.1 for the slots and 2.2 for admission.
- **`full-scale`.** Readers take 45% of its CPU time, and their scan of the id index 10%, so no change to the subscriber halves it. A chain through each
  instrument's updates would replace that scan. It was not built.

After them and the feed's redesign, five alternating runs gave a p50 at 10M/s of 1.00 µs, against 1.00 for ff4d157 and 1.81 for Aeron. For 256 updates at once they gave
7.83, 7.39 and 5.96 µs; 0.3 µs of the increase is in the publishing call. Other load made the runs of the two other rows unusable.
