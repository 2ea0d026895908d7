# Eight slots at a time, and what the table still costs

After [the last work on the writer](table-cost.md), an update cost it 9 ns with a core to itself and 15 ns on a shared one, against 2.6 and 4 for the stores alone.
A shared core is the usual case on these guests, and there the count of instructions decides: 85 for the slot and the prefetches, and 50 for the table.

## Method

Separate runs differ by a factor of two. So each variant was built as a shared library, and one process ran them in turn, 31 times, with `writer_cost`'s workloads.
A ratio is the median over those rounds against 8daf250, and a range covers three runs on different CPUs of a busy Zen 5 guest.

## Each change

| Change, each added to those above | Zipf ids, 130 a commit | 1.5M uniform ids | 11 user kinds | With a refresh cycle |
|---|---|---|---|---|
| Groups of eight slots in AVX-512, which also prefetch the rows | 0.86-0.88 | 1.05-1.30 | 1.74-2.00 | 0.90-0.97 |
| The table's loop prefetches instead, 64 records ahead | 0.80-0.82 | 0.74-0.88 | 0.87-1.05 | 0.88-0.94 |
| A run with definitions ends after eight plain updates, and prefetches the next ids' rows | 0.80-0.82 | 0.74-0.86 | 0.86-1.03 | 0.82-0.86 |
| The same code without AVX-512 | 0.96-1.04 | 0.88-0.90 | 0.82-1.10 | 0.98-1.00 |

- **Groups.** [A slot in one register](table-cost.md#what-failed) had gained nothing, because its checksum still took a reduction across the register. Eight slots share one transposed
  reduction, one multiplication and one test of the top bits. The ring alone now takes 2.4 ns, which is the time of its stores. A group with a negative word takes the old path.
- **Prefetches.** The faster ring loop made large tables slower. Its prefetches came in a burst, and the processor probably dropped some. In the table's loop they are evenly spaced, and overlap its work.
  The ring's loop no longer knows the table, which a second writing thread will need.
- **Reading.** `LapView::read_records` validates groups in the same way. The two loads of the last slot's version stand for all eight. The first slot's would not do: a successor may have
  rewritten a later one. The memory-model test finds a wrong record if any of the four orderings that this needs is weakened.
- **Admission** checks eight headers at a time: 0.65 ns an update in batches of 256, against 1.05.
- **Small commits** of two to four updates first became 12 ns slower, through a copy of the accessor that waited for store forwarding. They now cost what they did, and a single update 0.93 to 0.96 of it.

Without AVX-512 only large tables and definitions gain. Groups of four slots in AVX2 were not tried.

## An instrument's other data

The three runs' medians, in ns an update. The slower ones shared their core.

| Workload, 40,000 instruments | 130 a commit, before | After | One a commit, before | After |
|---|---|---|---|---|
| Zipf quotes and trades | 15.4, 15.5, 10.3 | 12.3, 12.1, 8.4 | 21, 28, 26 | 20, 27, 24 |
| The same, in rows with 11 user values | 19.5, 20.5, 13.2 | 14.6, 15.6, 9.3 | 36, 35, 26 | 30, 29, 21 |
| Uniform ids, 1 user kind | 19.0, 11.5, 19.0 | 15.3, 10.4, 15.6 | 33, 20, 26 | 30, 17, 25 |
| Uniform ids, 11 user kinds | 22.4, 20.4, 17.9 | 18.1, 16.6, 17.2 | 39, 39, 33 | 32, 26, 28 |
| Repeated definitions, uniform ids | 26.1, 28.4, 20.0 | 27.9, 28.8, 18.4 | 107, 81, 80 | 59, 51, 44 |

An update executes the same instructions with 11 kinds as with one. The difference that remains is that of cache misses in a table of 20 MB instead of 8. The writer takes at least 55M
such updates a second, where 27ef8a3 stopped at 3.4M, and 34M repeated definitions, against 7.5M. A single definition of a random id still waits for its row, since its slot depends on it.

## The table

It is now two thirds of the writer. A probe put other designs behind the same ring. Its figures include a generator of 1.7 ns, and are from shared cores:

| Design | ns |
|---|---|
| No table | 4.2-4.5 |
| Only the prefetches of both copies | 5.5-6.5 |
| Two copies of the slot, with no checksum, log or seqlock | 8.0-8.8 |
| The private copy alone, without those | 7.3-8.5 |
| The product's stores and checksum, without most of its tests | 10.7-12.5 |
| Without a branch between quotes, trades and user values | 11.1-12.9 |
| The new value's checksum terms computed in groups, with the other terms kept in the private row | 11.4-12.1 |
| The entry's first line in one register | 10.6-11.7; 18 for one instrument |
| The product's loop, before this work | 12.6-14.2 |

So a table that keeps the private copy, the checksum and the undo log is within 2 ns of the best that was found. One that gave up all three would save another 3 to 4 ns. None of the
designs changes whether [a target](drain-rates.md) is met, so the table still detects and repairs damage.

## What failed

| Tried | Result |
|---|---|
| The branch-free update in the product, with a rule for each kind | 0.91-0.94 against 0.86-0.88: its extra loads cost more than the mispredictions |
| The private copy at an odd line, to use the other cache sets | 1.6 to 2 ns slower |
| Ring and table interleaved every 8 or 16 records | No gain, or up to 2 ns slower |
| A lag of 128 records | No consistent change |
| The table's loop compiled for AVX-512VL and BMI2; without its log | 1 to 4% each |
| Decoding straight into slots | Not built. The ring stage reads its updates from the L1 cache, and already takes only the time of its stores. A frame must also be known to be well formed before readers see its first slot |
