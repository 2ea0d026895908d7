# A mirroring standby that keeps up

**Problem.** In `deployed`, the worst remote reader's p99.9 was 18 ms, against 0.7 ms at ff4d157. The latency of each host over time showed
one cause: the standby's host fell behind throughout a 10M/s burst, by 24 to 41 ms at its end, in four runs of four. The active publisher's host had 0.2
to 0.4 ms. Runs with a local p99.9 of 23 ms were probably those in which the publishers had changed roles, since a reader counts as local by its host.

Unless stated, figures are from an otherwise idle 32-vCPU AMD EPYC guest with a floor of 32 to 63 µs, in µs from the feed's arrival.

## The roofline

The standby's one thread reads three streams of datagrams, each about 75,000 coalesced batches a second in a burst: lines A and B at 40 bytes an update, and the active
publisher's stream at 24. It has 100 ns for an update. Estimates from profiles of the bursts alone, without the empty receive calls:

| Stage | Active publisher, ns | Standby, ns |
|---|---|---|
| Receiving and copying, in the kernel | 12 | 20 |
| Ring, table and digest | 7 | 11 |
| Retained feed and comparison | | 4 |
| Its own table | | 9 |
| Checksum, arbitration and admission | 3 | 4 |

A vCPU whose core's other thread is busy takes [almost twice as long](highest-rate.md#the-limit-is-shared-cores-not-memory-bandwidth). So the standby was at its limit, and
only some bursts of a run exceeded it. ff4d157 was just below it: its standby's host had 0.5 to 8 ms.

## Changes

The standby's host, p99.9 of its fastest reader. Each row adds to those above it.

| Variant | Runs |
|---|---|
| Before | 24,316; 31,184; 33,442; 41,419 |
| Its own table is written only when the feed's poll returns nothing | 9,653; 13,369; 18,101 |
| Only when both lines are drained; the stream gets 1/17 of a saturated thread instead of 1/3 | 1,715 to 2,936, with 1 to 5 needless takeovers in each of four runs |
| The line with new data keeps its turn | 267; 394; and two runs with takeovers |
| The stream is read before the table; a backlog of it is no silence | 303, in the only run of four that did not wait for the host's CPUs |

- **The table can wait.** The retained feed holds 2M updates, and the table can be copied from the segment, as it already was for a standby that catches up.
- **Repeats can wait.** Behind a backlog, the other line has what the first has just delivered. It waits for at most a quarter of `max_age`, because an update's
  arrival time is the earlier of the two lines' bounds.
- **A backlog looked like silence.** The active publisher's announcements overtake its live data in the standby's socket. That data then showed no progress,
  and the next announcement came after 10 ms, so the standby took over after 3 ms. Live data is now compared with earlier live data.
- **Origin times went back.** For about 20 ms after a standby had restarted in a burst, readers of `mirror-failover` changed to stale up to 644 times. By inference, that standby's
  bound of the clock shift came from the backlog, so its copies looked about `max_age` old, and each second copy made the host fresh again. A receiver now gives no update an
  earlier origin time than its predecessor.

## Result

Five alternating runs against ff4d157's product under today's scenario tool. The first two pairs waited 3 to 10 s for the host's CPUs, and the last three under 0.4 s.

| Measure | ff4d157, runs 1 to 5 | Now, runs 1 to 5 |
|---|---|---|
| `deployed`: worst local reader's p99.9 | 13,480; 1,772; 590; 327; 483 | 6,295; 8,554; 184; 142; 227 |
| Median remote reader's p99.9 | 8,744; 1,322; 600; 287; 307 | 3,565; 2,745; 356; 312; 390 |
| Worst remote reader's p99.9 | 31,861; 3,657; 1,677; 2,865; 4,000 | 6,986; 7,229; 3,455; 884; 1,041 |
| The standby's host, fastest reader | 13,468; 1,177; 586; 485; 645 | 3,008; 8,199; 354; 882; 1,039 |
| Changes to stale | 1,080; 342; 60; 87; 148 | 95; 79; 30; 19; 35 |
| `mirror-failover`: remote p99.9 | 4,119; 366; 298; 424; 242 | 23,014; 496; 808; 215; 4,448 |
| Changes to stale | 211; 47; 53; 41; 69 | 70; 3; 5; 0; 1 |

The targets of 50, 150 and 200 µs are missed. The standby's host is still the slowest in a burst, and no better than at ff4d157. The p99.9 of `mirror-failover` is worse in four pairs of
five, and was not traced. Its feeder sends each message four times from one thread, and it has no tap, so that figure counts from the send.

