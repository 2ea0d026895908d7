# Feed files and recordings

## Checking before publishing

A bad row must stop the publisher before anything wrong is published, and CSV decodes at 2 to 4M rows/s, far below a 10M/s
burst. So a replay decodes the whole file into memory first, and only `convert` streams. The binary file is checked at
open as well, which also faults its pages in, so that no page fault lands inside a measured burst.

The first version, on one core of a shared 32-vCPU machine, single runs:

| Input | Updates | Open for replay | `convert` to binary |
|---|---|---|---|
| CSV, 29 updates | 29 | | Under 10 ms |
| CSV, real ticks of two symbols, 40 MB | 698,389 | 0.29 s | 0.35 s |
| CSV, 40,000 symbols, 513 MB | 10M | 7.2 s | 7.4 s |
| DBN MBP-1, 800 MB | 10M | | 1.5 s |
| The same with zstd, 60 MB | 10M | 2.5 s | 2.9 s |
| Binary, 4.8 GB | 100M | 0.66 s | |
| Generator | 100M | | 10.3 s, of which 7.4 s in the kernel |

## Faster CSV

CSV was the slowest input, and its time was spread out: about 30% in the symbol table's lookup, 29% in libcsv and its
callback, 14% in decimals. Each change was built alone on the first version. Times are of `feed_bench` opening a file
for replay, as the median and range of 5 alternating runs on a busy machine; instructions are from callgrind, on 200,000
generated rows.

| Change | 2M rows, 40,000 symbols, ms | 698,387 real ticks, 2 symbols, ms | Instructions |
|---|---|---|---|
| None | 1,094 (1,029-1,908) | 268 (235-367) | 1,013M |
| A flat symbol table in huge pages, not `unordered_map` | 902 (791-1,222) | 245 (234-379) | 1,000M |
| A row without quotes is split in place, not by libcsv | 932 (764-1,143) | 265 (186-282) | 608M |
| Decimals in one pass, not three | 1,528 (975-2,165) | 228 (219-305) | 928M |
| The decoded file in a deque, not in growing vectors | 1,637 (969-2,320) | 294 (251-404) | 1,021M |
| All four | 738 (503-962) | 170 (136-239) | 518M |

The noise exceeds most single steps, so only the instruction counts and the last row are firm. The deque saves no
instructions. It was kept for memory: with 5M rows the peak fell from 606 to 501 MB, of which 255 MB is the mapped file,
and the time in the kernel from 0.50-0.69 to 0.23-0.32 s. The flat table alone still missed the cache once a row, 32% of
the profile, which is why it is in huge pages. libcsv still parses every row that has a quote, and a test compares the two
on random rows. Decoding on several threads was not tried: a quoted field may hold a line break, so a split point is not
known without parsing.

## Unusual CSV files

Of 66 ways in which people and spreadsheets save the same CSV, 30 gave the same result, 34 a message with the line, column
and value, and 2 the different result that their change implies (an emptied price; no rows). Two inputs that parse as
numbers are refused on purpose: `1.38E+18` as a time, where a spreadsheet has dropped digits, and `1.000` as a size,
which may be a thousand. libFuzzer with ASan and UBSan ran each of the five parsers for 4 minutes (2 to 10 million
inputs each) and found nothing. The seeded mutation test fails when update validation is removed from the binary or the
datagram parser.

## What a recording stores

The alternative was to record straight into the binary feed file. That file has a record count, which a killed recorder
never writes, and no place for epochs, freshness or status. A recording is instead a log of the reader's callbacks, with
no count and no trailer, so every prefix is valid; the test replays every byte prefix of one. A snapshot stores only the
changed instruments, because a recorder that was lapped by a slow disk should not write more. The replay keeps the table
and restates all of it after the feed gap.

The hard part was validity. A definition makes status and volume valid only in a session that has had no feed gap, and
the replay's history of gaps differs from the original's: a lap adds one, and a recorder that starts late misses some.
So a definition entry carries the resulting `valid_fields`, and the replay inserts a gap or a restatement to match. The
property test runs random laps, feed gaps and epochs against a real segment, and compares every valid field.

## Keeping up with 10M/s

That is 640 MB/s. Runs of 6 s had no gap, which was misleading: they reused memory that an earlier file had just freed.
`dd` into memory that the virtual machine had never touched wrote 450 MB/s.

| Writing method | Raw writes, warm memory | Recording 22 s at 10M/s (one run each) |
|---|---|---|
| Page cache | 4.8 GB/s, longest stall 1 ms | 40 gaps; 177M of 220M updates |
| Page cache, with `sync_file_range` every 4 MB and `POSIX_FADV_DONTNEED` 128 MB behind | 3.3 GB/s, 1 ms | No gap; 220M updates; 76% of a core |
| `O_DIRECT`, 1 MB writes | 1.8 GB/s, 8 ms | Not built: it needs padding for each 10 ms flush and a fallback for other filesystems |

The second was chosen. It also keeps a recording from filling a trading host's memory. A delta encoding would cut the
bandwidth, but no longer has fixed offsets for other tools to read, and was not needed.
