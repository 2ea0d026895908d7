# Adding a symbol to a running subscriber

A subscription was fixed at construction, so a program that needed one more symbol built a second subscriber. The target was an addition in
100 µs, with the other instruments live throughout.

## Two problems

**The segment has no index of symbols.** Finding one in its table is a cache miss for each of 40,000 entries.

| Option | Result |
|---|---|
| Take the ordinary snapshot again | Not built. It reads every entry's symbol, and skips the other instruments' pending updates, which is a gap |
| A hash table in the segment | Not built. It is one more shared structure that must survive a writer's death, for a rare operation |
| A private hash table of all symbols | Not built. Over 1 MB in each of 20 readers, most of which never add a symbol |
| **Four private bytes an id:** a 16-bit hash and the first two characters | A filtered subscriber sees every symbol anyway, in its first snapshot and in definitions. It also serves prefixes |

**The table is not at the reader's position.** An entry can be behind the reader, or milliseconds ahead of one with a backlog. Installing it at
once would count trades twice. Letting the ring bind the symbol is wrong too: a refresh cycle's definition looks like a new instrument, whose volume
is a valid 0. Skipping updates by each entry's sequence would add a load and a branch to every delivery.

So the candidates are copied aside as of the cursor, by the same `copy_table` as any snapshot. Once the reader has passed that position, the copies
replay the few records in between and enter the table. The slot loop did not change. If a definition on the way alters the set of candidates, the
attempt is repeated after 100 µs, so a prefix that is added during a session's opening can wait for the opening's end.

## Each change

`bench/clients/run.py --symbol-counts 1000 --readers cpp-subscribe cpp-prefix`: 10M/s over 40,000 instruments, on a busy development machine. The
time is from the removal of the previous addition to the snapshot callback of the next. p50 in µs; the first row is one run, the others median and range
of three.

| Build | One symbol | A prefix of 111 symbols |
|---|---|---|
| Two bit tests for each id; `copy_table` asks about each id | 98 | 257 |
| A vectorized range test rejects 128 ids at a time | 41 (40-43) | 192 (187-199) |
| `copy_table` goes straight to the next candidate | 15 (15-16) | 163 (108-174) |

The guess was that a loop over 40,000 integers costs little beside the cache misses. The two loops were 85% of the time. The benchmark's symbols are
decimal numbers, so each prefix shares its first two characters with 1,111 of them and copies ten times what it needs.

The last build on the quiet machine, median of three runs, in µs:

| Addition | p50 | p99 |
|---|---|---|
| One symbol, C++ | 9.0 | 28 |
| One symbol, C | 9.8 | 30 |
| One symbol, Python | 17 | 44 |
| A prefix of 111 symbols, C++ | 106 | 174 |

The fingerprints first cost subscribers that never add anything. Each snapshot rewrote those of all bound ids, and a lapped reader of 400 symbols recovered in
294 µs against 240 at 7e4c913. Rewriting only those that the snapshot had to look up gave 268 against 266 (medians of five alternating runs, busy development machine).

## What the random histories found

The property test adds and removes symbols and prefixes between laps, symbol moves and epoch changes. It found two bugs in 800 seeds, and then none in 20,000:

- If a gap's snapshot completed an addition, an instrument with no update in its epoch was not listed as changed. Its sequence was 0, like that of the empty state.
- An instrument that a failed snapshot had marked as changed was still listed after its removal.

It also fails within 50 seeds if the copies skip their replay, do not wait for the reader, or ignore a definition on the way.

## A prefix in a universe of 1.5M instruments

Both directions made the subscriber stale at the default `max_age` of 1 ms. `clients_prefix_cost` replaces one prefix by the next at 2M updates/s. A letter has 57,693 instruments.
Two runs of each build on a busy machine, in µs:

| Build | Longest poll: 85 instruments | 2,219 | A letter | Removal of a letter | Changes with a stale period, of 14 |
|---|---|---|---|---|---|
| 8daf250 | 1,040 to 1,610 | 1,080 to 1,210 | 12,100 to 84,200 | 2,670 to 3,200 | 14 |
| Additions in ranges of ids; the hash table is rebuilt in steps | 215 to 330 | 11,100 to 13,800 | 130 to 7,500 | 760 to 1,530 | 12 |
| Also small pages for what a step touches, and a removal that touches no state | 290 to 310 | 460 to 480 | 140 to 540 | 340 to 520 | 0 |

- **Ranges.** Each step is the earlier addition, for as many candidates as take an eighth of `max_age`. The table follows the prefix for the ids below the end of the last range,
  so a definition there binds as usual, and one above it is left to its range. The steps take at most half of the time, and a letter takes 30 to 45 ms in all.
- **The delay between steps** at first also separated a step's copy from its install, if the reader was behind. A reader that was preempted in the copy then waited as long again, for even one symbol.
  The audit reported that as `state_lost` (`SlowCopyDoesNotDelayAnAdditionBehindABacklog`).
- **One snapshot at the end** was not built. The copies would have to follow the ring by themselves, installing 6 MB of them takes a millisecond, and so would the program's own callback.
- **Page faults** were the surprise. The first touch of a huge page took 6 ms in this virtual machine, whose host backs it with 512 small ones. Rows are therefore reserved once as address space,
  and steps fill them in small pages. A whole snapshot still uses huge ones.
- **Removal** read and cleared two cache lines for each instrument. It now compares the first eight bytes of each symbol in a separate array and clears a bit, which queries test.
  A removal in steps was rejected: a program may free its own state when the call returns. So removing over about 100,000 instruments at once still exceeds 1 ms.

The property test has two more subscribers, whose `max_age` makes a step one or two ids. `LargePrefixIsAddedInShortPolls` fails without the ranges.
