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
The next measurement needs dedicated cores, and each stream's `max_duty_cycle_ns`.

`BatchPacer` bounds the rate at one datagram for each `batch_interval` and stream, plus one for each 64 updates. Two alternatives were not built:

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

Comparing the four readable flags as a `std::array` called `memcmp`, which was 11% of a spinning thread's samples.

## A sleeping receiver

A wake-up of an idle virtual CPU can cost 50 µs or more. Blocking for every datagram wakes more often than `idle_sleep` when the stream is dense, and timed sleeps wake 10,000 times a second when it is quiet.
`BlockingIdler` blocks until a wait turns out shorter than one sleep, and then sleeps until a sleep finds no work.
