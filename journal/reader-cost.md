# What a reader costs

## A reader of every instrument

With a backlog it took 10 ns an update, and 6.3 with `updates_only`, against a probe's 3 to 5. Three changes:

- It validates eight slots at a time with `read_records`, and then binds and prefetches in a loop over its copies. That replaced a pass that peeked at the next batch's slots for the prefetches.
- The search for the next expiry check is one unsigned comparison for each update.
- `apply_update` is inlined into the loop over a batch. GCC had left it a call, which was a third of the reader's time.

`update_cost`, ns an update, three alternating runs. The machine was overloaded, so both builds are about 1.5 times slower than on an idle one.

| Build | Single updates | Events of 10 | `updates_only` | Also spans |
|---|---|---|---|---|
| Before | 14.9 to 16.2 | 17.1 to 17.6 | 9.6 to 11.1 | 10.4 to 11.8 |
| The first two changes, in other minutes | 11.3 to 12.1 | 9.5 to 13.9 | 4.5 to 7.1 | 4.7 to 4.8 |
| All three | 9.4 to 12.2 | 12.2 to 13.8 | 6.9 to 7.5 | 8.3 to 8.8 |

The third change's own gain is within that noise.

After its first feed gap, a stream had tested each update's validity forever, and an unsequenced feed begins with one. The check of the segment now ends that once no instrument is invalid.
Seven alternating runs on the same machine, as minimum, median and maximum:

| Build | Single updates | `updates_only` | Also spans |
|---|---|---|---|
| Before | 11.0, 16.6, 18.5 | 9.5, 9.9, 12.1 | 6.8, 8.8, 12.5 |
| The three changes | 10.9, 11.8, 14.8 | 5.3, 8.0, 9.0 | 6.1, 8.8, 10.0 |
| Also no test of validity | 8.5, 9.4, 10.9 | 4.9, 6.7, 7.2 | 5.0, 7.2, 9.4 |

What remains is the table, for about 3 ns, and in equal parts the copy with its check, the loop over the copies, and the callbacks' loop.

## A host of `full-scale`

Ten hosts of that scenario on six CPUs, profiled over the workload only. Thousandths of a core for each host, at 2.96M updates/s:

| Work | Before | Note |
|---|---|---|
| 19 filtered readers: the scan of the id index | 67 | 1.2 ns a key |
| Their copies of slots, and their states | 22 | |
| Their wake-ups: the kernel, and cold code | about 70 | 37 µs for each of 1,900 a second |
| Their check of the segment every 10 ms | 11 | It replayed up to 512 records, twice |
| The scenario's callbacks and records in them | 30 | |
| The reader of every instrument | 80 | 23 of it in the scenario's callbacks |
| The receiver | 121 | |

The check now takes the checkpoint of a busy stream as it is, which left 2 of the 11.

The scan resisted again. Each reader switched between four variants every 16 wake-ups, so they share one run. Thousandths of a core, for a quarter of the time each:

| Variant | Wake-ups every 10 ms | Every 0.8 ms |
|---|---|---|
| The gather, with keys prefetched 2,048 ahead | 17.3 | 29.3 |
| The prefetch distance grows with the backlog, so that few unwritten lines are fetched | 18.6 | 30.2 |
| AVX-512 word permutations over the bitmap folded to 8,192 bits, then an exact test | 18.2 | 32.1 |
| Both | 19.5 | 32.5 |

Half of the scan's samples are on the gathers, but removing them gains nothing, so they wait for memory: the index's lines and the matched slots, each of which also misses the TLB.
Only an index that a reader need not read whole would help, and each writer would pay for it.
