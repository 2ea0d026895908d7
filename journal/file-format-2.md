# Version 2 of feed files and recordings

## The problem

At 7e4c913 a flipped bit in either binary format replayed as a price, a recorded 3 s outage replayed as live, a day was one file of
64 bytes an update, and CSV and DBN were decoded into memory. The new tests for the flipped bit, the outage, parent symbols, venue
trades, the consolidated publisher and skipped records fail against that commit's library, and its `convert` accepts a reversed CSV.

## One format

A recording is now a feed plus five kinds of marker, and a snapshot is the updates that rebuild the state. So one writer, one reader
and one state table serve recordings, feed files, keyframes, ranges, the refresh cycle and scripted tests, and no file depends on
`InstrumentState`. That paid off at once: invalidations and user-defined kinds changed the struct and needed no change of format.
The cost is that a snapshot holds every instrument, and no value of an invalid field.

An index in a trailer was the first plan for seeking. A recording in progress, or a killed one, has none, so a second mechanism would
have been needed. Bisection needs neither: a block header's checksum is seeded with its offset, so a header can be recognized anywhere,
and it names its keyframe. 10 ms from the middle of 630 MB took 0.10 to 0.40 s, mostly to write the 40,000 instruments' state.

## The encoding

Thread CPU time for each update in blocks of 4,096, on a busy development machine whose speed varied about twofold between sets.
Compare times only within a set; sizes are exact. "Generated" has 40,000 instruments, and "real" is the BAC and IBM ticks.

| Set | Encoding | Generated, bytes | Encode, ns | Decode, ns | Real, bytes |
|---|---|---|---|---|---|
| 1 | 48-byte rows, zstd 1 | 20.1 | 256 | | 5.2 |
| 1 | Differences, with a length and a decimal exponent for each value, zstd 1 | 6.1 | 146 | 62 | 1.6 |
| 1 | The same with one exponent for each column | 6.1 | 105 | 56 | 1.6 |
| 1 | Byte planes with exceptions, zstd 1 | 7.2 | 108 | 52 | 2.0 |
| 2 | Planes, Huffman coding only | 9.0 | 54 | 26 | 2.6 |
| 2 | The exponent's choice counts exceptions | 6.3 | 47 | 30 | 2.6 |
| 2 | Also prefetching the history (chosen) | 6.3 | 47 | 23 | 2.6 |
| 2 | The chosen planes with zstd 1 | 5.6 | 73 | 28 | 2.1 |
| 2 | The chosen planes with no entropy coding | 11.2 | 25 | 10 | 7.1 |

Plain zstd meets 12 bytes on the real ticks, but not 10M/s. Two guesses were wrong. Planes were expected to halve the time by
vectorizing, and gained nothing alone: 60% of the time was zstd, which looks for matches in low-entropy bytes. They did make it cheap to
turn that search off. And the 9 bytes were taken for the planes' cost, until a dump of one block showed the id column with exponent 1
and 4,086 exceptions: a tenth of the ids are multiples of ten, and nothing charged for the rest.

## Recording

`bench/feed/measure-recording`, on the quiet machine, three runs each of 586b605 and 2efd2c2, both before the exponent fix:

| Feed | Bytes an update | Runs with a gap |
|---|---|---|
| Real ticks in 2.5 s | 2.7 | 0 of 6 |
| 2M/s with 10M/s bursts, 4 s, a part each second | 10.9 | 0 of 6 |
| 10M/s for 6 s, a part every 2 s | 10.5 | 1 of 6 |

The run with gaps was the only one in which the host took the virtual CPUs away (1.9 s). A steady 10M/s takes 1.25 cores, against 0.76
for version 1. After the fix, the burst feed takes 7.1 to 7.4 bytes, with no gap in three runs on the busy machine.

A nearly idle stream misses the size target: the real ticks at their own pace (52 updates in 12 s) took 61 bytes each, because a block is
cut every 10 ms. That is 23 MB a day, and was preferred to losing more at a kill.

## Staleness

Status callbacks alone were not enough. A paused recorder hears "stale" only when it resumes, or never, if the next slot is fresh. The
recorder therefore compares its deadline with the clock before each poll, and dates the marker back. For version 1, a stale entry followed by
a backlog in the same poll is dated back to the previous entry. The refresh cycle had to pause too, or it kept the replay live.

## Inputs

| 20M updates, busy machine | Peak memory, MB | Rate, M/s |
|---|---|---|
| 1.1 GB of CSV through zstd and a pipe, converted | 30 | 2.0 |
| That CSV, played | 87 | 3.0 |
| A version 2 file, played | 83 | 27 |

Bounded memory costs speed: a long CSV used to play from memory, and a binary file from a mapping. Spooling to a temporary file was
rejected, because a day would need terabytes. gzip goes through zlib's `gzread`, which also reads plain files and pipes, and verifies
the CRC. Of 138 ways to save two sample CSVs, none was misread or crashed; 45 were refused with the cause.

Sorting a reversed CSV would need memory or a second pass, which a pipe does not allow, so it is refused. Refusing every decrease would
reject real files and `convert`'s own output. What remains undetectable: a row less than 1 s out of order is either jitter of the source's
clock or a wrong order, so it plays with a warning; a CSV cut inside its last number; and damage in a file of release 0.1.
