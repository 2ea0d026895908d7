# What readers poll, and how slots are stored

The first ring followed the design: the writer stores a batch of slots and then a cursor, and readers poll the cursor. With
20 readers at 10M/s its p50 was 2.4-3.2 µs against a target of 1.5. Two thirds of that was the publisher's own latency:
the writer was waiting for cache lines.

Figures are from a quiet 32-vCPU AMD EPYC guest, with 20 pinned readers at 10M/s unless stated. They are the median
reader's, as the median and range of three alternating runs. A cache line takes 55 ns between cores that share an L3
and 225 ns between others, and the hypervisor decides which vCPUs do.

## The ring alone

`ring_probe run_ms=200 VARIANT...` (bench/ring_variants) is a ring with no table, no freshness and one switch for each choice.

| Readers poll | Stores | Variant | p50, µs | p90, µs |
|---|---|---|---|---|
| The cursor, committed for each batch | Ordinary | | 1.78 (1.76-2.02) | 2.43 |
| The cursor, at most every 0.5 µs | Ordinary | `commit_ns=500` | 1.20 (1.07-1.52) | 1.97 |
| The same, 1 µs | Ordinary | `commit_ns=1000` | 1.34 (1.33-1.39) | 1.71 |
| The same, 2 µs | Ordinary | `commit_ns=2000` | 2.02 (2.00-2.03) | 2.59 |
| The cursor, with a reader backoff | Ordinary | `backoff_ns=500` | 1.92 (1.74-2.11) | 2.66 |
| Four copies of the cursor | Ordinary | `cursors=4` | 2.02 (1.98-2.05) | 2.91 |
| A new cursor line for each commit | Ordinary | `rotate=1` | 34 | 52 |
| The cursor | Consecutive slots in different pages | `scatter=2` | 1.38 (1.34-1.50) | 2.03 |
| The cursor | The same, owned 16 slots ahead | `scatter=2,own_ahead=16` | 1.26 (1.12-1.31) | 1.81 |
| The cursor, at most every 0.5 µs | The same | `scatter=2,own_ahead=16,commit_ns=500` | 1.02 (0.98-1.07) | 1.33 |
| The cursor | Non-temporal, then a fence | `store=2` | 1.90 (1.84-1.97) | 2.37 |
| The next slot | Ordinary | `poll_slots=1` | 1.52 (1.46-1.87) | 2.46 |
| The next slot | Non-temporal | `poll_slots=1,store=2` | 1.44 (1.39-1.44) | 2.18 |
| The next 4 slots; up to 16 are copied before the first is delivered | Non-temporal | `poll_slots=4,store=2` | 1.38 (1.38-1.41) | 2.14 |
| **The next 4 slots; each is delivered at once** | **Non-temporal** | `poll_slots=4,store=2,read_batch=1` | **0.62** (0.60-0.62) | **0.83** |
| The same | Non-temporal, scattered | `...,scatter=2` | 0.71 (0.68-0.72) | 1.10 |

- A cursor costs a reader two misses in sequence, and costs the writer the invalidation of 20 copies at each commit.
  Committing less often trades that for waiting; the best interval is 0.5-1 µs, and it needs a timer.
- A reader's hardware prefetcher takes the lines that the writer is about to fill. Scattering the slots defeats it and
  gains 0.4 µs by itself. This is the interleaving of Firedancer's mcache ([prior art](prior-art.md)).
- A non-temporal store does not wait for ownership, so it does not matter who holds the line. Alone it gains nothing,
  and neither does polling slots or prefetching them. Together with immediate delivery they reach the time of one line to
  20 readers, 0.57-0.60 µs ([rooflines](rooflines.md)). Scattering then only hurts.

The design had said that polling the next slot is worse than a cursor. That is true of ordinary stores only.

## In the product

`bench/local/compare`, through the public API:

| Build | p50, µs | p90, µs | Publisher's p50, µs | Unpaced writer, 20 readers |
|---|---|---|---|---|
| Cursor (d5cddca) | 2.40 (2.40-3.01) | 8.5 (7.7-22) | 1.60 | |
| Cursor, the last commit with it (ae245fa) | 3.20 (2.56-7.10) | 21 (19-56) | 2.21 | 13M/s (11-34) |
| Slots and non-temporal stores (69e3edd) | 0.96 (0.95-0.98) | 1.53 (1.50-1.60) | 0.09 | |
| 635bcdb | 0.95 (0.95-0.96) | 1.36 (1.33-1.39) | 0.09 | 56M/s (45-60) |
| 635bcdb with `movdqa` for `movntdq` | 2.50 (1.44-2.88) | 1,290 (9-6,360) | 1.82 | 11M/s (10-11) |
| 635bcdb with no lag between ring and table | 1.01 (1.00-1.01) | 1.46 (1.39-1.50) | 0.15 | |

With ordinary stores the readers set the writer's rate, which also breaks P3: the writer would speed up when they stall.

## What it costs

- Non-temporal stores are unordered, and a fence for each slot would wait for memory. So each word carries a lap tag and the
  writer fences once a lap ([the format](../docs/segment-format.md#reading-safely), [its checks](checking-shared-memory.md)).
- Every slot goes through memory. At 10,000 updates/s ordinary stores are faster: p50 0.83 µs (0.78-0.94) against 1.10
  (1.09-1.14). Switching by rate would be a second path whose wrong state is the collapse above, and bursts begin
  without notice, so there is one path.
- The writer cannot read its slots back cheaply, so it keeps the last 256 records in private memory for the table.
