# Time tables

Where the main job's time goes, before and after each big change. [The harness](harness-corrections.md) is the same on both sides.

## 60 machines

### The question

Where does an update's time go with the whole design load, a UDP feed and a standby, on 60 machines without multicast, and how far is that from raw sockets on the
same machines? One machine cannot answer it: 60 emulated hosts need more than its 32 cores, and its bridge has neither a real link's capacity nor its round trip.
The smallest cluster that answers it has the design's 60 hosts and one machine for the feed.

### Setting

The machines are VMs with 4 vCPUs, or 8 for the feed and the two publishers. They are joined by tunnels with an MTU of 9000, which run on their own cores
and carry about 400 MB/s out of a machine. Processors differ by up to a factor of 2 between machines, and speeds vary between runs.

```sh
scripts/run-machine run scenarios/machines/design-load.toml --set workload.duration=30s --output out --machines FEED HOST...
scripts/run-machine check out
```

The scenario lasts 60 s unless `--set` shortens it. It is 2M updates/s with 10M/s bursts on one feed line, 20 sleeping readers a host, and a `max_age` of 100 ms. The feed of 3 s repeats with its opening.

### Before: 27ef8a3

One run of 30 s, with 7 relays and 3 recovery hosts. **The typical update took 744 ms, against a limit of 3.1 ms by round trips and 11 to 15 ms by raw sockets.**
No answer was wrong. Readers were blind for 46% of the time, 22.2M of 88.7M updates were lost in feed gaps, and there were 48 epochs without a fault.
The listed violations, of 8,279, are `unjustified_blind` and `epoch_stability`. P6 was checked only within the feed path's longest round trip, 110 ms.

| The limit, median host | Typical | Slowest 1% | How it was counted |
|---|---|---|---|
| Round trips | 3.1 ms | | Three hops, each half of the median idle round trip of 2.09 ms |
| Raw sockets, 1 MB/s | 4.1; 5.1; 5.3 ms | 17; 29; 37 ms | Two hops, each batch through two hosts; three runs |
| Raw sockets, the whole load | 10.9; 14.8; 14.7 ms | 129; 93; 63 ms | Two hops at 10 bytes an update, without loss; three runs |

The raw-socket probe ran on the same machines, directly afterwards. It sends a batch each 500 µs as shards, with two parity shards, each to the next of 59 hosts in turn, which forwards it to all
others. Its time ends when a batch is complete and in order. It has no hop from the feed, and no reader. An earlier cluster of the same kind gave 3.7 and 15 to 21 ms for the
whole load. On this one the hypervisor took 13% of the median machine's CPU time, and 59% of the worst one's.

| From the scheduled time until | Typical: median host | 90% | Last | Slowest 1%: median host | 90% | Last |
|---|---|---|---|---|---|---|
| Sent by the feed | 279 µs | 279 µs | 279 µs | 859 µs | 859 µs | 859 µs |
| In the publisher's ring | 64 ms | 64 ms | 64 ms | 787 ms | 787 ms | 787 ms |
| In another host's ring | 754 ms | 1.09 s | 1.73 s | 4.57 s | 7.15 s | 11.3 s |
| In its median reader's callback | 744 ms | 1.06 s | 1.77 s | 4.67 s | 7.17 s | 11.7 s |

| Machine, share of its CPUs | Computing | System calls | Kernel and other programs | Disk | Stolen | Idle, readers live | Idle, readers not live | MB/s out | MB/s in |
|---|---|---|---|---|---|---|---|---|---|
| The feed's | 1% | 3% | 7% | 0% | 1% | 88% | 0% | 236 | 0 |
| The active publisher's | 14% | 8% | 16% | 0% | 20% | 29% | 13% | 215 | 141 |
| The fastest 90% of the others | 11% | 8% | 9% | 0% | 19% | 9% | 44% | 51 | 58 |
| The last 10% | 9% | 8% | 9% | 0% | 10% | 8% | 55% | 102 | 56 |

| Last hosts | Slowest 1% | Time live | Busy | Stolen | Daemon threads queued | MB/s out | Updates missed | Snapshots | Probable cause |
|---|---|---|---|---|---|---|---|---|---|
| relay6 | 11.7 s | 17.5% | 36% | 1% | 0.04 | 510 | 15,948,078 | 13 | More work |
| edge42 | 8.63 s | 11.9% | 20% | 5% | 0.04 | 0 | 16,234,594 | 11 | Waiting for repairs |
| edge12 | 7.98 s | 13.2% | 26% | 8% | 0.07 | 0 | 18,291,188 | 14 | Waiting for repairs |
| edge47 | 7.81 s | 11.5% | 27% | 30% | 0.12 | 0 | 15,846,926 | 14 | A slower machine |
| edge2 | 7.22 s | 9.6% | 25% | 6% | 0.06 | 0 | 19,775,815 | 18 | Waiting for repairs |
| edge22, the median | 4.67 s | 19.2% | 20% | 0% | 0.03 | 0 | 17,536,668 | 15 |  |

Clocks agree within 2.4 ms. "The active publisher" is the one at the end.

- **The machines wait for repairs.** They are busy for 28% of the time, and idle with stale readers for 44%. The median host missed 17.5M updates, and installed 15 snapshots.
- **Three links are too narrow for a burst.** The feed offers two publishers 400 MB/s each. The publisher offers seven relays and its standby 250 MB/s each. A relay sends 290 to 510 MB/s
  on average, so it has nothing to spare for a burst.
- **Feed gaps become failovers.** Each publisher had about 600 gaps, and took over 24 times.
- **Repairs share the live stream's link.** The publishers' hosts sent 5.7 GB of repairs beside 13.4 GB of live data.
- **The long tail is 4.5 s** for the slowest 1%, from the 90th percentile host to the last. That host is the busiest relay. The next four lost more updates or waited longer for them, and one is a slow machine.

So each machine needs less to send: fewer bytes an update, in the feed too, and forwarding spread over all hosts. Computing is not the limit.

### After: packed frames and the rotation

The question: do they carry the whole load on 60 machines without a gap, and what is left between them and raw sockets? `unicast-design-load` holds on one machine, but has 22 hosts,
no feed link, no standby and no round trip.

Commit 9ccb8d2, with authentication, on a new cluster. Three runs of 60 s with new seeds; the third has a `takeover_timeout` of 300 ms instead of 25 ms.
**The typical update took 18 to 39 ms, against a limit of 3.4 ms by round trips and 5 to 15 ms by raw sockets. The load is not yet carried without a gap.**
No answer was wrong. The listed violations are again `unjustified_blind`, and `epoch_stability` in run 2. The feed path's longest round trip was 206 to 366 ms, so these runs say nothing about P6.

