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

## A subscriber that fell behind the opening

**Problem.** At 53020d0, `same-host` had a p99.9 of 1,333 µs on the quiet machine, against 193 at ff4d157. The development machine did not show it.

A temporary build kept the highest latency of each 10,000 updates, in the feeder and in every reader. Its first finding was a false one: the publisher stopped for 4 ms at random times,
probably for a time slice of other tests on its CPU. But the quiet machine's figure was too steady for stalls, and the opening is the only part of the run that is longer than 0.1% of it
and differs from the rest. So the rate was raised to stand for a slower processor:

```sh
bench/scenario-figures local_p999_ns,local_worst_p999_ns 'same-host --set workload.rate=13e6 --set workload.duration=300ms'
```

The lag of most readers then grew steadily through the opening, to as much as 2.8 ms, and ended with it. Others had none, probably those with a core to themselves.

**Cause.** A new definition ended a reader's batch, so the opening was 40,000 batches of three updates. That was just affordable at ff4d157. Since then each batch has gained
a clock reading and [a histogram of ages](stale-causes.md). The publisher's opening had been measured and improved, and the subscriber's left alone.

`update_cost opening filtered-opening`, in the subscriber's ns an update. Runs have two levels, depending on whether the core is shared. Each row adds to those above it.

| Change | Everything, own core | Shared core | 400 symbols, own core | Shared core |
|---|---|---|---|---|
| 660c445 | 45 | 66-75 | 31 | 40-51 |
| A read continues after a definition | 32-34 | 45-50 | | |
| An index scan finishes its block of 64 keys after a definition | 32-34 | 50 | 16 | 21-25 |
| The definition is not copied, and its state is initialized once, from a constant | 26-29 | 40-44 | 16 | 24-26 |
| A run's result is not copied | | 40-42 | 14 | 22-23 |

The last two rows removed failed store forwardings and a `rep stos`. Three alternating runs of the command above, before the changes and after the first three, in µs:

| Measure | 660c445 | ff4d157 | 7baadcc | ff4d157 |
|---|---|---|---|---|
| Median reader's lag at the end of the opening | 600; 1,181; 474 | 259; 334; 239 | 10; 52; 10 | 259; 314; 500 |
| Worst reader's | 2,163; 2,753; 2,429 | 1,271; 589; 571 | 14; 83; 444 | 982; 1,480; 1,098 |
| p99.9 | 677; 1,178; 540 | 383; 309; 282 | 59; 57; 776 | 524; 392; 1,589 |

The unchanged scenario, with a floor of 27 to 31 µs:

| Measure, µs | e01e0e7 | ff4d157 |
|---|---|---|
| p99.9 | 47; 44; 62 | 50; 45; 68 |
| Worst reader's p99.9 | 353; 59; 82 | 61; 2,385; 77 |
| p50 | 1.48; 1.14; 1.15 | 1.07; 1.02; 0.99 |

The p50 is still higher than at ff4d157, and varies more. A `wait` that looks for a record before it reads the clock gave 0.92, 1.21, 1.34 and 1.64 µs, against 0.96, 1.16, 1.26 and 1.28
without it and 0.93 to 1.03 at ff4d157. It was not taken. The difference is mostly the readers': in later runs with a p50 of 1.37 to 2.48 µs against 1.22 to 1.34, the publishing call returned after
0.26 to 0.36 µs against 0.23 to 0.27.

## After a feed gap

`update_cost zipf after-gap one-invalid` on a shared core, in the subscriber's ns an update over three runs: 13.8 to 14.2, 14.8 to 15.1, and 14.7 to 15.7. The target of no difference is missed by 7%.
That is one bit test for each update, which decides whether it may be called fresh. No user would notice its removal, so it was left.
