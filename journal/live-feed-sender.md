# Sending and arbitrating live feed format 2

**Problem.** ff4d157's arbiter chose one session and compared content to detect restarts. A second sender's heartbeats stopped line B from
filling line A's losses, and in 7 of 50,000 seeds an old run's held updates were released into a new one. Each firm also had to write its own sender.

## The arbiter chooses nothing

It orders up to four sessions separately, and admission alone decides which counts. A heartbeat passes without changing anything. A datagram
whose feed time contradicts released updates passes too, so admission sees the conflict.

- If a datagram contradicts only *held* updates, those are released first. Discarding them could join two numberings without a gap.
- One wrong datagram with a far sequence and a far time makes the true feed look like a late line. No rule undoes that, so a reset reaches the arbiter too.
- The `gro_flush_timeout` check and the accelerator's arrival rule are deleted. With the feed delayed by up to 300 ms before the socket, also
  through a failover, no reader has a fresh price older than `max_age` + `max_delay` + 1 ms for the best delay (`test_live_feed.py`).

## Does the excess delay flap?

| Case | Result |
|---|---|
| 698,387 real ticks in 20 s through `furlong feed`, sleeping daemons, `max_age` 10 ms | No stale period on three hosts, and the exact final state |
| Line A loses 10%, then fails; B is 4.9 ms slower (virtual time) | The excess delay never exceeds `max_age` |
| Line A fails; B is 8 ms slower, `max_age` 1 ms (virtual time) | Stale for 10 s. It can then flap for under 0.5 s, while the allowance crosses the jitter |
| The library's wall clock steps by -1 h to +2 h (virtual time) | No added age |
| Another sender's clock steps back by 300 ms | Live again when its clock has caught up |

## The sender's clock

The feed time is `get_time_ns()` plus an offset. It follows the wall clock forward at once, and back at half of `clock_drift_ppm`. A fixed offset
would be 4 s wrong after a day at 50 ppm, and a running maximum of the wall clock is stale for the length of a step.

A file carries the session start across a restart. That alone was not enough: if all clocks step back, the previous start plus 1 lies in the
publishers' future. They now also accept a start up to 1 ms after their stream's. A sender whose clock is behind, but not before its previous start,
is stale with `feed_late` until the clock is corrected. Continuing the old clock then too would preserve every forward error.

The library has no heartbeat thread, because that would vouch for a program that hangs.

## A thread for fast calls

A call was one system call for each line and publisher, so one update a call stopped at about 110,000 a second with two lines to one publisher.

- A call sends at once while the mean time between calls exceeds that of a send, and for the first 100 µs of a burst. Always handing over would add the thread's wake-up at low rates, or keep it spinning.
- Otherwise it appends to a queue, and the thread sends whatever came during its previous send. The thread spins for 50 µs after a send, and then blocks on the sockets, so it also answers probes and repairs.
- A caller whose queue is 100 µs old sends it itself, so a thread without a CPU costs latency and no update.
- Joined calls have the first one's feed time, which overstates the others' ages by one send.
- The thread stops answering probes 100 ms after the last call. A call slews the clock by the drift since the previous one, which a reply just before it would not have allowed for.
- The first exit handler deadlocked when a signal handler called `exit` inside a send. It and the destructor now leave such a sender alone.
- `furlong feed` already sends all that is due in one call, so it turns the queue off, and stays on one CPU.

`feed_sender_bench cpp|c RATE`, with a key, two lines and one receiver on loopback; three alternating runs against the library of 8daf250, on six CPUs of a busy machine. Latency ends at the receiver, in µs. No update was lost.

| Calls a second | Interface | Before: p50 | p99 | After: p50 | p99 |
|---|---|---|---|---|---|
| 1,000 | C++ | 5.5-7.0 | 13-28 | 5.5-6.7 | 19-27 |
| 1,000 | C | 5.3-6.2 | 11-40 | 6.0-6.6 | 19-26 |
| 20,000 | C++ | 5.5-5.7 | 15-26 | 5.9-6.8 | 17-28 |
| 20,000 | C | 5.7-5.9 | 20-30 | 5.5-6.3 | 13-40 |
| 2M | C++ | Not held | | 10.6-11.7 | 54-58 |
| 2M | C | Not held | | 8.9-12.1 | 46-53 |

Unpaced, C++ went from 0.10-0.11M to 8.0-8.3M calls a second, and C from 0.11-0.13M to 4.4-9.6M. With the caller, the thread and the receiver on two CPUs, 2M/s held with a p99 of 8 ms.

## From the socket to admission

`feed_receive_bench N`, both lines on loopback, on a quiet 32-vCPU AMD EPYC; five alternating runs, in ns an update. It includes the empty
receive calls that end each turn, and excludes admission.

| Updates a send | ff4d157: median | Range | 141db9a: median | Range |
|---|---|---|---|---|
| 1 | 3,216 | 3,196-3,256 | 3,226 | 3,206-4,639 |
| 35 | 105 | 104-106 | 125 | 98-140 |
| 1,500 | 16.3 | 16.3-16.8 | 11.2 | 11.1-11.4 |

Two changes were measured only together: updates in order are not copied, and a repeat is dropped by its header before the checksum.
The floor is the receive calls, 3.2 µs a turn, plus the kernel's copy of 80 bytes an update: about 6 ns at 1,500, assuming 20 GB/s.
Small sends are at that floor. The worse median at 35 is unexplained; three pairs on a busy machine had the new code ahead each time.
In the profile at 1,500, the kernel's copy is 1.6 times the three largest functions of decoding and arbitration together.

### In a publisher that drains a backlog

`bench/drain/profile --call-size N`, with packed frames, a key, both lines and a standby; three alternating runs, in ns an update. The machine had a load average of over 40, on which
decoding takes about 2.5 times its time in the probe, so only the ratios count. The rooflines are an idle machine's.

| Stage | 168 updates a send | 1,500 | Roofline |
|---|---|---|---|
| The kernel, for both lines | 22-24 | 7.0-7.9 | 4.6, twice a receive call's slope |
| Tags | 6.4-6.5 | 3.0-4.3 | 2 |
| Decoding | 6.7-6.8 | 5.9-6.3 | 2.1-2.5 |
| Arbitration | 1.2-1.3 | 0.4-1.0 | |
| The whole publisher | 56-60 | 33-37 | 25 for 40M/s |

The path already uses `recvmmsg` and GRO, and admission reads the decoder's buffer. What is left is the kernel's cost for each send, about 2 µs on each line here, which only larger sends reduce.

- Joining the datagrams of one send into one message for admission gained nothing: medians of 22.0M and 22.8M updates/s over eight alternating pairs, with a range of 20 to 30M. It was not kept.
- Deferring the second line for longer would halve the kernel's share within the measured interval. Readers would be fresh no sooner, since the arrival time waits for both sockets, so it was not built.