## What did not help

| Tried | Result |
|---|---|
| The sender thread follows the stream under the lock, as for a linked standby | 967; 3,711; 7,736, against 9,653 to 18,101. It also needs the lock for each of the loop's queries, which the prototype lacked, so its runs had violations |
| The stream keeps a third of a saturated thread | Inconclusive, on a busy host: 5 to 147 ms against 0.3 to 23 |

Two suspects were innocent. `find_continuation` and the election took about 2% of the thread, and `changes_table` is not on a UDP feed's path.

## A subscriber's clock readings

Each batch ends with a clock reading, which tells [a slow callback from a program that does not poll](stale-causes.md). The median reader's p50 of 20, as the median of four sets of four
alternating runs:

| Variant | 10M/s, µs | 256 at once, µs |
|---|---|---|
| The product | 1.06 | 9.3 |
| Without that reading | 0.99 | 8.9 |
| Also without the histogram of ages | 0.95 | 8.8 |

Both stay. Neither would reach half of Aeron's time, and the reading cannot be sampled, since the first slow callback is the one to explain.

## What is left in a burst

A profile of the 10M/s bursts of `deployed`, in ns an update, of the 100 that each thread has. The kernel's column includes empty receive calls, and so idle time.

| Thread | Kernel | Copy from the socket | Ring | Tables | Digest | Codec |
|---|---|---|---|---|---|---|
| Active publisher | 47 | 7 | 5 | 4 | 3 | |
| Standby | 30 | 11 | 9 | 20 | 3 | |
| Sender | 63 | | 10 | | 4 | 5 |
| Receiver | 49 | 5 | 7 | 5 | 4 | 2 |

The standby spends 16 of its 20 on its own table, which it writes only while idle, so it keeps up. No stage of the product is more than about 7 ns above its roofline, which is 1 µs for a
send of 150 updates, of a remote p50 of 31 µs. The sender's system call is the largest stage, and here it includes the emulated switch. Nothing in the daemons was changed.

The worst reader's p99.9 is decided by 15,000 of the run's 15M updates, which is 1.5 ms of one burst. So one stall of that length, on any of about 20 vCPUs in 1.2 s of bursts, sets the figure.
Three alternating runs with a floor of 44 to 114 µs had a local p50 of 9 to 12 µs from the arrival, against 12 to 13 at ff4d157, and a p90 of 16 to 22 against 26 to 28.

Five alternating runs with a floor of 28 to 41 µs, none with a violation or a takeover, in µs:

| Measure | 53020d0 | ff4d157 |
|---|---|---|
| `deployed`: local p99.9 | 118; 116; 223; 162; 104 | 88; 163; 140; 116; 471 |
| Worst local reader's | 146; 127; 833; 633; 1,012 | 93; 600; 294; 127; 627 |
| Remote p99.9 | 299; 383; 295; 231; 287 | 155; 400; 160; 183; 249 |
| Worst remote reader's | 467; 456; 629; 353; 443 | 475; 560; 725; 569; 1,121 |
| `same-host` for 2 s: p50 | 0.83; 1.08; 1.11; 1.13; 1.07 | 0.85; 1.19; 1.11; 1.18; 1.01 |
| Its p99.9 | 91; 72; 59; 69; 629 | 90; 55; 792; 56; 86 |
| `tail_attribution`: p99.9 | 46; 136; 199; 52; 1,002 | |
| The product's share of it | 5.5; 21.1; 55.5; 6.1; 71.9 | |

The targets of 50, 150 and 5 µs are missed. The remote p99.9 is higher than at ff4d157 in four pairs of five, and the worst remote reader's lower in all five.

Three runs of e01e0e7, after [the subscriber's opening](local-costs.md#a-subscriber-that-fell-behind-the-opening) became cheaper, with a floor of 30 to 31 µs. They did not alternate with another commit,
and the three targets are still missed.

| Measure, µs | e01e0e7 |
|---|---|
| `deployed`: worst local reader's p99.9 | 201; 211; 83 |
| Median remote reader's | 211; 225; 147 |
| Worst remote reader's | 303; 313; 278 |
| `tail_attribution`: p99.9 | 135; 62; 115 |
| The product's share of it | 47; 7.1; 32 |

Two traced runs on a busier machine had late updates throughout, at the same sequences on all four hosts, so they arose in the feeders or the active publisher. In the one that was examined, that
thread was never preempted for over 300 µs, and had no page fault between its start-up and its exit.
