# Where the latency tail comes from

**Problem.** p99.9 was 101 µs on the publisher's host over a floor of 40, 173-206 µs on other hosts, 437 µs while a host failed, and
1.7 ms with a UDP feed. All of it had been put down to the machine, without evidence. Three causes were the product's, and one the
scenario runner's.

**Method.** A temporary build read the clock between the phases of each spinning thread, and logged every phase above 15 µs. Those were
joined with `perf record` of `sched_switch`, `page_fault_user` and the interrupt vectors on the same clock. A stall with no event
in the guest is the hypervisor's. The machine is a shared 32-vCPU AMD EPYC guest unless stated, and the tracing adds to every figure.

| Stall of a spinning thread | A second | Length, µs | Whose | Outcome |
|---|---|---|---|---|
| Timer tick, of which the handler is 5 µs | 250 | 36-69 | Kernel and hypervisor | This kernel has no `nohz_full` |
| No event in the guest | 200-300 | 28-56 | Hypervisor | |
| The same, while the hypervisor is busy | Up to 10 | 200-5,700 | Hypervisor | |
| A tick inside a send, which defers RCU work to `ksoftirqd` | 20-60 | 70-120 | Kernel; the emulated switch runs in the send | |
| An unpinned process takes a time slice on a reader's CPU | 1, on one CPU | 4,000-19,000 | No core is isolated | The worst readers |
| `kworker` | 1 | 60-800 | Kernel | |
| The sender's batch stays open | Throughout a burst | Up to 300 | **Product** | Fixed |
| A receiver sends a clock probe | 40 | 30-180 | **Product** | Fewer |
| Page faults of a reader | 39 in the first 12 ms | 40-190 | **Product** | Fixed |
| The feeder writes its records, on the publishing thread | 100 | 35-55 | Runner | Now 5 µs |
| A reader writes its records | 10 | 35-90 | Runner | Left: a mapped file would not survive a power loss |
| The publishing thread reads its socket | 1,000 | 1.5-4; 7-10 with a status | Product | Left: far below the tail |

Monitor threads, logging and the refresh cycle were suspected, and none appeared. Which vCPUs share a core is the hypervisor's choice
and was not measured.

## The floor of a pipeline

`pipeline_floor` (bench/tail) records the stalls of 21 empty spin loops, and computes what they do to 10M updates/s. Median core's
p99.9 in µs on a quiet machine, as the median and range of six runs:

| Cores that an update passes | No work | 25 ns an update on each |
|---|---|---|
| 1 | 31 (26-34) | 34 (29-36) |
| 2, as for a local reader | 38 (31-41) | 42 (34-45) |
| 4, as for a remote one | 46 (37-91) | 50 (42-152) |

On the shared machine, four cores with work gave 152, 291 and 549 µs. The model lets each update move on alone. The real path moves a
stall's backlog in batches through two system calls, and so takes longer.

## The sender's batch stayed open

The sender encoded slots until it met an unwritten one. Slots are [stored through memory](ring-polling.md), and one that is written after
its prefetch is a separate miss. When that miss takes about 100 ns, the publisher of a 10M/s burst has written the next by then. So the
sender never met an unwritten slot, and the first update waited until the batch was full. It depends on which cores the hypervisor gives
the two threads, which is why it looked like noise.

The variants alternated every 5.3 ms inside one run of `cross-host`. Ranges of three runs, in µs:

| A batch ends | Encoding, p99 | Remote p50 in bursts | p90 in bursts |
|---|---|---|---|
| At the first unwritten slot | 159-176 | 118-127 | 208-234 |
| **At the first origin time after its start** | 5.7-7.1 | 30-34 | 56-72 |
| The same, 400 ns earlier | 5.5-7.0 | 31-34 | 49-64 |
| At the cursor, loaded once | 5.7-7.3 | 30-34 | 52-76 |

The origin time needs no load of a line that the publisher writes, and keeps an uncommitted message whole. If a handler passes arrival
times that are old by some lag, the batch can stay open for that lag, and no longer.

## Clock probes

