# From slot to callback

After [the ring's redesign](ring-polling.md), 20 readers at 10M/s had a p50 of 0.95 µs against a roofline of 0.6. Three other
figures were worse. At 2,000 updates/s Furlong took 1.31 µs and Aeron 0.81. The `same-host` scenario reported a p50 of 4.1 µs
and a p99.9 of 4 ms. And `many-instruments` failed, because a reader's first snapshot took too long.

## Each change

A quiet 32-vCPU AMD EPYC guest, 20 readers, median and range of three alternating runs. Each row adds to the one above.

| Change | 10M/s, p50, µs | p90 | 10,000/s, p50, µs | Backlog, ns an update |
|---|---|---|---|---|
| None (fff108a) | 0.97 (0.91-1.07) | 1.61 | 1.00 (0.95-1.28) | 26.5 (25.9-26.5) |
| The writer stores each slot as it appends (e988f72) | 0.95 (0.93-0.96) | 1.50 | 1.01 (0.93-1.04) | 25.4 (25.2-26.3) |
| [Huge pages](huge-pages.md) for the state (10f59b0) | 0.93 (0.92-0.94) | 1.33 | 0.86 (0.85-0.92) | 20.8 (20.7-22.0) |
| Lap tag and address outside the loop; no distant prefetch near the writer (54c1ef8) | 0.94 (0.94-1.01) | 1.33 | 0.76 (0.72-0.97) | 19.2 (19.2-20.3) |
| The update is applied after its callback (40cc21d) | 0.94 (0.94-0.95) | 1.38 | 0.73 (0.72-0.81) | 19.8 (19.4-21.0) |
| A poll ends near the writer (85e7faa) | 0.92 (0.90-1.02) | 1.34 | 0.80 (0.75-0.87) | 18.9 (18.3-19.7) |

Two earlier changes did not hold up when they were measured again. Skipping the handle lookup (2419064) gave 18.9 ns
(16.7-19.2) against 19.8 (19.1-22.5) for one reader, and stays. `PREFETCHNTA` for slots (f614eae) gave a p90 of 1.42 µs
against 1.41, and was removed.

## Comparing within one run

On a busy host, separate runs of one build differed by a factor of two, which hides any gain under 20%. So a temporary build
switched the variant every 2 ms and kept a histogram for each. That resolves about 2%. The median reader's p50, in ns:

| Variant | 10,000/s | 2M/s |
|---|---|---|
| The state is updated before the callback | 1,375 | 1,055 |
| The same, prefetched as soon as `wait` sees the slot | 1,343 | 1,039 |
| **Prefetched before the callback and updated after it** | **1,199** | **959** |
| Not prefetched, and updated after it | 1,183 | 975 |
| No state at all: the limit | 1,103 | 943 |

An instrument that trades rarely is in no cache, and the callback waited for that miss. Now a callback's first query applies
the update, or else its return does, so queries see what they saw before. The callback must be told whether the update is fresh,
which depends on the state only after a feed gap; from then on the old order applies. The gain is 10% on a busy host, and within the noise
on the quiet one. Without the prefetch, readers could not keep up with 10M/s.

These gained 4% or less, and all but the first two were dropped:

- Four single slots before a reader probes for a larger batch. Sixteen cost 5-10% at 256 updates an instant.
- No clock reading between the spins of `wait`.
- Spinning without `PAUSE`; prefetching 2 to 16 slots ahead in `wait`, before a batch or after it. The hardware prefetcher seems to have
  requested those lines already.
- A bitset that lets a quote be stored without loading the state.
- A state of 64 or 192 bytes instead of 128, to use every cache set: 4.6 and 4.9 ns against 5.6 in a loop that does nothing else.

Reading up to 64 slots without first probing the last one tripled p50, to 4.4 µs: the reader follows the writer slot by slot
and delivers nothing until the batch is full.

## The scenario

That last effect was also the scenario's 4.1 µs. A poll kept reading and delivering for 64 updates, which at 10M/s is 6.4 µs,
and the scenario's reader read the clock only after the poll. A program that acts after `poll` would wait as long, so a poll now
ends when the writer is less than four slots ahead. That and the changes above gave 2.4-2.9 µs. The rest was measurement: the
reader now times each callback unless it has a backlog (8b4c121).

The p99.9 was the session's opening, in which 40,000 definitions are a third of the updates. It lasts 12 ms, or 0.24% of the run,
and readers were up to 2 ms behind throughout. A definition cost page faults, a cache miss on the symbol's bucket, a comparison of
symbols for each collision, and an empty state built on the stack. Buckets now hold the upper bits of the hash, and are
prefetched 16 slots ahead. The first attempt prefetched for the slot 8 ahead only, which in this feed is never a definition. With that
corrected and the empty state static (e0e249c), p50 during the opening fell from 330-840 µs to 3-9 µs.

The scenario then had a p50 of 1.02-1.04 µs and a p99.9 of 69-99 µs in three runs, over a floor of 36-66 µs.

## The subscriber's share of a burst and of the highest rate

Two targets were open: half of Aeron's 9.1 µs for 256 updates at one instant, and 64M/s to 20 readers. To bound what any change to the subscriber could gain,
a temporary build had a variant that keeps no instrument state at all. `furlong_fan_out` with 20 readers on the quiet machine, median of three runs:

| Variant | Backlog, one reader, ns an update | The same, 20 readers at 30M/s | 256 at once, p50, µs | The same, timing every 17th callback |
|---|---|---|---|---|
| 7e4c913 | 13.4 | 15.7 | 9.3 | 6.1 |
| **Slots are prefetched while a batch is copied** | 14.2 | 17.3 | 8.8 | 6.0 |
| Slots are prefetched during the callbacks, as in 7e4c913 | 13.5 | 15.7 | 9.1 | 6.2 |
| The look-ahead starts at a backlog of 384 instead of 1,024 | 14.6 | 16.1 | 8.7 | 5.8 |
| `PREFETCHNTA` for slots | 14.4 | 16.6 | 9.3 | 5.7 |
| 4 slots are prefetched after a read, instead of 8 or 16 | 14.4 | 16.9 | 8.9 | 6.0 |
| No state: the limit | 8.2 | 9.5 | 7.9 | 5.3 |

- **The burst.** The median update waits for the 127 callbacks before it, and the benchmark's callback executes `RDTSCP` and updates a histogram. Timing fewer
  of them removes 2.8 µs, and `publish` returns for the median update only after 3.2 µs. The whole state costs under 1 µs, so no change to the subscriber
  reaches 4.6 µs. The guess had been cache misses on the state; on a busy development machine, 100 instruments instead of 40,000 gave 9.7 µs against 10.2.
- **The rate.** A reader among 20 needs 15 to 17 ns, so it could follow about 60M/s. But with 64M/s offered, the publisher reached 38 to 62M/s in every
  variant, also with stateless readers that had no gap. Both sides are short of the target.
- **Prefetching during the callbacks** needed an address difference in an installed header. It is worth 5 to 10% with a backlog, and nothing at 10M/s
  (p50 0.97 µs with it and 0.92 without), so it was removed.
- The 0.08 µs that [was lost at 10M/s](highest-rate.md) is not in the prefetches after a read: 0.92 µs with either count.

Two more changes, in six runs on another quiet machine. Neither is outside the range between runs, so neither was kept:

| Variant | One reader, ns an update | 20 readers |
|---|---|---|
| Unchanged | 14.0 (12.2-17.1) | 15.6 (14.3-18.2) |
| Instruments are prefetched inside the copy loop | 14.5 (12.0-18.7) | 16.4 (15.7-17.5) |
| A quote skips the tests of validity while no instrument is invalid | 15.1 (13.3-16.6) | 14.6 (14.1-16.5) |
| Both | 13.4 (11.9-14.2) | 15.2 (14.0-17.6) |

## A batch that is delivered while it is read

**Problem.** After the [histogram of every update](stale-causes.md), 20 readers at 10M/s had a p50 of 1.41 µs against 1.34 at ff4d157. One run of `same-host` had 1.57 against 0.93.
The stream's digest was innocent, since it runs only with a mirror. So was the second read of an empty socket: `cross-host` had a remote p50 of 18.4, 18.4 and 24.9 µs with it, against
16.7, 17.4 and 23.2 at ff4d157 in the same minutes. The run that had shown 29 µs was not repeatable.

A profile showed readers that were never idle. Each single slot was a whole batch, with a clock reading of 28 ns and about 200 instructions. And a third of a reader's time went to
probes: after four slots it tried 16, paid a cache miss of about 400 ns to learn that they were not written, and took four more. That is exactly the writer's pace, so its lag did not shrink.

Now a reader near the writer appends each slot to an open batch and delivers it at once. Up to eight share one clock reading, and the step of four is gone.

A temporary build switched the variant every 2 ms. Each figure is the median reader's p50 over that of the first row, as the median of three or five runs. The machine was also compiling, so
most vCPUs shared a core, and the first row had 1.5 to 1.9 µs at 10M/s.

| Variant, each by itself unless it says also | 10M/s | 2,000/s | 256 at once |
|---|---|---|---|
| 401649c | 1 | 1 | 1 |
| No histogram | 0.92 | | 0.94 |
| Reads append to one batch | 0.92 | 1.00 | 0.98 |
| Also a short path for single slots, and eight of them between probes | 0.91 | 0.91 | 0.97 |
| **Also no step of four** | 0.83 to 0.89 | 0.93 | 1.00 |
| The same with 60 slots between probes | 0.90 | | |
| The same with eight, and the states trail the callbacks by eight updates | 0.87 | | 1.02 |
| Also the writer prefetches and changes its table 32 updates at a time | 0.94 | | 1.03 |
| No states: the limit | 0.75 | | 0.88 |

The guess that a lag would hide the states' cost was wrong. With 100 instruments it almost vanished, so it is probably the traffic of their write-backs.

### Callbacks before states

The latency by index in a group of 256 showed callbacks 36 ns apart, as with Aeron, and about 1 µs more for each batch of 64: half to copy and validate it, and half to apply its predecessor.

| Variant | 256 at once |
|---|---|
| The bold row above | 1 |
| The prefetches of the first run are spread over the single slots | 0.94 |
| Runs of 16 instead of 64 | 0.95 |
| No states | 0.79 |
| All three, and no prefetch of the states | 0.75 |
| Also no histogram, which then has a clock reading for each 16 | 0.71 |

So behind a short backlog a reader now takes runs of 16, counts them 64 at a time, and leaves up to about 300 delivered updates unapplied, across polls. It applies them when it reaches the
writer or waits, before anything else changes the states, and at the first query of a state. That query does work that would otherwise have preceded it, so it ends no later than before.
A program that queries in every callback gains nothing from it. The states' prefetches stay for that program's sake.

Five alternating runs gave 7.65 µs (7.48-7.77) against 8.21 (8.18-8.50) before, and 6.29 for Aeron. Inside one run, the deferral by itself gained 9%. That is less than the table promised, probably because fewer vCPUs shared a core.

### The scenario

`same-host` stayed 7 to 69% above ff4d157 in nine pairs of runs, most on a busy hypervisor, as did 401649c. Inside one run, no variant of the reader moved its p50 by more than about 5%:
not longer polls, runs of 4 or 8, fewer prefetches, or the histogram's removal. That difference was not explained. The publisher had one new stall, a copy of a struct that waited for the previous slots'
stores, with 3% of its samples. With that removed, and a quieter hypervisor, four pairs gave 0.91, 1.22, 0.99 and 0.93 µs against 0.99, 0.95, 1.03 and 1.01.