| Measure | Before | Run 1 | Run 2 | Run 3 | Raw sockets, three runs |
|---|---|---|---|---|---|
| Median host's callback: typical, ms | 744 | 17.8 | 39.1 | 27.3 | |
| Median host's ring: typical, ms | 754 | 12.6 | 35.5 | 22.5 | 5.1; 14.9; 8.2 |
| Median host's ring: slowest 1%, ms | 4,570 | 464 | 1,130 | 1,230 | 42; 114; 148 |
| 90th percentile host's ring: slowest 1%, ms | 7,150 | 699 | 1,550 | 1,480 | 72; 232; 168 |
| Last host's ring: slowest 1%, ms | 11,300 | 2,010 | 2,600 | 3,500 | 175; 528; 388 |
| Time blind | 46% | 0.6% | 4.9% | 2.7% | |
| Median reader's time live | | 95% | 72% | 85% | |
| Epochs a minute | 96 | 12 | 49 | 16 | |
| Feed updates lost | 25% | 0.6% | 4.5% | 0.9% | 0 |
| Violations | 8,279 | 793 | 5,533 | 3,826 | |
| CPU time stolen: median machine | 13% | 11% | 15% | 15% | |
| CPU time stolen: the two publishers | 14%; 20% | 23%; 18% | 24%; 46% | 39%; 30% | |

The probe ran between runs 1 and 2. Under its light load the median host had 3.2 to 4.9 ms, and 9 to 30 ms for the slowest 1%. The tables of run 1, the best one:

| From the scheduled time until | Typical: median host | 90% | Last | Slowest 1%: median host | 90% | Last |
|---|---|---|---|---|---|---|
| Sent by the feed | 282 µs | 282 µs | 282 µs | 3.15 ms | 3.15 ms | 3.15 ms |
| In the publisher's ring | 5.2 ms | 5.2 ms | 5.2 ms | 341 ms | 341 ms | 341 ms |
| In another host's ring | 12.6 ms | 25.6 ms | 150 ms | 464 ms | 699 ms | 2.01 s |
| In its median reader's callback | 17.8 ms | 27.6 ms | 166 ms | 467 ms | 700 ms | 2.05 s |

| Machine, share of its CPUs | Computing | System calls | Kernel and other programs | Disk | Stolen | Idle, readers live | Idle, readers not live | MB/s out | MB/s in |
|---|---|---|---|---|---|---|---|---|---|
| The feed's | 1% | 2% | 6% | 0% | 8% | 84% | 0% | 57 | 0 |
| The active publisher's | 13% | 6% | 10% | 0% | 18% | 52% | 2% | 44 | 43 |
| The fastest 90% of the others | 15% | 5% | 14% | 0% | 12% | 51% | 3% | 49 | 47 |
| The last 10% | 16% | 6% | 7% | 0% | 50% | 15% | 7% | 11 | 48 |

| Last hosts | Slowest 1% | Time live | Busy | Stolen | Daemon threads queued | MB/s out | Updates missed | Snapshots | Probable cause |
|---|---|---|---|---|---|---|---|---|---|
| edge20 | 2.05 s | 43.0% | 23% | 66% | 0.56 | 3 | 20,341,693 | 14 | A slower machine |
| edge9 | 1.16 s | 81.4% | 30% | 48% | 0.43 | 16 | 8,663,173 | 4 | A slower machine |
| edge15 | 1.14 s | 77.5% | 32% | 40% | 0.38 | 22 | 11,382,258 | 6 | A slower machine |
| relay1 | 1.02 s | 60.2% | 22% | 50% | 0.52 | 4 | 5,767,711 | 5 | A slower machine |
| edge7 | 719 ms | 77.6% | 35% | 44% | 0.50 | 12 | 2,323,187 | 4 | A slower machine |
| edge24, the median | 467 ms | 93.7% | 36% | 20% | 0.24 | 40 | 2,874,625 | 3 |  |

- **No link is full on average any more.** An update takes 9.5 bytes. The feed sends 57 MB/s instead of 236, and a forwarding host about 50 instead of up to 510.
- **The typical update** spends 5 ms until the publisher's ring, 7 ms in the rotation and 5 ms in a reader's sleep. The first is overstated: that host was the standby for about half of the run.
- **The slowest 1% arise before the rotation.** They are 341 ms old in the publisher's ring, and the 17 hosts that lost under 5% of their CPU time have the same tail as the median one, 459 ms.
  The publishers' logs show the feed over 100 ms late or with gaps, mostly just after a burst, and takeovers around those times. There is one feed line and no repair of it.
  Whether the tunnel loses or reorders those datagrams was not traced. A longer `takeover_timeout` did not prevent the takeovers, so they are not from silence alone.
- **Those hosts still missed 2.5M updates and took 3 snapshots,** by inference at the failovers.
- **The last hosts are slower machines,** which lost 40 to 66% of their CPU time to the hypervisor. They mostly leave the rotation, as their sent bytes show. Hosts left it 470 to 790 times in a run.

The next step is the feed's path into the publishers: a second line or a repair, and failovers that two equally late publishers do not start.

### Why the feed is late

The question: where between the feed's sender and the publishers is the feed delayed and lost, and does that depend on the number of hosts? One machine has no such links.
The smallest cluster that answers it has the feed, two publishers and eight hosts, and grows to 60 hosts only if those show no fault.

Eleven machines showed it at 8daf250: five epochs in 20 s, three of them after a feed gap at one publisher. No socket, queue or interface of a guest counted a drop. Raw sockets on the same machines:

| Probe | Result |
|---|---|
| The feed's load to two machines, eight runs of 5 s | Five runs lost 0.1 to 0.9%, mostly at both machines. Nothing was reordered |
| 1 MB back to back to one machine | No loss, in eight trials |
| 2 MB | Up to 21% lost |
| 4 MB in datagrams of 8,900 bytes | 20 to 60% lost |
| The rate at which those arrive | 100 to 160 MB/s |

**Each pair of machines has a queue of 1.2 to 2 MB that drops silently, and a burst of the feed nearly fills that pair's capacity.** A sender that stalls for 20 ms in a burst overflows it when it resumes.
So the feed needs a repair path, no peer may be sent more than about 0.5 MB at once, and the standby's direct copy of the stream, which was a second such flow, [went into the rotation](relay-rotation.md#the-standby).
Once the active publisher's feed was 66 ms late at the base rate, and caught up as soon as that machine stopped sending: its two directions compete.

### Which code and batching suit real machines

The question: with one publisher, so that no takeover interferes, how far is the rotation from raw sockets on 60 machines, and which number of shards, batch interval and reorder timeout is best there?
A model and namespaces ranked the codes differently, and a forwarder's cost grows with the number of hosts, so this needs all 60.

One run of 9 s each, at 8daf250 with the parameters changed. Cells are ms until the ring, or until a batch is complete for raw sockets.

