# Many streams in one daemon

**Problem.** A stream for each venue is the only design in which a dead venue goes stale by itself. But 16 venues took 16 files, 80 ports, 16 spinning cores and
1.4 GiB of shared memory on each host.

## Sockets

| Option | Result |
|---|---|
| One socket for all groups | A socket joins at most 20 groups by default, and one stream's overload would overflow the buffer of all |
| `SO_REUSEPORT` with a classic BPF program on the stream id | It returns an index, and the kernel moves sockets between indexes when one closes. The stable form needs eBPF, and so privileges |
| **A socket for each group, and shared unicast sockets** | Chosen. The kernel separates multicast, and each stream has its own buffer. `PortMultiplexer` copies unicast to bounded inboxes by (stream id, partition) |

- The kernel coalesces datagrams of one source, and one server now sends several streams, so a batch is split by each datagram's header.
- Any thread that finds the shared socket readable routes for all. A fixed routing thread would have made one stream's long pass everyone's delay.
- A publisher is a process of one stream, and can be a user's program, so it cannot share unicast ports. It has five from a required `number`. The position in the file would have
  changed with a removal, and a hash of the name would have needed thousands of ports in a firewall.
- A plain host's server for its peers has the fifth shared port. The same host can run `furlong recovery` for a stream that it publishes.

## Scheduling

The loops are unchanged. `StreamTransport::wait_for_datagram` records a deadline instead of blocking, and `StreamScheduler` gives a pass to each stream with a datagram or an expired deadline.
One `epoll_wait` a round replaces three receive calls for each stream. A file with one stream uses none of this.

The simulation's kind `shared_ports` runs the same multiplexer and scheduler, coalesces each unicast datagram with copies for another stream and another partition, and overloads that stream.
No seed draws it, so that the seeds of known bugs keep their runs. 450 seeds with it had no violation.

## The datagram rate, a wrong guess

The same total of updates was expected to cost the same. But a spinning sender's batch is whatever arrived during its last send, so 8 senders send 8 times the datagrams of one.
Scenario `many-streams`, 2M updates/s with bursts of 10M/s, 32 cores, three runs each:

| Streams | Pacing | Datagrams/s read | p50 |
|---|---|---|---|
| 1, in a file of one stream | none | | 15.2 to 15.5 µs |
| 1, through the scheduler | none | 111k to 131k | 15.4 to 18.4 µs |
| 8, all spinning | none | 440k to 530k, the limit | 430 to 520 ms, and blind |
| 16, 4 spinning | none | 290k to 330k, the limit | 690 to 750 ms, and blind |
| 8, all spinning | 32 µs | 230k to 250k | 62 to 300 µs |
| 16, 4 spinning | 64 µs | 91k to 140k | 74 to 178 µs |

The last two rows come from a machine whose virtual CPUs waited for a sixth of the time. With pacing no reader was blind without a fault, and about a third of the receiver's samples were in its idle loop.

**The target, a p99.9 within 1.5 times that of one stream, was missed in every run.** A second machine waited for 29%, 19% and 9% of the time in its three rounds:

| Streams | p50 in each round | p99.9 in each round |
|---|---|---|
| 1, in a file of one stream | 34, 22, 20 µs | 18, 0.26, 1.0 ms |
| 16, 4 spinning | 8,500, 266, 162 µs | 640, 83, 128 ms |
| The same with `batch_interval = "40us"` | 12,000, 59, 61 µs | 420, 15, 17 ms |
| 8, all spinning | 10,200, 133, 67 µs | 285, 84, 9.7 ms |
| 1 busy and 15 idle | 49, 49, 44 µs | 118, 15, 16 ms |

These runs use 26 or more CPUs and the one stream uses 5, so the machine's waits hit them much harder. That does not prove that the tail is the machine's: one busy stream beside 15 idle ones
never had a p99.9 below 11 ms, which a stall in the daemon would also explain. The candidates are the page faults of arrays that are no longer populated, and the monitors' passes over all tables.


### The time table

`bench/streams/time-table many-streams` on an idle machine of 32 vCPUs, two runs, in µs. A stage's figures are the upper bounds of its power-of-two buckets.

| Stage | 1 stream, p50 | 1 stream, p99.9 | 16 streams, p50 | 16 streams, p99.9 |
|---|---|---|---|---|
| Feed | 16 | 33 | 16 | 33 |
| Publication | under 1 | 66; 131 | under 1 | 66 |
| Sending | 8 | 66; 131 | 66 | 262 |
| Receipt | 66 | 262 | 66 | 16,777 |
| Scheduled time to callback | 17; 19 | 170; 195 | 81; 80 | 19,923; 18,350 |

The receiver's thread was busy for 1.7 and 1.8 s with one stream, and for 4.3 and 3.8 s with 16. It waited under 2 ms for its CPU and took 46 page faults, and its longest pass was 0.6 and 2.1 ms.
So neither candidate above was right, and the tail is a queue before the receiver. It had the same height with one busy stream and with a `batch_interval` of 128 µs.