A probe wakes a sleeping recovery server. Here the sender's CPU pays for that wake-up, which a real network would spare it. The probe's
delay also loosens the [clock bound](freshness-and-clocks.md), so fewer probes make prices look older. Ranges of three alternating runs:

| Probes | Stalls a second, recovery host | Other hosts | Apparent age, p50, µs: recovery host | Other hosts |
|---|---|---|---|---|
| Every 25 ms | 40-41 | 40-41 | 172-188 | 311-377 |
| Once the bound is 100 ms old | 10-12 | 17-21 | 221-254 | 344-442 |
| The same, in pairs | 12-17 | 24-34 | 139-172 | 205-254 |

The second row was committed first (918335c), and its cost was found only afterwards. The second probe of a pair meets a server that is
already waking. The product sends pairs, and counts the 100 ms from its own last sample, since the last row's other hosts also probed
whenever their server's bound aged. Data that looks old, a lost reply or a small `max_age` restore the 25 ms, so failover does not wait.
The effect on p99.9 by itself is inside the range between runs.

A thread for the probes was not built. Waking it would cost the same, so it would need its own timer, and its delays would make
servers look silent.

## Page faults at the open

A subscriber touched its table at attach, but not its 160 KB of ids. Those 39 faults fell into the 12 ms of definitions that open
`same-host`, when a reader has the least reserve. That is 0.24% of the run, enough to decide its p99.9. A run now has no page fault on a
reader's or the publisher's CPU.

| `same-host`, µs, five alternating runs of 6f06517 | Untouched | Touched |
|---|---|---|
| p99.9 | 120 (103-390) | 100 (75-174) |
| Worst reader's p99.9 | 1,190 (359-3,620) | 413 (137-779) |
| Floor | 42 (39-44) | 38 (32-44) |

Each run with the change was lower than the one before it, but the ranges overlap, and p99.9 is still 2.0 to 3.9 times the floor.
The pipeline's floor explains 1.4 times. The rest was not attributed.

## All changes together

A quiet machine, three alternating runs of c902810 with and without the batch's end, the probes and the feeder's mapped records:

| Remote readers, µs | | Without | With |
|---|---|---|---|
| `cross-host` | p50 in bursts | 46 (40-48) | 34 (32-37) |
| | p99 | 144 (96-186) | 89 (87-92) |
| | p99.9 | 220 (143-256) | 138 (132-149) |
| | Worst reader's p99.9 | 233 (147-263) | 189 (136-462) |
| `failures-in-bursts` | p50 in bursts | 65 (55-70) | 23 (22-23) |
| | p99.9 in bursts | 370 (305-405) | 168 (124-210) |

Five later runs of `cross-host` on another such machine, with floors of 36-47 µs for the median core and 62-319 for the worst, gave a
p99.9 of 253 µs (114-400) and a worst reader of 552 (118-1,120). So 200 µs holds only while every core of the path is quiet.

Most of the tail of `failures-in-bursts` came from its bursts, and not from its failures. One effect of the failures remains in some runs on the
shared machine: while a paused or starting receiver's socket fills, each send takes 300-500 µs, and p99.9 reached 3 to 21 ms. On the bridge
that socket holds the sender's own pages, so the sender needs new ones, which [the hypervisor must supply](new-host.md). This is an
inference: four runs under the profiler did not show the effect.

## The UDP feed

Latency counts from the schedule, so it includes the feeder, which stands for the exchange. It makes four sends for each message, to two
lines of two publishers, and they take 30 µs together. The age of an update in µs, in `healthy-10-minutes`:

| Stage | p50, 5 s | p99.9, 5 s | p99.9, 50 s with a busy hypervisor |
|---|---|---|---|
| Before the feeder's first send | 19 | 156 | 950 |
| The publisher has received and checked it | 28 | 205 | 1,110 |
| Published | 30 | 221 | 1,110 |
| A local reader's callback | 34 | 238 | 1,330 |

The product's share of the p50 is about 9 µs, from the receive call on, for the 90 updates that the feeder has then collected. With one
publisher, and so two sends, the local p50 is 22 µs (20-25) against 40 (34-61). The tail of a millisecond is there before the first send: the
feeder's vCPU stopped for up to 5.7 ms, and a core that is busy with sends catches up slowly.

