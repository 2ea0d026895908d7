# Books by price level

## The problem

Ten levels as user-defined kinds had no room for an order count, and a new best level rewrote all ten. Whole events were [solved already](feed-events.md).
A book must stay exact when the refresh cycle repeats it, when a replay runs over a table copy, when a loss cuts its updates, and when a second handler, which started at another time, continues the stream.

## What an update names

These were compared by reasoning, and only the last was built.

| Option | Updates for a new best level | Why not |
|---|---|---|
| A rank, with absolute values | 10 | The present cost |
| A slot, which the handler assigns, and the reader sorts | 1 | It would have reused the user values unchanged, at one cache line an update. But slots depend on the handler's history. A restarted handler, or a standby that applies its retained updates to the stream's table, would overwrite the wrong level, and nothing could notice |
| A slot, which the publisher assigns | 1 | The standby's comparison, continuation and every file would need two forms of an update |
| A rank, with insert, change and delete | 1 | A repeat is wrong, and nothing keeps the levels sorted |
| **A price** | 1 | Chosen. It depends only on the book, a side is sorted by construction, and a repeat of the last update changes nothing |

An insertion into a full side drops the worst level, so the depth must be the feed's, and not the table's: a reset states it, and the state keeps it in a byte that was reserved.
A removal takes two updates if another level enters. A handler that forgets that one, or sends levels from beyond its depth, makes a wrong book that no rule can detect. `emit_book_changes` exists so that none has to get it right.

## What keeps it exact

| Hazard | Rule |
|---|---|
| A loss | Only a reset sets `kBookValid`, which a feed gap clears like any other bit |
| A restatement that is cut, or has wrong flags | The reset counts the levels that follow, and the book is not fresh before the last. The count is in the row, so snapshots, recordings and ranges keep a restatement that is in progress |
| A refresh hides a good book | Its updates have `kRefreshInEventFlag`, so a reader takes them as one event |
| A replay over a copy | User values are replayed whatever the entry's sequence. With eviction that is wrong for levels: an old insertion drops a level that no later update restates. So `read_entry` copies the book under the entry's version and checksum, and `replay_update` has both rules, in place of four copies of the old one |
| A writer dies in a shift | It logs each element that it overwrites. The log did not fit the header (4,608 of 4,096 bytes), and is a region that only streams with books have |
| Merged CSV files | The overlap filter may play a row twice, which is the same hazard. A book follows one file |

The book row follows the user values in a table's row, and `UserValueTable` carries both, so the snapshot, standby and backtest paths changed by a line or two each.
CSV and the NumPy rows reuse `price`, `size` and `volume`. A new column would have changed the header of every CSV, because the writer cannot know that a book will come.

## Wire and files

The payload has the size in its second word and the order count in its third, which is where a trade has its size and details. A level is then a compact row: a trade with the attribute "no bid", which no trade has.
That adds about ten vector operations to each of the encoder and the decoder. A payload of one `BookLevel` would have made each change of an order count a 10-byte exception in a file's column.

## Cost

`book_cost`, in ns, on a Zen 5 guest whose other CPUs were compiling. Quotes took about twice as long as on an idle one. Two alternating runs, with 40,000 instruments and ten levels:

| Variant | Writer | Reader | Query |
|---|---|---|---|
| No books | 17, 17 | 15, 15 | |
| **Loops that stop at the level and at the side's end** | 61, 66 | 42, 42 | 117, 110 |
| Loops over the whole side, without a branch on the data | 66, 72 | 40, 42 | 105, 112 |
| Also prefetches for every kind, and an unrolled copy in the query | 70, 71 | 40, 42 | 100, 99 |

The guess that mispredictions dominate was wrong. A fifth of the writer's samples are on its prefetches, which cover both copies of a side, and the rest is spread over seven stores for each moved level.
Unsorted slots would store one level an update, and move the sort into each query; that was not tried.

A reader of all 40,000 books that is lapped at 10M updates/s (`lapped-reader --set cluster.book_depth=10`) was live again after a median of 37, 33 and 41 ms, against 4 without books. That includes the scenario reader's digest of every book.
Prefetching the book in the snapshot's replay gave 34, 30 and 35 ms. Huge pages for the private books, tried through glibc's tunable, saved at most 2 ns an update and 9 of the first snapshot's 23 ms, and were left out.