| Publisher's machine | Variant | In the publisher's ring: p99 | Median host: p50 | p99 | 90% host: p99 | Last | Median host's losses | MB/s in |
|---|---|---|---|---|---|---|---|---|
| 53% of its CPU time stolen | Default | 255 | 49 | 299 | 319 | 554 | 21 | 37 |
| | Raw sockets, two runs | | 20; 21 | 307; 176 | 346; 180 | 421; 489 | | |
| 4 to 25% stolen | Default | 36 | 11.6 | 74 | 303 | 1,567 | 10 | 45 |
| | A batch in 2 ms | 19 | 11.1 | 70 | 251 | 1,503 | 40 | 44 |
| | That, and 8 data shards | 9 | 10.4 | 59 | 192 | 1,424 | 27 | 38 |
| | A reorder timeout of 50 ms | 6 | 7.9 | 44 | 412 | 3,390 | 0 | 49 |
| | Raw sockets, a batch in 0.5 and in 2 ms | | 37; 8.6 | 122; 124 | 248; 146 | 371; 254 | | |

- **The publisher's machine decides the result,** for raw sockets too. The stolen time changed more between runs than the variants did, so these runs do not rank the codes.
- **The median host's losses were false.** They were late shards, and vanish with a longer reorder timeout.
- **The last hosts lose 60% of their CPU time.** All their paths are late together, so a repair or a snapshot only adds to their backlog.

### With a repaired feed and measured elections

The question: with the feed's repair, the standby in the rotation and elections by measured delays, which gaps and takeovers are left on 60 machines, and is an eager or a tolerant election better there?
The simulation cannot say, because a takeover costs nothing in it.

Commit c1355ba with rings of 4M slots, in the order of the runs, which lasted 9 or 15 s. All but the first have a reorder timeout of 50 ms. Raw sockets ran three times in between:
a p50 of 12 to 13.5 ms, a p99 of 99 to 121 ms, and 249 to 945 ms on the last host.

| Variant | Active publisher's stolen cores, of 8 | Epochs | Feed updates lost | Median reader: p50, ms | p99 | Time live | Last host's p99 | Snapshots after the first |
|---|---|---|---|---|---|---|---|---|
| Reorder timeout of at most 12 ms | 0.9 | 1 | 0 | 8.6 | 54 | 100% | 1,660 | 8 |
| | 0.7 | 1 | 0 | 9.8 | 53 | 100% | 1,325 | 7 |
| Eager election | 2.4 and 3.0 | 5 | 0 | 14 | 114 | 99.0% | 2,615 | 12 |
| 8 data shards, a batch in 2 ms | 1.6 and 2.6 | 2 | 0 | 25 | 134 | 95.2% | 1,451 | 1 |
| | 1.6 and 2.3 | 3 | 0 | 23 | 144 | 98.0% | 2,949 | 2 |
| 8 data shards, a batch in 2 ms | 0.7 or 3.7 | 1 | 0 | 15 | 92 | 99.8% | 689 | 1 |
| | 3.0 or 3.6 | 1 | 0 | 23 | 283 | 93.4% | 441 | 0 |

- **No feed update is lost any more,** and the median host's 17 false losses in a run are gone with the longer timeout, which is now half of `max_age`.
- **The eager election stays off.** Its run had five epochs and no better latency, though on busier machines.
- **Eight shards stay off.** They cut a host's input from 44 to 37 MB/s, but the latency follows the publisher's stolen time and not the code.
- **What is left are one to three hosts that lose over half of their CPU time.** There, 21 readers took 0.67 cores and kept the receiver's threads queued for 1.07. The systemd units now give the daemons precedence,
  and `run-machine` does what the other scenarios always did. That is a change of the harness too.

### After: repairs from peers, the feed's repair and woken readers

The question: does the whole design load now run on 60 machines without a gap, through faults inside bursts, up to which burst rate, and with an MTU of 1500? These are the design's own size and faults, which one machine's cores cannot carry.

Six runs of 60 s with new seeds, each followed by raw sockets for 20 or 25 s. Runs 1 to 3 are at ec9e330; the feed and the publishers had the three least disturbed of five machines with 8 vCPUs, and so had the probe's source.
Runs 4 to 6 are at cc6cb6b, with larger socket buffers and reorder windows, on another cluster and without that choice. **The typical update took 11 ms in three runs, against 6 to 15 ms by raw sockets and 3 to 5 ms by round trips. No run was free of gaps, and one collapsed.**
No answer was wrong, and the listed violations are all `unjustified_blind`. The feed path's longest round trip was 100 to 500 ms, so these runs say nothing about P6.

| Measure | Run 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Median reader: p50, ms | 11.4 | 15.9 | 10.8 | 11.4 | 22.5 | 941 |
| Raw sockets: p50 | 14.7 | 18.6 | 5.9 | 12.0 | 34.7 | 42.8 |
| Median reader: p99 | 77 | 284 | 70 | 69 | 1,025 | 2,359 |
| Raw sockets: p99 | 118 | 118 | 73 | 128 | 164 | 159 |
| In the earlier publisher's ring: p99 | 34 | 205 | 40 | 24 | 902 | 2,283 |
| 90th percentile host's ring: p99 | 257 | 704 | 187 | 390 | 1,189 | 2,513 |
| Raw sockets: the same | 171 | 182 | 154 | 209 | 293 | 265 |
| Last host's ring: p99 | 2,006 | 2,102 | 1,631 | 2,799 | 5,729 | 5,704 |
| Raw sockets: the same | 270 | 368 | 205 | 1,078 | 646 | 1,081 |
| Median reader's time live | 99.6% | 97.5% | 99.7% | 99.97% | 84% | 26% |
| Hosts with a reader's gap | 7 | 9 | 5 | 11 | 15 | 60 |
| Hosts with a blind reader | 5 | 37 | 2 | 8 | 60 | 60 |
| Epochs | 2 | 2 | 6 | 6 | 2 | 1 |
| Feed updates lost | 0 | 0 | 0 | 0 | 0 | 1.6% |
| CPU time stolen from the two publishers | 1%; 6% | 16%; 19% | 9%; 9% | 2%; 19% | 22%; 44% | 27%; 61% |

The tables of run 1:

| From the scheduled time until | Typical: median host | 90% | Last | Slowest 1%: median host | 90% | Last |
|---|---|---|---|---|---|---|
| Sent by the feed | 299 µs | 299 µs | 299 µs | 3.66 ms | 3.66 ms | 3.66 ms |
| In the publisher's ring | 1.81 ms | 1.81 ms | 1.81 ms | 33.9 ms | 33.9 ms | 33.9 ms |
| In another host's ring | 9.07 ms | 21.8 ms | 50.5 ms | 67.4 ms | 257 ms | 2.01 s |
| In its median reader's callback | 11.3 ms | 28.5 ms | 45.6 ms | 76.3 ms | 267 ms | 2.05 s |

| Machine, share of its CPUs | Computing | System calls | Kernel and other programs | Disk | Stolen | Idle, readers live | Idle, readers not live | MB/s out | MB/s in |
|---|---|---|---|---|---|---|---|---|---|
| The feed's | 1% | 2% | 7% | 0% | 10% | 80% | 0% | 57 | 0 |
| The active publisher's | 11% | 6% | 9% | 0% | 1% | 72% | 0% | 43 | 37 |
| The fastest 90% of the others | 15% | 7% | 15% | 0% | 15% | 47% | 1% | 51 | 49 |
| The last 10% | 16% | 7% | 9% | 0% | 49% | 16% | 3% | 10 | 49 |

