# One subscriber for several partitions

**Problem.** A [partition](partitions.md) is a stream of its own to daemons. A program should not need to know: its arrays are indexed by handle, it cancels its
orders in `on_status`, and it may start before its host has heard of the stream.

`PartitionedSubscriber` holds one unchanged `SubscriberCore` for each needed partition, and passes their steps to the inline `poll`.

## Handles and ids

| Option | Result |
|---|---|
| The partition in a handle's high bits, as first designed | Breaks every program with `books[handle.index]` |
| Local handle × count + partition | Dense only if the partitions are equally full, not in the order of `symbols`, and it changes with the rule |
| One table that all cores share | No translation, but every snapshot, change queue and validity bitmap would have to learn of foreign handles |
| **Two arrays between the program's handles and each core's** | Chosen. A step's updates are copied with the program's handles, so the loop over callbacks has no branch for it |

The lookup was a cache miss with 94,000 instruments in a partition, and 78% of the translation's samples. A first snapshot gives a partition consecutive handles, so those now take
an addition. Together with a removed store-forwarding stall in the scenario's reader, that took the reader from about 200 to 93 ns an update, where one without partitions took 84 and 62 in the same two runs.

`Update::instrument_id` is interleaved, since it has no promise of density. Without that, a program that keys by it within an epoch would have merged instruments silently.

## Status

The combined status alone loses expiries: once it is `kStale` because of one partition, a program can still trade the others. So each partition's `kStale` repeats it, and `on_partition_status` names the partition.

A wait clears each core's recorded deadline. A callback of one partition can then read another's price before that core's turn, which would read on and hide the expiry.
The first callback of a poll therefore records the deadlines of the partitions that are still to come.

Two requirements conflict: `kLive` means every subscribed partition, and a change of subscription must not make its reader stale. An added partition is a pending addition until its first snapshot or status.

A subscriber that started before the partition file existed restarted its timeout for `kBlind` when it converted, and was 27 ms late. The scenario's checker found that; the new cores inherit the time.

## Demand

The design had the demand in the statistics file. That does not exist before the segment does, and needs a writable directory. A shared lock on a byte of the read-only partition file needs neither,
and ends with the process. Each core's segment provider holds its own, so destroying the core is all that leaving takes.

## Adding a partition without stalling the others

`clients_prefix_cost --partitions 8`, 1.5M instruments, `max_age` 1 ms, adding 85 instruments of a new partition:

| Version | Longest poll | Time to the snapshot |
|---|---|---|
| The first snapshot reads every entry's symbol | 9.1 to 9.5 ms | 9 to 10 ms |
| `SymbolScan` reads them in steps first | 0.8 to 1.9 ms | 17 to 18 ms |

What remains is unmapping the old segment, mapping the new one and allocating its tables, and the reader is still stale once in most changes. A helper thread would inherit a pinned reader's CPU.
The first snapshot itself is one step: 11 ms for a prefix that opens seven partitions. An empty first snapshot followed by ordinary additions would divide it, but the scenario's checker needs a whole partition in one.

The time limits of conflation and of additions are divided among the partitions. Without that, a change of a one-letter prefix made the reader stale 185 times instead of 6.

## Python batches

One partition for each batch would multiply the interpreter's calls. A mixed batch is as fresh as its oldest row, so a late partition would spoil it. A batch therefore ends before the turn of a partition that is not live.

## Cost with one partition

`clients_drain_cost --instruments 10000` at 6fc1ae2f and fb99a7c2, five alternating runs on a shared machine, medians and ranges in ns:

| Call | Before | After |
|---|---|---|
| `on_update` | 13.2 (13.2-13.6) | 13.2 (13.0-17.7) |
| `on_updates` | 13.4 (13.3-13.4) | 13.1 (12.8-17.4) |
| `on_change` | 15.2 (15.0-19.5) | 15.6 (15.3-19.5) |
| `on_update` in C | 15.6 (15.6-23.3) | 16.3 (15.7-19.4) |
| A fresh query | 26.8 (26.5-27.0) | 27.4 (27.2-30.6) |
| An empty poll | 75.6 (74.1-78.7) | 79.3 (78.5-129.7) |

## Backtests

Each partition's files play on a private host of their own, under one clock. A recording does not store the rule, so the options repeat it, and a symbol in the wrong partition's file is an error.
A step publishes only the updates of one time, so the long batches of a single stream are not used.