Five runs of 4 s on a quiet machine show the same. In two of them p99 was above 4 ms too, which is a backlog through the bursts
and not a single stall. The feeder copies each update four times, 1.6 GB/s in a burst.

| p99.9, µs | Run 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| The feeder's last send has returned | 4,910 | 162 | 4,330 | 498 | 247 |
| A local reader's callback | 4,940 | 150 | 4,280 | 445 | 202 |

Multicast lines would halve the feeder's work. The scenarios keep unicast, because the failover tests share this feeder.

At 16M/s the feeder's core is saturated. The standby's main thread then takes 46 ns an update: 10 to receive the stream, 22 to write it
and 14 for its private table. That is a limit of 21M/s, which this feeder cannot offer, so it was left.

## The remote p50

With one host at 2M/s, p50 is 3.4 µs above [raw sockets](send-cost.md), which have no ring. The stages account for it: 0.3 µs from the
publisher to the sender; 1.0 µs of encoding, which counts 1.5 times because it lengthens the send cycle; 0.5 µs to decode and write; and
about 1 µs to 16 readers. Most of that is three trips through memory.

## What did not help

| Change | Result |
|---|---|
| The sender prefetches only the slots that it expects, by the last batch or by the cursor | Remote p50 0.1-0.3 µs lower, of 18, alternating inside three runs. Not taken |
| A starting receiver opens its live socket last, so that less is queued | `new-host` p50 56-72 ms against 41-67. Its set-up after the socket is already short |

## Attribution of each late update

`tail_attribution` (bench/tail) runs a publisher at 10M/s, 20 readers and four empty spin loops in the same two seconds. Each thread logs its pauses above 15 µs, with
the context switches and page faults in them. Each update above its reader's p99.9 is charged to the stall that covers most of its latency.

Four of five runs at 24122e4 met a busy hypervisor: two empty loops alone gave 1.8 to 65 ms, and 93 to 100% of the late updates were in stalls with no event of the
thread. The fifth, with no wait for the host's CPUs:

| Measure | Value |
|---|---|
| Median reader's p99.9 | 75 µs |
| The same from its own and the publisher's stalls, with no work | 57 µs |
| The same from the first pair of empty loops | 49 µs |
| The same from the second pair | 87 µs |
| Stalls a second: median reader | 357 |
| Stalls a second: publisher | 390 |
| Stalls a second: empty loops | 352 to 366 |
| Worst reader's p99.9 | 878 µs |

| Cause of the updates above p99.9 | All readers | Worst reader |
|---|---|---|
| Publisher: interrupt or hypervisor | 57.0% | |
| Reader: interrupt or hypervisor | 30.9% | |
| Reader: preempted | 5.6% | 100% |
| Publisher: preempted | 5.4% | |
| No stall | 0.9% | |
| Publisher: page fault | 0.2% | |

A reader stalls as often as an empty loop, so statistics files and table misses make no stalls. The product's share is the 18 µs above the stalls alone: the time to
publish and deliver what a stall has queued. It shrinks only with the cost of an update. The tool does not name the thread that preempted the worst reader,
and it does not cover remote readers.

## The opening became slower

After the writer began to keep one id for each symbol, `same-host` had a p99.9 of 171, 1,562, 203, 68 and 76 µs, against 74 to 91 µs at 7e4c913. Its opening is 0.24% of
the run, and 10M/s leaves 100 ns for an update. Nanoseconds for each of the 120,000 updates that open 40,000 instruments, at 30 a call, in seven alternating runs on a busy
development machine:

| Variant, each added to those above | Median | Range |
|---|---|---|
| 7e4c913 | 38 | 32-41 |
| With the symbol directory and feed admission | 94 | 74-137 |
| The directory's pages are touched at start-up | 96 | 65-113 |
| The buckets of the next definitions are prefetched | 78 | 47-87 |

Page faults were the first guess, and gained nothing here. That change stays, because a fault on the publishing thread can take over 100 µs when the hypervisor must supply the page.
The opening is still twice as slow as it was.