| Last hosts | Slowest 1% | Time live | Busy | Stolen | Daemon threads queued | MB/s out | Updates missed | Snapshots | Probable cause |
|---|---|---|---|---|---|---|---|---|---|
| edge21 | 2.05 s | 87.7% | 33% | 41% | 0.36 | 24 | 7,147,157 | 2 | A slower machine |
| edge28 | 1.25 s | 82.7% | 34% | 49% | 0.47 | 7 | 6,224,551 | 2 | A slower machine |
| relay5 | 478 ms | 84.2% | 32% | 54% | 0.53 | 0 | 1,469,010 | 1 | A slower machine |
| edge11 | 305 ms | 85.9% | 31% | 55% | 0.52 | 1 | 144,514 | 1 | A slower machine |
| edge17 | 295 ms | 85.9% | 32% | 43% | 0.43 | 18 | 990,639 | 1 | A slower machine |
| edge9, the median | 76.3 ms | 99.5% | 38% | 28% | 0.25 | 25 | 20,292 | 1 |  |

- **The typical update** takes 1.8 ms to the publisher's ring, 7 ms through the rotation and 2 ms to a reader. The machines mostly wait for the tunnels, as they do with raw sockets.
- **The last hosts are slower machines.** In runs 4 and 5, every host with a gap lost at least 30% of its CPU time. Mostly only its reader of all instruments has the gap, because it cannot keep up. Raw sockets have no readers.
- **Runs 5 and 6 were late before the publisher's ring.** In run 6 the feed's machine lost 33% of its CPU time, the idle round trip was 11 ms, and a sixth of the feed's datagrams came as repairs.
  The feed is one flow, which a burst nearly fills on a good day. Once that pair carries less, the publisher repairs in order and stays about 1 s behind, until the sender's 2 s of history end.
  Readers knew that they were stale. Raw sockets do not have this hop. Not tried: several flows or parity for the feed, and giving up a hole when the hold does not shrink.

Faults, at ec9e330 on the first cluster. Programs were killed or stopped 30 ms into a burst; the loss and the partition lasted over several bursts.

| Fault | Result |
|---|---|
| In one run of 60 s: a forwarding host loses power, one is paused for 2 s, one has 5% loss, ten are partitioned for 3 s, and the standby loses power twice | No feed update lost. Recovery took 240 ms, and 459 ms at most. Of the other hosts, two had a gap in one reader each. Two violations, on one partitioned host |
| In one run of 45 s, twice: all programs of the active publisher's machine are killed | The standby took over after 114 and 89 ms, and the last reader was live after 479 and 356 ms. No host took a snapshot, and no violation. Four readers of all instruments had gaps during the run |

The power losses of the first run were meant for the active publisher, which had changed both times. A restarted publisher displaced the healthy active one within 7 s in three of four restarts, without a gap: it has no history of its own stalls.

Higher bursts and a small MTU, one run of 9 s each on that cluster:

| Load | Median reader: p50, ms | p99 | Time live | Hosts with a gap | Feed updates lost | Publisher's ring: p99 |
|---|---|---|---|---|---|---|
| Bursts of 15M/s | 22 | 199 | 93% | 4 | 0 | 153 |
| 20M/s | 45 | 263 | 91% | 9 | 0 | 52 |
| 40M/s asked, 30M/s sent | 192 | 574 | 57% | 29 | 0 | 185 |
| 10M/s, datagrams of 1,472 bytes | 44 | 489 | 70% | 6 | 0 | 121 |
| The same with raw sockets | 58 | 288 | | | | |

So 10M/s is the highest burst after which the median reader stays live. Above it, the rotation's 1.5 streams exceed a host's input, and then the feed's one flow is full. Neither collapses the cluster: the median host is late by a few hundred milliseconds, and knows it.

### Why hosts that are short of CPU time have gaps

The question: which mechanism gives a starved host's readers their gaps, what uses that host's CPU time, and does a pair of machines carry more over several flows? The stalls and the tunnels' cost exist only on those machines,
and a forwarder's work and the number of paths that reorder a host's input depend on all 60.

Commit 261ead6. This cluster was quiet: the median machine lost 3 to 6% of its CPU time. **None of 16 runs had a gap.** Raw sockets had a p50 of 5.7 to 6.5 ms and a p99 of 29 to 33 ms.

| Variant, two runs of 9 s | Median reader: p50, ms | p99 | MB/s in |
|---|---|---|---|
| Default | 9.7; 9.2 | 38; 35 | 47 |
| A batch in 250 µs | 7.7; 8.2 | 29; 35 | 50 |
| In 450 µs | 9.3; 8.1 | 39; 137 | 49 |
| In 2 ms | 7.3; 9.0 | 22; 33 | 44 |
| Shards from 4 kB | 8.6; 9.9 | 33; 46 | 46 |
| 8 data shards | 11.2; 8.0 | 80; 38 | 45 |
| Both | 8.7; 8.7 | 74; 47 | 44 |

The variants differ by less than the publishers' stolen time explains, so the defaults stay. A plain host is busy for 1.5 of its 4 cores:

| Part, by `perf` on one host | Cores |
|---|---|
| 21 readers, with the harness's recording | 0.52 |
| The machine's tunnels | 0.57 |
| The receiver | 0.26 |
| Its forwarding, waking and monitoring threads | 0.08 |

On the next cluster, 5 to 16 hosts lost over 30% of their CPU time. Nearly all gaps there were `late` ones of the reader of all instruments: it falls `max_lag` behind in a burst and takes a snapshot, as designed.
With default rings and buffers instead of the scenario's, one or two such hosts in each run also had `lapped` readers and took a snapshot.

### A backlog in a long burst

The question: does [a window on the rotation](send-window.md) shorten the recovery from a publisher's stall or failover in a burst, which size is right, and do eight data shards add to it? The model's queues are a guess,
and only the full cluster has the real ones, and 58 paths into each host.

