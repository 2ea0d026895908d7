# The highest multicast rate

The target is 50M updates/s to four hosts at MTU 1500. It is missed: about 42M/s holds. Figures are from a quiet 32-vCPU machine unless
they say otherwise.

## Roofline with 40-byte records

| Stage | Time for an update | Limit |
|---|---|---|
| Sender, kernel: one 64 kB send through the bridge to four hosts (`raw_socket_bench --hosts 4 --rate 0`) | 13-18 ns | 54-78M/s |
| Sender, its own: one slot from memory, encoding and checksum (`stage_bench`) | 5.8 ns | |
| The sender thread in all | 19-24 ns | 41-53M/s |
| Receiver, its own: checksum, validation, ring and table. A publisher's writer takes 10.4 ns for the last two | 17.9 ns | 56M/s before the kernel's copy |

So 50M/s needs the best placement of every thread, with no time left to catch up after an interruption. At 40M/s the sender was
already 10 to 16 ms behind for half of a run. A stall also becomes a gap sooner as the rate rises: a 4 MB socket buffer covers 6 ms of
30M/s, and the default repair budget is half of that stream's bytes.

## Changes

| Change | Result | Taken |
|---|---|---|
| The sender encodes plain updates with its offsets and position in registers | 7.3 ns (7.2-7.8) to 6.1 (6.0-6.1) | Yes |
| The receiver appends a datagram as one run, like a publish call | 19.6 ns (19.4-21.0) to 17.2 (17.0-17.3) | Yes |
| Half of the sender's own time is the first load of a slot, so: prefetch 128 or 256 slots ahead instead of 64, without the outer caches, or one line of each later page for the TLB | 5.0-5.4 ns against 5.0 (best of 20 alternating rounds, busy machine) | No |
| The writer prefetches a line of each later ring page | 14.8 ns against 14.8, likewise | No |
| The receiver commits every 35, 18 or 12 updates instead of 128 | 16.3-16.9 ns against 16.9, likewise | No |
| The receiver decodes word by word, without a copy on the stack | 13.0-13.1 ns against 12.8-13.9, with a later writer | No |
| [Delta-coded records](wire-records.md) | Slower | No |

A second sending thread was not built, because the receiver's limit is within a fifth of the sender's.

## One stall, endless snapshots

At 30M/s a host that had been 0.1 ms behind took 12 snapshots in the 0.7 s after its first loss, while two other hosts took none. After
each snapshot it wrote the whole reorder window in one call, for up to 14 ms. Its socket overflowed meanwhile, which was the next loss.
The window is now written 2,048 updates at a time, between receive calls. That is more than a batch holds, so the window still shrinks.

`furlong_fan_out` with 4 MB socket buffers, before and after all changes of this entry and a faster segment writer, three alternating
runs of 1 s:

| Offered | Gaps before | Gaps after | p50 before | p50 after |
|---|---|---|---|---|
| 25M/s | 5, 0, 0 | 0, 0, 0 | 74, 66, 44 µs | 43, 86, 67 µs |
| 32M/s | 15, 53, 26 | 3, 0, 119 | 20 ms, 35 ms, 84 µs | 73 µs, 68 µs, 40 ms |
| 40M/s | 32, 135, 128 | 35, 156, 189 | 34-39 ms | 38-50 ms |

The cliff moved, and it remained. Each pass read 1,540 live updates into the window and wrote 2,048 out of it, so the whole stream was
copied twice for as long as the window was not empty. A host within a quarter of its limit never caught up.

Now live data stays in its socket until the window is empty, unless the socket is half full (`SO_MEMINFO`) or the host is a relay. It is
still read while a hole is open, so that later holes are found at once. Four hosts at 35M/s for 2 s, where two lose 2 ms five times and
two have their receivers paused for 100 ms three times, which costs six gaps at least. Three alternating runs on the development machine,
before and after this change and those below:

| | Gaps | Fault's end to live, p50 | The same, worst |
|---|---|---|---|
| Before | 28, 34, 24 | 94, 404, 435 ms | 441, 405, 435 ms |
| After | 6, 7, 6 | 30, 13, 47 ms | 101, 350, 215 ms |

## From 28 to 42M/s

[Records of 24 bytes](wire-records.md) and a faster segment writer took `max-rate-multicast` to 41.6M/s (36.5-45.4, six searches between
35 and 70M/s). Nanoseconds for each update at 48 to 50M/s, from timer samples on the development machine:

| Thread | Work |
|---|---|
| Publisher | Ring and table 9, the call 1, and 9 in the scenario's feeder, which was made cheaper later |
| Sender | Kernel 10.8, of which zeroing new pages is 1.8; copying slots 3.8; encoding 4.0; checksum 0.8 |
| The slowest receiver | Ring and table 9; the kernel's copy 2.7 and its other work 2.2; decoding 2.5; checksum 1.0; for each datagram, 1.5 |

All three are near the 20 ns that 50M/s allows. The same receiver code took twice as long or more on one vCPU as on another in the same
run, presumably because the guest's vCPUs share cores and span core complexes, which it cannot see. So a search ends at the first
run in which some thread has a slow vCPU for long enough to overflow a buffer. Behind a backlog the control sockets are now polled every 240 µs
instead of after each batch, and the table is flushed before a snapshot's difference is applied. Neither was measured by itself.

## Latency at 2M/s, and Aeron

With 16 readers on one remote host, p50 is 14.1 µs (11.5-17.7, nine runs) against 12.0 (10.7-14.3) for raw sockets in alternating runs.
The difference is about what two passes through a ring cost; [the send](send-cost.md) is the rest.

Aeron's packing interval of 1.25 µs was tuned for IPC, and is not its best over UDP. Five alternating runs on the development machine:

| | p50, µs |
|---|---|
| Furlong | 14.6 (13.1-15.1) |
| Aeron, at most one message in 1.25 µs | 22.8 (15.7-24.8) |
| In 3 µs | 16.4 (15.9-19.2) |
| In 6 µs | 17.4 (16.9-18.4) |

Without packing it could not carry 2M/s. Half of Aeron's latency would be below that of raw sockets. Its maximum to four hosts is
2.2M/s (2.1-2.3), because it sends each datagram separately; Furlong held 25M/s in the same three runs.
