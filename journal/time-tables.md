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

That is 2M updates/s with 10M/s bursts on one feed line, 20 sleeping readers a host, and a `max_age` of 100 ms. The feed of 3 s repeats with its opening.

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
