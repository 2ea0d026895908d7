# A sender for each path

**Problem.** In `deployed`, a typical remote update took 59 to 63 µs, and waited 21 µs of them for the sending thread. That thread sent each batch to both groups in series.
A send takes 14 µs there, because the emulated switch and five network stacks run inside it. So a batch left only every 37 µs.

Times are µs from the feed's arrival, on guests with 32 AMD EPYC vCPUs. `bench/tail/time-stages deployed` gives the stages, and [the time table](time-tables.md#deployed-on-one-machine) has them.

## The design

Each path has its own `Sender`, which reads the ring from its own position and sends everything since its own last send. Receivers already took each update from whichever datagram had it first.

- **On one thread** the two take turns. Each send then carries new updates, where every second one did.
- **With `mirror_cpu`** each has a thread. They race without a claim, since both paths carry everything. A pause of either is hidden, however long.
- **They share one word**, the position up to which either has begun to send. A batch with nothing beyond it stays open for up to 25 µs, so that one thread is free for the next update.
  Otherwise both wake at the same update and are busy at the same time.

The same word lets a path with a full send buffer drop a batch once the other has overtaken it, as [before](redundant-paths.md#a-slow-group).

## Options

Remote p50 of three alternating runs, on a guest whose hypervisor was busy:

| Option | Sending cores | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Both sends in series (8612665) | 1 | 63.8 | 61.3 | 61.2 |
| Turns, without a hold | 1 | 47.7 | 35.6 | 45.6 |
| Turns, with a hold of 10 µs | 1 | 46.5 | 44.5 | 38.8 |
| Two threads, without a hold | 2 | 38.5 | 37.0 | 31.9 |
| Two threads, with a hold of 10 µs | 2 | 36.8 | 37.3 | 33.6 |

Runs differ by more than small changes do. So those alternated inside one run, every 32,768 or 131,072 updates. Two runs; the hypervisor was idle in the second:

| Variant | Two threads, run 1 | Run 2 | One thread, run 1 | Run 2 |
|---|---|---|---|---|
| No hold | 42.6 | 38.5 | 50.4 | 41.7 |
| A hold of 10 µs | 41.1 | 35.4 | 52.8 | 40.9 |
| **A hold of 25 µs** | 39.5 | 34.3 | 52.0 | 40.4 |
| The ring is read in runs of quotes and trades | 41.3 | 36.2 | 51.1 | 41.1 |
| **In runs of any kind, eight slots at a time** | 41.2 | 35.8 | 52.4 | 40.6 |
| The same, and a short run ends the batch | 42.2 | 36.4 | 51.7 | 41.1 |
| The same, and the batch ends only at the cursor | 40.5 | 36.0 | 51.6 | 41.0 |

The hold gains 3 to 4 µs with two threads, and about 1 with one. The way of reading gains nothing beyond the noise, and stayed because it is shorter.

The second thread matters most in bursts, in which one thread that encodes everything twice is nearly saturated. Two pairs on a quiet guest:

| Remote readers | One thread, pair 1 | Pair 2 | Two threads, pair 1 | Pair 2 |
|---|---|---|---|---|
| p50 | 35.1 | 39.6 | 31.5 | 33.5 |
| p50 in bursts | 67 | 85 | 53 | 59 |
| p99 | 589 | 342 | 132 | 157 |
| p99.9 | 1,076 | 517 | 217 | 239 |

**The default is one thread.** It has most of the gain at no further core, so it is right on two cores too. `deployed` sets `mirror_cpu`, and so needs 30 cores instead of 28.

**Costs.** Each update is encoded twice, at 10 ns each. The paths' datagrams overlap, so a receiver verifies and decodes duplicates that it used to drop unread: in the simulation with equally fast paths, 6,685 updates in 200 ms
instead of none. Only a later path's datagrams are still all dropped.
A host whose one path is dead gets an isolated update up to 25 µs later.

## What failed, or was not built

| Change | Result |
|---|---|
| An empty `MSG_MORE` send in idle time, so that the route and the packet are ready | 0.55 µs of 12 in `raw_socket_bench`, in three runs. It needs a socket that sends nothing else. Not taken |
| Connected sockets | [No gain](send-cost.md#experiments): the kernel ignores their route for multicast |
| Behind a backlog, a receiver reads only the path with new data, for up to 250 µs | Drain rate 25, 30 and 29M/s against 28, 29 and 29. The tails of six pairs overlap. Deleted |
| The scenario's readers store their records through a mapping | The tails of six pairs overlap, so the harness stayed as it is |
| Two threads on one group, which claim ranges | Not built. Their sends overtake each other, which a receiver takes for loss, and a paused claimant leaves a hole |
| Probes and announcements on another thread | Not built. By estimate they take 0.3% of the first thread, which the other path covers |
| A codec path for single updates | Not built. Encoding and decoding one take 77 ns together, 0.2% of the typical latency |
| Half the rotation's batch interval, for 4 and 8 unicast hosts | p50 74 to 160 µs instead of 103 to 180 in two quiet runs. With a busy hypervisor, 8 hosts had 512 instead of 224, and a quarter of the interval overloads the forwarders. Not taken |

A small unicast cluster therefore still pays for the rotation's hop, unless its hosts have `forwarding = false`. Choosing by itself would need the link's capacity, which a virtual interface does not report.

## The tail

`perf` recorded every context switch, page fault and function-call interrupt on the pinned CPUs, in three runs.

| Cause | In 5 s | Whose | Outcome |
|---|---|---|---|
| First use of a socket's receive buffers, during its first backlog | 430 page faults in all daemons, in a scaled-down run | **Product** | Touched when the socket is opened |
| The encoder refits its layout, on both paths at the same update | About 120 times 25 µs | **Product** | One field in each frame |
| `ksoftirqd` preempts a sending thread or a feeder | About 1,000 times 10 µs | Kernel, for the emulated switch | |
| `kworker` | About 140 times, for up to 520 µs | Kernel | |
| The monitor, the scrubber, statistics and logging | No preemption | | They run on other CPUs |

The effect of the two fixes is below the range between runs. In the slowest 0.1% on a quiet guest, the sender's wait is 6 to 14 µs of 430 to 750. The rest is single stalls of 0.2 to 4 ms
of the publishing thread, a receiver or one reader. They are the hypervisor's, by inference: in the two quiet runs under `perf`, no timed preemption exceeded 0.33 ms, while the worst remote
reader's p99.9 was 0.5 and 1.4 ms. With a busy hypervisor they reach 200 ms.

## What racing ring writers need

They are [built now](racing-writers.md), and the second thread has become the default.

`paused-daemons` still has a remote p99.9 of 10 ms, because it also pauses the publishing thread and the receivers. Senders could race without a claim because they only read. Writers need more:

- **An input for each thread.** Each path now has the whole stream in order, so a receiver's second thread can take the mirror group, and a publisher's can take line B. Two sockets on one group [stall the kernel](harness-corrections.md).
- **One content for each position.** Heartbeats, clock bounds, flags and feed gaps take ring positions by timing, and the two copies of an update can have different origin times. So a thread must claim a range with
  its control records and origin times, and the other must be able to complete that claim from its own input.
- **A bound on the lead.** A writer that resumes a lap late would store over newer slots. The leader must stop short of that, or the slots need wider lap tags.
- **One owner for the table**, which then follows the ring like a reader, and one for repairs, epochs and the election.
- **A reader's own core cannot be doubled.** Its stalls were a fifth to two thirds of the slowest 0.1% here, and they decide the worst reader's p99.9.