The run that raised it, at 261ead6, had bursts of 600 ms in every 3 s, so that each fault began at one: a forwarding host lost power, one was paused for 2 s, one had 5% loss, ten were partitioned for 4 s, and each publisher lost power.
No feed update was lost, and the longest recovery took 438 ms. **The failover took 1.37 s** until the last reader was live: 100 ms to the takeover, and the rest until hosts had caught up inside the burst.
Eight hosts without a fault had a gap. [The window's entry](send-window.md) has the answer.

### After: the send window, repeated statuses and cheaper readers

The question: with those changes and the daemons' own priority, does the design load run for 60 s without a gap on 60 machines, and how long is a failover inside a burst? Both depend on the real machines' stalls and queues.

Commit f576ac3, on a new cluster without any choice of machines. Three runs of 60 s with new seeds, each followed by raw sockets for 15 s.
**The typical update took 7.5 to 8.3 ms, against 6.4 to 7.7 ms by raw sockets and 2.7 to 4.3 ms by round trips. Each run had gaps on one to six hosts, and blind readers on one.** No answer was wrong, and no feed update lost.
The feeder's machine was quiet, so these runs do not show the gain of the repeated statuses, and the cluster differs from the earlier ones. The feed path's longest round trip was 80 to 134 ms, so they say nothing about P6.

| Measure | Run 1 | 2 | 3 |
|---|---|---|---|
| Median reader: p50, ms | 7.5 | 8.2 | 8.3 |
| Raw sockets: p50 | 6.4 | 7.7 | 6.8 |
| Median reader: p99 | 55 | 49 | 46 |
| Raw sockets: p99 | 61 | 75 | 66 |
| 90th percentile host: p99 | 157 | 170 | 134 |
| Raw sockets: the same | 90 | 112 | 100 |
| Last host: p99 | 1,269 | 909 | 376 |
| Raw sockets: the same | 461 | 227 | 223 |
| Median reader's time live | 99.71% | 99.95% | 100% |
| Hosts with a reader's gap | 1 | 6 | 3 |
| Violations; those listed are all `unjustified_blind` | 150 | 91 | 30 |
| Epochs | 2 | 3 | 2 |

The tables of run 2:

| From the scheduled time until | Typical: median host | 90% | Last | Slowest 1%: median host | 90% | Last |
|---|---|---|---|---|---|---|
| Sent by the feed | 251 µs | 251 µs | 251 µs | 547 µs | 547 µs | 547 µs |
| In the publisher's ring | 1.52 ms | 1.52 ms | 1.52 ms | 26.7 ms | 26.7 ms | 26.7 ms |
| In another host's ring | 7.19 ms | 14.6 ms | 75.1 ms | 46.2 ms | 171 ms | 889 ms |
| In its median reader's callback | 8.27 ms | 17.5 ms | 84.9 ms | 48.9 ms | 170 ms | 910 ms |

| Machine, share of its CPUs | Computing | System calls | Kernel and other programs | Disk | Stolen | Idle, readers live | Idle, readers not live | MB/s out | MB/s in |
|---|---|---|---|---|---|---|---|---|---|
| The feed's | 3% | 3% | 10% | 0% | 0% | 84% | 0% | 57 | 0 |
| The active publisher's | 11% | 6% | 11% | 0% | 7% | 64% | 0% | 47 | 33 |
| The fastest 90% of the others | 15% | 7% | 17% | 0% | 7% | 53% | 0% | 53 | 50 |
| The last 10% | 16% | 7% | 11% | 0% | 46% | 19% | 2% | 7 | 50 |

| Last hosts | Slowest 1% | Time live | Busy | Stolen | Daemon threads queued | MB/s out | Updates missed | Snapshots | Readers' gaps | Probable cause |
|---|---|---|---|---|---|---|---|---|---|---|
| edge31 | 910 ms | 64.4% | 31% | 56% | 0.58 | 4 | 5,252,230 | 1 | 40 late | A slower machine |
| edge38 | 206 ms | 97.6% | 38% | 35% | 0.31 | 11 | 83,385 | 1 | 0 | A slower machine |
| server1 | 205 ms | 95.6% | 35% | 40% | 0.49 | 16 | 550,264 | 1 | 3 late | A slower machine |
| edge7 | 201 ms | 94.4% | 24% | 58% | 0.41 | 0 | 7,354 | 1 | 1 late | A slower machine |
| edge6 | 184 ms | 97.9% | 37% | 42% | 0.35 | 4 | 266,972 | 1 | 2 late | A slower machine |
| edge41, the median | 48.9 ms | 100.0% | 36% | 13% | 0.16 | 50 | 61,993 | 1 | 0 |  |

- **The last host was the same machine in every run,** and the only one with blind readers. It lost 49 to 56% of its CPU time. No host took a second snapshot, so every gap was a reader's own.
- **The typical update** takes 1.5 ms to the publisher's ring, 5.7 ms through the rotation and 1 ms to a reader. Machines are idle for half of the time, and wait for the tunnels, as with raw sockets.
- With bursts of 20M/s, the p99 was 134 ms and the median reader live for 95%, without a violation. With datagrams of 1,472 bytes, they were 269 ms and 85%. Each is one run of 9 s.

**The faults of [the long bursts](#a-backlog-in-a-long-burst) were worse than before.** Both power losses hit the active publisher. The failovers took 1.88 and 1.33 s, and neither continued the stream, so every reader had a gap.
The longest recovery took 1.35 s, and there were five takeovers before the first power loss. No feed update was lost, and no answer was wrong.

| Failover | Until the takeover | What the standby's log shows |
|---|---|---|
| First | 1.1 to 1.4 s | Ready 0.3 s before, and then `stream_behind`. It missed 4.7M updates of the stream |
| Second | 0.1 to 0.4 s | Nothing. It had restarted 12 s before |

A standby retains 2M updates, which are 210 ms of a burst, so any longer wait ends in a snapshot. Why they waited was not traced. This cluster was noisier than the one whose takeover took 100 ms,
but one run each cannot exclude that the window, or the tolerance that a restarted standby now inherits, made it worse.

### Why a failover in a burst is slow

The question: which rule makes the standby wait for over a second, why does it take over without a fault, and what delays the hosts after the takeover? One machine and the simulation show none of it,
so it depends on the real machines' stalls and on 58 paths into each host. The standby prints the election's inputs, and each receiver its backlog.

A script stopped the active publisher and its server about 30 ms into a burst, and killed them 1.5 s later. Eleven such crashes at 5a90eb9 were all continued, and none waited for a second.

| Phase | With a backlog of 0.6M updates | Of 1.0 to 1.1M | Least possible |
|---|---|---|---|
| The standby waits: its tolerance, or until the backlog is half of what it can continue | 55 to 65 ms | 105 to 205 ms | 25 ms, the timeout |
| It writes the backlog, on the thread that would send it | 17 to 24 ms | 26 to 61 ms | 0 |
| The median host is stale | 0 to 149 ms | 269 to 593 ms | 0 |

**The network drains a backlog at about 11M updates/s,** which is 220 MB/s into each host with the parity. So in a burst of 10M/s a backlog hardly shrinks, and if it is older than `max_age`, readers are stale until the burst ends.
The assumption that 200 ms suffice for any backlog was wrong, and so was the value of the tolerance: four takeovers without a crash cost the median host 0, 0, 0 and 69 ms of stale time.
The backlog's limit was also ignored while any host had one update more than the standby's, which after a crash is the usual case.

Now the tolerance ends at a quarter of `retained_feed_updates`, 52 ms of a burst, and the backlog counts from the stream's head (`CrashInABurst.*`: 68 ms to the takeover, 203 before).
Alternating runs of 50 s on a second, quieter cluster. Each figure is one crash's stale time in ms; add `max_age`, 100 ms, for the time since the crash.

| Bursts | Code | Median host | Last host | Other hosts with a gap in the run |
|---|---|---|---|---|
| 100 ms in each second | Before | 122, 112, 99, 0, 105, 108, 80 | 169 to 277 | 0 |
| | After | 121, 0, 0, 247, 0, 150 | 0 to 361 | 0 |
| 600 ms in every 3 s | Before | 646, 706, 689, 712, 0 | 887 to 1,232 | 32 |
| | After | 0, 1,335, 0, 0, 0 | 0 to 2,208 | 30 |

- **With the scenario's bursts, every failover took under 500 ms on every host, without a gap,** before and after. That cluster's publishers had a low tolerance.
- **The 1,335 ms were a late feed.** The new publisher's own feed was held from 60 ms after its takeover until 0.6 s after the burst: [a loss on a nearly full path](bugs/narrow-feed-path.md), by its log. That may also explain the 1.1 s of the earlier run, whose feed was up to 570 ms late.
- **Bursts of 600 ms are beyond the slower hosts** with or without a crash. Their readers of many instruments get `late` gaps.

The real faults in those long bursts, at 62697a1: no feed update was lost, and every takeover was a continuation. The first power loss hit the standby. After the second, the median host was never stale,
the 90th percentile for 655 ms and the last host for 1,068 ms. The longest recovery took 1.36 s. Two stalls of the active publisher caused takeovers, with 505 and 766 ms of stale time, and 15 hosts without a fault had gaps.

A second question for 9 machines: does [the independent audit](audit.md) find a wrong answer with separate clocks, real power losses and real partitions? Namespaces share one clock and one scheduler.

### Release 0.4.0

The question: do the changed repairs, election and takeover hold the design load on 60 machines, and what are the release's figures? The changes were measured only in the simulation and on one machine.

**The median reader's p50 was 7 to 191 ms, by the CPU time that the hypervisor took. No run was without a gap, and none had a wrong answer.** The machines were noisier than ever before: raw sockets' p50 varied from 3.6 to 17 ms.
Nine runs of 60 s with new seeds, each followed by raw sockets, whose source is a publisher's machine and not the feeder's. Times are in ms.

| Cluster, commit | Feeder's stolen cores | p50 | Raw | p99 | Raw | Last host's p99 | Time live | Hosts with a gap | With a blind reader |
|---|---|---|---|---|---|---|---|---|---|
| First, cacfbc6 | 0.0 of 4 | 7.2 | 3.6 | 36 | 34 | 201 | 99.9% | 3 | 0 |
| | 2.4 | 191 | 4.0 | 2,162 | 33 | 2,310 | 45% | 60 | 60 |
| | 2.3 | 51 | 4.2 | 433 | 39 | 487 | 73% | 2 | 3 |
| The same with another feeder | 1.2 | 21 | No result | 2,299 | | 4,199 | 71% | 60 | 60 |
| | 1.5 | 36 | 11 | 480 | 75 | 4,266 | 76% | 7 | 11 |
| | 1.2 | 28 | 17 | 873 | 100 | 1,138 | 79% | 5 | 60 |
| Second, 605d66e | 0.4 of 8 | 20 | 13 | 99 | 58 | 386 | 99.6% | 4 | 2 |
| | 0.9 | 21 | 8.8 | 119 | 77 | 397 | 98.7% | 3 | 2 |
| | 0.4 | 15 | 5.8 | 91 | 45 | 380 | 99.3% | 4 | 2 |
| Between those, e8303c4 for 30 s | 0.9 | 16 | | 64 | | 406 | 100% | 2 | 0 |
| | 0.2 | 13 | | 63 | | 652 | 100% | 3 | 1 |
| | 0.5 | 18 | | 204 | | 1,412 | 93.5% | 4 | 1 |

- **The two runs with gaps on every host lost 21M and 9M feed updates.** The feeder's machine fell further behind than its history of repairs reaches. Readers were told.
- **The release was worse than e8303c4 in two pairs and better in one.** Its median host also lost more CPU time in all three, so the pairs show no gain and cannot exclude a small loss.
- **Six crashes in bursts at 605d66e** were all continued. The median host was stale for 0 to 215 ms and the 90th percentile for up to 280; the last one for 288 to 2,045 ms. Four other hosts had gaps in that run.
  With the slow feeder of the first cluster, the median host was stale for up to 613 ms. The checker had not finished a further such run after four minutes, and it was abandoned.
- Bursts of 20M/s left the median reader live for 78% and 14% of 15 s, and datagrams of 1,472 bytes for 78% and 70%, all on the first cluster while it was slow.

The tables of the last run of 605d66e. Its typical update took 14.9 ms, and the limit is 2.6 ms: three hops of half the idle round trip.

| From the scheduled time until | Typical: median host | 90% | Last | Slowest 1%: median host | 90% | Last |
|---|---|---|---|---|---|---|
| Sent by the feed | 278 µs | 278 µs | 278 µs | 2.05 ms | 2.05 ms | 2.05 ms |
| In the publisher's ring | 3.2 ms | 3.2 ms | 3.2 ms | 85.9 ms | 85.9 ms | 85.9 ms |
| In another host's ring | 11.6 ms | 17.4 ms | 31.5 ms | 81.8 ms | 163 ms | 382 ms |
| In its median reader's callback | 14.9 ms | 22.4 ms | 37.5 ms | 91.1 ms | 175 ms | 387 ms |

| Machine, share of its CPUs | Computing | System calls | Kernel and other programs | Disk | Stolen | Idle, readers live | Idle, readers not live | MB/s out | MB/s in |
|---|---|---|---|---|---|---|---|---|---|
| The feed's | 1% | 2% | 6% | 0% | 5% | 86% | 0% | 62 | 0 |
| The active publisher's | 9% | 7% | 12% | 0% | 22% | 50% | 0% | 44 | 32 |
| The fastest 90% of the others | 14% | 7% | 15% | 0% | 14% | 50% | 0% | 48 | 46 |
| The last 10% | 15% | 6% | 10% | 0% | 39% | 28% | 2% | 14 | 52 |

| Last hosts | Slowest 1% | Time live | Busy | Stolen | Daemon threads queued | MB/s out | Updates missed | Snapshots | Readers' gaps | Probable cause |
|---|---|---|---|---|---|---|---|---|---|---|
| relay3 | 387 ms | 92.0% | 39% | 24% | 0.34 | 26 | 1,324,676 | 1 | 6 late | Waiting for repairs |
| edge32 | 336 ms | 89.1% | 28% | 52% | 0.47 | 7 | 1,164,821 | 1 | 5 late | A slower machine |
| edge11 | 268 ms | 94.3% | 30% | 48% | 0.33 | 9 | 158,914 | 1 | 2 late | A slower machine |
| relay1 | 262 ms | 94.3% | 34% | 26% | 0.32 | 25 | 129,333 | 1 | 2 late | A slower machine |
| source1 | 232 ms | 93.9% | 29% | 42% | 0.46 | 3 | 2,440,158 | 0 | 0 | A slower machine |
| edge8, the median | 91.1 ms | 99.2% | 38% | 9% | 0.19 | 56 | 41,575 | 1 | 0 |  |

**What stands in the way** of a run without a gap is the hypervisor: the last hosts lose 24 to 52% of their CPU time, and they are other machines in each run. A reader that is too far behind must skip to a snapshot, by P4.
The feed's single path is the other limit. It carries 100 to 200 MB/s between two such machines, and a burst needs 100.

### Two sites

The question: does a second site 35 ms away get the design load without a gap on separate machines, also when a machine at an end of the link loses power? Emulated hosts share one clock, and their link has no real queue.
The smallest cluster that answers it has the feed, two publishers, and two gateways and four hosts at each site.

`scenarios/machines/two-sites.toml` on 15 machines of 4 vCPUs, with a round trip of 70 ms and 0.1% loss between the sites, and no `min_link_delay`. One run each. **Neither had a gap or a violation.**

| Measure | No fault, 20 s | Each of the four gateways loses power in turn, 45 s |
|---|---|---|
| Remote plain hosts: p50, ms | 42 to 45 | 42 to 47 |
| Their p99 | 61 to 75 | 373 to 548 |
| Their time live, with a `max_age` of 250 ms | 100% | 95% |
| Home plain hosts: p50 | 3 to 8 | 3 to 5 |
| Their time live | 100% | 99.5 to 100% |
| The link's bytes, in streams | 1.23 | |
| Longest stale period of a remote host | None | 0.9 s, for a home gateway lost just before a burst |

The limit of the typical update is 35 ms of the link and about 5 ms of the other hops. While the second home gateway was the source, bursts made remote readers stale for up to 0.4 s. It lost a quarter of its CPU time, and was not replaced.

### `unicast-design-load` on one machine

Three alternating pairs on an idle guest. The hypervisor was busy during the first pair. The earlier commit had two relays.

| Measure | 27ef8a3 | 9b5bbdc |
|---|---|---|
| Violations | 124; 88; 100 | 0; 0; 0 |
| Typical update, ms | 2,687; 4,835; 4,623 | 10.4; 6.8; 7.1 |
| Slowest 1%, ms | 6,899; 9,328; 9,030 | 188; 24; 28 |
| Worst reader's p99.9, ms; the target is 50 | 9,564; 9,773; 9,576 | 325; 73; 98 |
| Undelivered updates of the worst unfaulted reader | 25.0M; 25.0M; 25.0M | 1.6M; 0; 0 |
| Slowest recovery, ms | 4,298; 4,229; 6,485 | 228; 94; 92 |
| Bytes an update that the publisher's host sends | 72; 56; 59 | 19.4; 17.5; 17.6 |

## `deployed` on one machine

### Before: 27ef8a3

Ten runs on an idle guest with 32 vCPUs, from the feed's arrival, without a violation. The readers are threads of one machine, so the median and the last of them stand for the hosts.
Cells are the median of the runs, in µs.

| In the callback of | Typical | Slowest 1% | p99.9: median reader | p99.9: last reader | The limit: typical | The limit: p99.9 |
|---|---|---|---|---|---|---|
| 4 local readers | 10.8 | 101 | 240 | 328 | 3 | 39 |
| 12 remote readers | 48 | 192 | 313 | 435 | 17 | 39 |

The typical limit counts a receive call (1.5 µs) and a cache line's transfer to a reader (1.3 µs), and for a remote reader one send (13 µs) and a second receive call. The limit of the p99.9 is
an empty loop's on the readers' cores, in the same runs.

The stages come from an earlier, instrumented build of the same commit, which read the time stamp counter after each. They are means of three runs with the old tap, which lengthens only the tails.

| Stage, µs | Local: typical | Slowest 1% | Remote: typical | Slowest 1% |
|---|---|---|---|---|
| In the feed's socket | 5.3 | 85 | 5.4 | 74 |
| Publisher: receive, admit, write | 2.5 | 44 | 2.6 | 36 |
| Waiting for the sender | | | 15.0 | 49 |
| Sender: encode, send | | | 13.1 | 40 |
| In the receiver's socket | | | 0.0 | 57 |
| Receiver: receive, decode, write | | | 3.9 | 35 |
| Reader | 1.8 | 25 | 2.3 | 89 |

| Thread, share of the run | Computing | System calls | Disk | Waiting for input | Stalled by the machine |
|---|---|---|---|---|---|
| Publisher | 15% | 18% | 0 | 64% | 2% |
| Sender | 6% | 89% | 0 | 3% | 2% |
| Receiver | 10% | 9% | 0 | 79% | 3% |
| Remote reader | 13% | 0 | 0 | 85% | 2% |

- **The typical remote update waits for the sender,** which is always in a send call, two for each batch because of the mirror.
- **The last updates are last because a core stalled** and the backlog then drained at only 19M updates/s. The median and the last local reader differ little, so most of that is the publisher's core.

### After the new feed rules, segment and wire format

Two sets of ten alternating pairs, each on its own guest, without a violation. Cells are medians in µs, for 27ef8a3 and then the later commit. The stages were not measured again.

| Later commit | Machine's wait for the hypervisor in a run | Local p50 | Worst local p99.9 | Remote p50 | Worst remote p99.9 | Changes to stale |
|---|---|---|---|---|---|---|
| 89b3eb8, with feed times in steps of 1 ms | 0.05 to 0.13 s | 11.8; 11.2 | 497; 208 | 50; 47 | 550; 664 | 13; 5,002 |
| 3d615f0 | 0.4 to 0.6 s | 12.0; 13.1 | 988; 909 | 53; 56 | 1,655; 1,834 | 27; 15.5 |

The tails' ranges overlap in both sets, so neither shows a gain or a loss. The stream takes 11 bytes an update instead of 25.6. In one run of 89b3eb8 the local readers had
a remote reader's p50, probably after a takeover without a fault.

### After a sender for each path

Ten alternating pairs on one guest, without a violation. 698193e has [two sending threads](racing-senders.md), and so one more busy core.
**The typical remote update takes 33 µs instead of 50, against a limit of 25. Every target is still missed, in all ten runs.** Cells are the median (range), in µs.

| Measure | 27ef8a3 | 698193e | Target |
|---|---|---|---|
| Local: typical | 12.3 (10.7-13.3) | 12.7 (10.8-13.7) | |
| Local: p99 | 116 (57-757) | 67 (50-127) | |
| Local p99.9: median reader | 193 (96-902) | 131 (85-561) | |
| Local p99.9: last reader | 198 (98-1,358) | 167 (88-716) | 50, or 60 by the empty loop |
| Remote: typical | 50 (44-61) | 33 (30-36) | 25 |
| Remote: p99 | 195 (140-926) | 141 (116-191) | |
| Remote p99.9: median reader | 344 (199-2,229) | 270 (178-756) | |
| Remote p99.9: last reader | 1,093 (640-23,496) | 373 (319-4,950) | 200 in nine runs |
| An empty loop's p99.9: median core | 40 (31-428) | 40 (33-52) | |
| An empty loop's p99.9: last core | 130 (46-4,723) | 108 (42-569) | |
| Changes to stale | 22 (1-163) | 2 (0-14) | |

The stages are the medians of four further runs of `bench/tail/time-stages deployed`, whose tracing adds about 1 µs. Each cell is the mean over those updates.

| Stage, µs | Local: typical | Slowest 1% | Slowest 0.1% | Remote: typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|---|---|---|
| From the arrival until the publisher's receive call | 6.3 | 27 | 37 | 6.2 | 19 | 17 |
| That call | 1.9 | 8 | 12 | 1.9 | 5 | 4 |
| The sending thread is in an earlier send | | | | 2.0 | 13 | 10 |
| Admit, write, read the ring, encode | | | | 4.9 | 20 | 15 |
| The send call, until delivery | | | | 11.8 | 17 | 15 |
| In the receiver's socket | | | | 0.3 | 51 | 82 |
| Its receive call | | | | 1.8 | 10 | 8 |
| Decode, write, and the host's first callback | 4.7 | 33 | 33 | 4.4 | 33 | 34 |
| This reader's callback | 0.6 | 15 | 62 | 0.6 | 16 | 110 |
| Total | 13.4 | 84 | 143 | 33.9 | 181 | 320 |

| Thread, share of the run | Calls with data | Computing | Disk | Waiting for input |
|---|---|---|---|---|
| Publisher | 20% | 27% | 0 | 53% |
| Each sender | 60 to 70% | Up to 40%, with its waiting | 0 | |
| Receiver | 17% | 27% | 0 | 56% |

- **The limit of the typical remote update is 25 µs here.** The five stages in the kernel take 22, and each of two rings needs 1.3 to reach a reader. The earlier limit of 17 left out the feed's way
  from the arrival's timestamp to the socket, on the feeder's core. Raw sockets need 10.4 to 12.5 µs for one send to four or five hosts. So the target needs a product that takes no time, or a cheaper network.
- **The last readers are last because their own core or their receiver's stalled.** Those two stages are 60% of the slowest 0.1%, and the wait for the sender is 3%. An empty loop on the last core has a p99.9 of up to 569 µs.
- **A local update passes three cores,** the feeder's included, and a remote one five. The local p99.9 was 2.6 to 3.0 times the empty loop's in the three runs with the lowest tails.

| Other measure, three runs each | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| `paused-daemons-two-senders`, at an earlier commit: remote p99.9, µs | 10,240 | 10,798 | 10,300 | 200 |
| The same with pauses of the sending threads alone: median reader | 936 | 300 | 212 | |
| The same: last reader | 4,232 | 2,037 | 235 | |
| `slow-readers`: the publisher's rate, faulted over healthy | 1.00 | 1.00 | 1.00 | 0.95 |
| Its latency, the worse of p50 and p90 | 0.91 | 0.83 | 1.00 | 1.05 |
| Its p99 | 1.12 | 0.93 | 0.95 | 1.05 |
| The p50 or p90 between two healthy intervals | 1.35 | 1.11 | 1.22 | |

Pauses of 10 ms of a sending thread are hidden. Those of a ring's writer are not, and need [racing writers](racing-senders.md#what-racing-ring-writers-need).

### After racing ring writers

Ten alternating runs on one guest with a quiet hypervisor, without a violation. 7d05614 has [mirror threads](racing-writers.md), and so 30 spinning threads instead of 26; that entry has each change's own gain.
**Pauses of 10 ms are hidden. The remote p50 is 32 µs against a target of 25, and the worst remote reader met 200 µs in three runs of ten.** Cells are the median (range), in µs. `deployed-single-path` had three runs.

| Measure | 27ef8a3 | `deployed-single-path` | `deployed` | `paused-daemons` |
|---|---|---|---|---|
| An empty loop's p99.9 | 36 (26-45) | 36 (26-47) | 37 (35-41) | 36 (25-43) |
| Local p50 | 9.7 (8.8-13.2) | 10.4 (10.1-11.8) | 11.8 (10.5-13.4) | 12.0 (9.9-12.9) |
| Local p99.9 | 157 (67-3,670) | 112 (78-138) | 111 (86-202) | 113 (88-161) |
| Worst local reader's p99.9 | 226 (79-3,680) | 168 (84-634) | 129 (96-839) | 150 (96-371) |
| Remote p50 | 41 (39-58) | 34 (33-46) | 32 (27-36) | 32 (27-35) |
| Remote p99 | 222 (103-1,501) | 216 (188-362) | 130 (98-166) | 135 (102-158) |
| Remote p99.9 | 492 (148-4,529) | 370 (343-801) | 187 (137-350) | 198 (148-254) |
| Worst remote reader's p99.9 | 1,458 (200-4,998) | 478 (409-826) | 253 (149-3,853) | 317 (171-1,175) |

The stages are the medians of four further runs of `bench/tail/time-stages deployed`. Each cell is the mean over those updates.

| Stage, µs | Local: typical | Slowest 1% | Slowest 0.1% | Remote: typical | Slowest 1% | Slowest 0.1% |
|---|---|---|---|---|---|---|
| From the arrival until the publisher's receive call | 5.6 | 51 | 66 | 5.6 | 42 | 50 |
| That call | 1.8 | 10.9 | 9.2 | 1.8 | 9.1 | 7.8 |
| The sending thread is in an earlier send |  |  |  | 1.8 | 27 | 37 |
| Admit, write, read the ring, encode |  |  |  | 3.9 | 22 | 30 |
| The send call, until delivery |  |  |  | 9.8 | 15.6 | 17.1 |
| In the receiver's socket |  |  |  | 0.2 | 8.9 | 12.6 |
| Its receive call |  |  |  | 1.8 | 4.2 | 5.7 |
| Decode, write, and the host's first callback | 4.0 | 39 | 44 | 4.9 | 20 | 28 |
| This reader's callback | 0.6 | 8.3 | 39 | 0.7 | 10.7 | 50 |
| Total | 12.2 | 106 | 166 | 30 | 158 | 228 |

| Thread, share of the run | Calls with data | Computing, until its next call | Disk | Waiting for input |
|---|---|---|---|---|
| Publisher | 22% | 33% | 0 | 45% |
| Each sender | 59 to 72% | Up to 41%, with its waiting | 0 | |
| Each receiving thread | 9% | 15% | 0 | 76% |

- **The remote p50 of 25 µs.** The five stages in the kernel take 19 µs, the wait for a free sender 1.8, and two rings need 1.3 each: a limit of about 23.5 on this guest. The product's two stages take 9 µs, so the target leaves them about 4.
- **The local p99.9 of 50 µs.** The worst reader has 3.5 times an empty loop's. The largest part of the slowest 0.1% is the wait in the feed's socket, behind the publishing thread's stall and its backlog. A helper starts only after 40 µs, and
  most timer ticks stop all cores together, so racing cannot hide a short stall. The local p50 is 2 µs above 27ef8a3's, of which claims are about 1.
- **The worst remote reader's 200 µs.** The median reader met it in six runs. Where the tail was higher, the readers' own stage was most of it (417 of 595 µs in the worst traced run), and a reader's core cannot be doubled.
  Otherwise it is spread over the feed's socket, the senders and the receiver, none of which has more than a quarter.
