# Partitions

**Problem.** One thread numbers a stream, and every host takes all of it. A UDP feed of 23M updates/s had gaps, and options feeds peak at three times that.
[Many streams](many-streams.md) had made the unit that a partition needs: its own segment, epochs, publishers, groups, inboxes and turn on a thread.

## A partition is a stream named STREAM+INDEX

The configuration expands one table into a `Config` for each partition. Paths, stream ids, keys, logs, metrics and commands follow from the name, so no state machine changed.
The envelope's own field for the partition was the first plan. It would have needed the index beside the name at about 60 places, and stays 0.

The datagrams' name also has a hash of the rule. Otherwise a receiver with 4 partitions would accept partition 3 of a publisher with 8, and give a prefix half of its symbols as fresh.

## The rule

| Option | Result |
|---|---|
| A hash of the whole symbol | Even, but every prefix needs all partitions, and an option chain's event is split |
| **A hash of the root** | The default. Symbols that start with digits take those as their root, or a Japanese market would have one partition |
| A table of prefixes | The first plan. It needs a rule for the symbols that match none, and for nested prefixes |
| **Boundaries** | Chosen instead: every symbol has a partition, a prefix has a range of them, and exchanges describe their channels so |

The generator's `SYM0`, `SYM1` and so on have one root, so it got `symbol_roots`.

## Demand

| Option | Result |
|---|---|
| A field in the reader's statistics file | The first plan. That file needs a segment's directory first, is optional by design, and must be found by a scan |
| A socket to the receiver | A reader has none, and the receiver would have to survive every message |
| **A shared lock on byte *i* of the file that has the rule** | Chosen. It needs only read access, never blocks, ends with the process, and outlives the receiver |

A live reader makes no system call, so it does not notice that logind has deleted the file. The receiver therefore keeps a deleted file open while it has locks.
Without multicast, starting a partition's node takes the lease of a host that joins from a subnet, so there is one mechanism.

Joining is mostly the first touch of the segment's memory, 88 MiB by default. One reader that needs 16 partitions at once, one run each on 8 virtual CPUs that also ran the publishers:

| Starts | Until the last snapshot |
|---|---|
| In sequence | 2.2 s |
| Segments allocated in parallel, nodes in sequence | 1.6 s |
| **Whole starts in parallel** | 1.2 s |

## One sender for all partitions

`PartitionRouter` gives each partition dense ids, since a table of the whole stream's ids in each segment would cost what partitions save. Its test compares every valid field with that of an
unpartitioned table, under random redefinitions. That found one wrong answer before the first commit: an id kept its route when its symbol moved to an id that a full partition refused.

A `ThreadedLineSender` for each partition was rejected. Each would see calls that are further apart than a send and never queue, while the caller falls behind. So one object has all lines, and one decision.
Idle partitions get a heartbeat each quarter of `max_age`, because 32 sends each 100 µs would take the whole thread.

`feed_sender_bench cpp 0 PARTITION_COUNT`, one update a call, on 8 Xeon virtual CPUs; the rows alternated:

| Partitions | First version, 3 runs | With a mask of the outputs, one clock reading, and no false sharing, 4 runs | p50 |
|---|---|---|---|
| 1, before partitions existed | 5.6 to 5.8M calls/s | 5.1 to 6.2M | 7 µs |
| 1 | 4.7 to 5.5M | 5.2 to 6.5M | 6 to 11 µs |
| 4 | 1.7 to 3.8M | 4.4 to 5.3M | 21 to 24 µs |
| 16 | 1.3 to 2.3M | 2.6 to 3.3M | 84 to 90 µs |

The p50 is one round of sends over all lines. A faster feed needs a sender for each partition.

## Fitting `options-scale` into one machine

All runs had 32 AMD EPYC virtual CPUs, and one run each.