**The queue is the opening.** The generator opens at 2M updates/s or more, in each stream. So the 16 offered 120,000 updates, a third of them definitions, at 32M/s, and the one stream offered them at 2M/s.
The receiver needs about 100 ns for each, and they are 0.8% of a run. `many-streams` now opens its streams at 2M/s together, and `many-streams-opening` keeps the former workload. That corrects the harness, and is no gain.
On 8 shared CPUs with one spinning stream, the p99.9 was 8 to 29 ms before the correction and 0.79 ms in one run after it.

**What stands in the way.** At a constant 10M/s the thread was busy all the time, with 182,000 datagrams a second and a p50 of 508 µs. The bursts of the scenario are therefore at its limit. Pacing at 128 µs cut its busy time to 2.9 s
and raised the p50 to 120 µs; at 20 µs it fell 140 ms behind.

### The corrected scenario

Six runs at full size, on two guests that waited 31 to 259 s for their host's CPUs in each half minute, had ratios of 3, 22, 24, 152, 170 and 247, and no gap or violation. They measure the hypervisor.
So the intervals were compared with one spinning stream and 15 sleeping ones, on 11 CPUs of an Emerald Rapids guest. Medians (range) of six alternating runs, in µs:

| Streams | `batch_interval` | p50 | p99 | p99.9 | Ratio |
|---|---|---|---|---|---|
| 1 | 0 | 12 (9-13) | 70 (55-90) | 205 (96-713) | |
| 16 | 64 | 45 (42-48) | 218 (131-328) | 795 (745-4,063) | 3.9 |
| 16 | 96 | 58 (55-60) | 147 (122-340) | 668 (352-1,180) | 3.3 |
| 16 | 128 | 70 (68-73) | 170 (152-203) | 590 (414-705) | 2.9 |

No interval meets 1.5, and a quiet machine would probably not help. One stream's p99.9 is then about 100 µs, which leaves 50 µs for the interval and for the turns of 15 other streams.

A quiet Zen 3 guest then ran the full size three times with 64 µs: a p99.9 of 5.2, 5.6 and 13.9 ms against 89 to 110 µs for one stream, and a p99 nearly as high. So there a burst exceeds the thread.
**The default is now 8 µs for each stream, and the pacer's target 128 updates,** since the target of 64 had kept a burst at 156,000 datagrams a second whatever the interval. Three alternating runs of 3 s on the 11 CPUs, in µs:

| Bursts | Pacing | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 10M/s | 64 µs or 64 updates | 43, 42, 43 | 105, 113, 105 | 512, 614, 459 |
| 10M/s | **128 µs or 128 updates** | 80, 79, 74 | 166, 160, 143 | 256, 311, 287 |
| 14M/s | 64 µs or 64 updates | 46, 47, 43 | 124, 152, 127 | 516, 434, 2,785 |
| 14M/s | **128 µs or 128 updates** | 79, 79, 73 | 184, 176, 152 | 827, 795, 479 |

It halves the p99.9 at the design load, and costs 35 µs at the median. At 14M/s the runs show no gain.

### The stall of each second

Runs on the development machines had a stall of 12 to 24 ms about once a second, in which only the receiver's CPU took no samples. It is the machine's: with an empty spin loop on each of 12 CPUs,
the same one lost 107 and 113 ms in 5 s, up to 29 ms at a time. The receiver had merely been pinned to it. The table above leaves that CPU out.

### Pacing

`BatchPacer` bounds the rate at one datagram for each `batch_interval` and stream, plus one for each 128 updates. Two alternatives were not built:

- An interval that falls with the square root of the stream's rate minimizes the mean delay. Without the total rate it overloads the thread when all streams burst together.
- Feedback from the receivers would pace only when needed, so that 15 idle streams would not cost a busy one 30 µs. It acts only after a queue has formed. It is the next step.

## An idle stream

`bench/streams/idle-cost`, for each added stream in a sleeping receiver:

| Change | CPU without a publisher | Wake-ups/s | Private memory |
|---|---|---|---|
| First version | 0.65% | 193 | 58 MiB |
| Timers of 2 ms with multicast, which end together | 0.34% | 63 | |
| No population of the reorder window and the snapshot's array, and small pages for them | | | 14 MiB |

With a publisher it takes 1.6% to 1.9%, for the 8,000 heartbeats a second that a `max_age` of 1 ms needs. The segment stays allocated: heartbeats walk through the whole ring, and a page that tmpfs
cannot supply later is a SIGBUS. Its default ring is an eighth as large instead, which gives 28 MiB instead of 87.

Of the 16 MiB of private memory, 8 are the writer's prefaulted table. Without that, each stream's opening would take huge page faults on the thread of all, so it stays. The CPU time is mostly the kernel's receive path.

Comparing the four readable flags as a `std::array` called `memcmp`, which was 11% of a spinning thread's samples.

## A sleeping receiver

A wake-up of an idle virtual CPU can cost 50 µs or more. Blocking for every datagram wakes more often than `idle_sleep` when the stream is dense, and timed sleeps wake 10,000 times a second when it is quiet.
`BlockingIdler` blocks until a wait turns out shorter than one sleep, and then sleeps until a sleep finds no work.