| Other figures, on the same busy machine | Result |
|---|---|
| A packed frame: generated books; the MBO file of ESH4; generated quotes | 10.0; 9.0; 8.6 bytes an update |
| A binary feed file: generated books, with their opening; ESH4; generated quotes | 7.1; 6.6; 6.1 bytes an update |
| `get_fresh_book`, 100 and 40,000 instruments: C++; C | 65 and 110; 117 and 165 ns, of which the clock takes 23. The C call has since lost one of its two copies |
| `get_fresh_book` in Python; `get_fresh_quote` | 2.0 to 2.2 µs; 0.3 µs |
| `furlong convert` of 77,517 MBO records; of 5M book updates to CSV and back | 0.05 s; 2.0 and 2.4 s |
| A backtest of generated books; of quotes | 5; 13M updates/s |

### A side in registers

`bench/tail/time-stages` showed that the publisher's thread was the limit in a burst: the slowest updates waited in the feed's socket, longest at the burst's end. So a level update now rewrites its whole side with AVX-512 masks (`BookSide`).
`book_cost` with ten levels on an Emerald Rapids guest, in ns. Each row is the faster of two runs, since a busy sibling thread costs every variant 40%.

| Variant | Writer, 100 instruments | Writer, 40,000 | Reader, 100 | Reader, 40,000 |
|---|---|---|---|---|
| No books | 10 | 14 | 12 | 14 |
| Loops | 46 | 62 | 35 | 40 |
| The whole side in AVX2, two levels a step, one run | 49 | 64 | 38 | 43 |
| AVX-512 masks | 34 | 54 | 31 | 44 |
| Also no mask for half a register, because a masked store is not forwarded | 33 | 54 | 29 | 38 |
| **Also a prefetch without a branch on the kind** | 32 | 47 | 30 | 36 |
| The same with `prefetcht1`; within the noise, and not taken | | 45 | | 37 |

AVX2 has no mask registers, so it took about 300 instructions and spilled its counters. A processor without AVX-512 keeps the loops, and gains only the prefetch.

With one publisher, one receiver and a reader for each, the local p99.9 of `depth-of-book` was 3.4 and 7.8 ms before, and 0.40 and 0.38 ms after. Those runs did not alternate, and the machine's other CPUs were compiling.

## The scenario

The aim is a p99.9 within 1.5 times that of `deployed`. `depth-of-book` alternated with it four times on 32 cores, without a violation and at 11.5 to 11.9 bytes an update. The worst reader's p99.9 from the arrival, in µs:

| The machine's wait for its host's CPUs, s | Local, quotes | Local, books | Remote, quotes | Remote, books |
|---|---|---|---|---|
| 26 | 1,385 | 81,655 | 1,064 | 461,309 |
| 42 | 9,496 | 20,575 | 54,614 | 204,937 |
| 12 | 10,574 | 3,262 | 17,371 | 64,295 |
| 0.3 | 161 | 2,597 | 203 | 2,690 |

The first run left 1.1M updates undelivered. These runs had a fault of the harness: each sampled book was a write call in the reader, 30,000 times a second in a burst.
The readers of a scenario with books now store their records through a mapping. With one host, three readers and that fault, two runs had 167 and 680 µs against 58 and 339.

One run on an idle Zen 3, also with that fault, held 10.17M updates/s and delivered everything. Its p99.9 was 32.7 ms locally and 32.8 ms remotely, against 103 and 505 µs for quotes.
Equal figures suggest that the publisher falls behind in a burst, but that was not traced. [The release's figures](figures-0.4.0.md#scenarios-without-a-counterpart) have the runs on an idle machine since the correction. The one-host form ran three times on a busy one:
its p99.9 of 3.6 to 3.7 ms was that machine's, since quotes had 3.6 to 6.7, and its median was 2.0 to 2.4 µs against 1.1.

If the writer is the limit, the first things to try are unsorted slots in the table, and a table that trails the ring by a whole burst.

## A stream without books

Each change alternated three times with its parent.

| Measure | Before | After |
|---|---|---|
| `writer_cost`, Zipf, 36 a batch, ns | 13.7, 19.8, 13.7 | 13.5, 20.0, 13.6 |
| `update_cost zipf`, publisher, ns | 14.5, 14.4, 14.5 | 14.4, 15.2, 15.3 |
| The same, subscriber, ns | 13.6, 13.7, 14.1 | 13.5, 14.0, 14.2 |
| `codec_bench`, encoding, ns | 10.0, 10.1, 9.9 | 13.3, 10.3, 10.1 |
| The same, decoding, ns | 7.3, 7.0, 7.1 | 6.9, 5.6, 5.5 |
| `backtest_bench`, M updates/s | 13.6, 13.7, 12.6 | 15.3, 14.4, 12.3 |
| The same with 1,000 updates, ms | 60, 51, 51 | 38, 35, 33 |

The differences are within this machine's noise, which would hide about 1 ns. The last two rows also include the other changes in between.
A backtest's rows have room for every level, because a file does not say in advance whether it has books. Its writer touched 88 MB of them at the start instead of 42, until that was limited by size.