| Form | Result |
|---|---|
| 16 UDP feeds and 16 standbys, sleeping but for the hot partition | Blind for seconds, with 104 gaps. Threads waited for 65 more cores. A feeder that is never idle never sleeps, and sent a few updates at a time |
| The same, with 100 µs between a sleeping feeder's sends, and `max_age = "5ms"` | 31 gaps, and 50 cores waited for. The standbys took 10 cores |
| Standbys for 2 partitions | 9 gaps, and 16 cores waited for. With `max_age = "5ms"` 1 gap; with `idle_sleep = "30us"` 16 |
| **Own cores and a UDP feed for the 3 partitions that hosts read, linked handlers for 13, and a standby for the hot one** | No gap; the figures below |

Three runs of that form; [the release's figures](figures-0.4.0.md#scenarios-without-a-counterpart) are later ones:

| Measure | Target | Result |
|---|---|---|
| Gaps, through peaks of 65M/s for 1 s, 90M/s for 100 ms and 350M/s for 1 ms | 0 | 0 |
| Live at 65M/s, a host of an ordinary partition | 99% | 98.2% to 99.9% |
| Live at 90M/s, the same host | 99% | 99.9% to 100% |
| Live at 65M/s, the host of the hot partition (16M/s) | 99% | 92% to 99.7% |
| Live at 90M/s, the same host (22.5M/s) | 99% | 24% to 89% |
| Live at 65M/s, the hot partition's standby's host | 99% | 5% to 21% |
| A new host or a newly needed partition is live, at 65M/s | 1 s | 292 to 458 ms |
| The hot partition fails over, at 65M/s | 500 ms | 179 to 196 ms |
| The hot host's share of all updates | | 19% |

One sender thread for several partitions was not built. At these rates the work is per update, not per thread: in a profile of four sleeping partitions at 13M/s, three quarters of the publishers' samples were in user space.

The bridge of the other scenarios floods multicast, which would give every host all bytes. These turn on IGMP snooping, so a join includes that delay.

## Time table

The first second at 65M/s, in three runs of the last form. The limit is that second; every update was delivered.

| Processes | Cores that ran | Of those, pinned and spinning |
|---|---|---|
| Three UDP feeders | 2.9 to 3.0 | 3 |
| The hot partition's active publisher | 2.0 | 2 |
| Its standby, and 15 other publishers | 12.9 to 13.0 | 6 |
| Recovery servers | 2.0 | 2 |
| Receivers | 3.0 | 3 |
| Readers | 4.1 | 3 |
| Waited for, by threads that were ready to run | 10 to 12 | |

The 13 linked partitions took 7 cores for 42M/s, or 165 ns an update with their feed and the kernel's send. The median update took 54 to 57 µs to an ordinary partition's host, 190 to 210 µs to the hot one's,
and 440 to 580 µs on a linked partition, whose threads sleep and share cores. The last were the hot standby's readers, for the reason below.

## What stands in the way

- **A short but lasting queue counts as a long one.** A UDP feed's arrival time is that of the last read that drained both lines. Near the publisher's limit no read does, so the age grows with the burst.
  In one of five runs of the hot partition by itself without a standby, on 8 Xeon virtual CPUs, the 100 ms at 22.5M/s had an age of 67 to 134 ms at publication and was 2% live, although the run's true p99.9 was 2.9 ms.
  One more was 88% live, and three were 100% live. With a probed clock, the feed time alone would bound the arrival. That changes the argument for P6, and was not tried.
- **The standby is slower than the active publisher.** One thread decodes the stream, writes the segment, applies the feed to a second table and compares the two. At 16M/s its host's reader was 3 to 11 ms behind.
- **One partition held twice the rate of each of 2, 4 or 8**, in one search each. At 14M/s a partition, profiles of one and of two partitions had the same CPU time for each update, so the placement of unpinned threads is
  suspected, and not shown. `options-scale-hot-partition`, which has the standby, and the stages' ages of `options-scale` have not been run on an idle machine of 32 CPUs.
