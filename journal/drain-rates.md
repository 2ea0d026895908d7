# How fast a daemon drains a backlog

After a stall, a daemon's queue shrinks by its drain rate minus the feed's rate. The targets were 40M updates/s for a publisher with a UDP feed and a standby, and 60M/s for a receiver.
Both are missed.

## Method

`drain_bench` (bench/drain) runs the real daemons of `deployed`, with a key, lines A and B and a mirror. It stops one daemon, sends 100,000 generated updates at 10M/s with a
`FeedSender`, resumes the daemon and times its cursor. A subscriber on each host then compares every update with the feed. `bench/drain/profile` keeps only the samples of `perf` that
fall into those intervals. Earlier figures (19 and 28M/s) came from readers' times in a scenario, without a key, and are not comparable.

The size of a send matters most, so the benchmark fixes it. For a while `FeedSender` merged the benchmark's calls on its thread, which showed a publisher at 28M/s. That was no gain of the publisher.

## Result

Three alternating runs, in M updates/s. Between the two commits the sender, the live feed and the standby changed too; [the writer's own gain](slot-groups.md) is about 3 ns with AVX-512.

| Machine | Updates a send | Daemon | 8612665 | 964edbc |
|---|---|---|---|---|
| Zen 5, busy | 168 | Publisher | 17.1, 18.3, 19.8 | 19.7, 21.7, 21.5 |
| | | Receiver | 20.3, 23.2, 20.6 | 28.7, 28.0, 28.5 |
| | | Standby | 14.7, 16.8, 17.9 | 21.8, 21.7, 20.7 |
| | 2,048 | Publisher | 30.4, 40.0, 30.8 | 33.3, 35.4, 36.8 |
| | | Receiver | 29.7, 33.5, 28.5 | 37.8, 32.6, 32.6 |
| Zen 3, without AVX-512 | 168 | Publisher | 18.4, 18.6, 18.5 | 18.8, 17.9, 19.4 |
| | | Receiver | 19.5, 19.9, 20.7 | 23.2, 17.8, 23.5 |
| | | Standby | 15.5, 15.7, 15.5 | 18.0, 12.2, 17.4 |
| | 2,048 | Publisher | 26.7, 27.9, 29.6 | 26.7, 19.1, 28.3 |
| | | Receiver | 27.0, 27.1, 26.6 | 25.5, 28.0, 26.8 |

## Where the time goes

Nanoseconds an update on the Zen 5 guest, with shared cores and under the profiler, which adds some of its own. Each limit is the best that was measured for that stage alone.

| Stage | Publisher, 168 a send | Receiver, 168 | Publisher, 2,048 | Limit on a shared core |
|---|---|---|---|---|
| Kernel: both lines' or paths' receive calls | 19.1 | 10.9 | 6.7 | |
| GMAC | 6.1 | 3.0 | 3.7 | |
| Decoding | 5.6 | 6.4 | 5.7 | |
| Admission | 1.3 | | 1.3 | 0.65 |
| Ring, index and cursor | 5.7 | 5.6 | 6.0 | 3.5 for the ring alone |
| Table | 7.6 | 7.5 | 9.7 | 4 for two copies of a slot |
| The rest | 4.0 | 2.8 | 3.5 | |
| Total | 49.4 | 36.2 | 36.6 | |
| The target allows | 25 | 16.7 | 25 | |

## What stands in the way

With no ring and no table at all, the publisher would need 36 ns and the receiver 23. Receiving, authenticating and decoding alone exceed both budgets, so no change of the writer reaches them.

- A feed at 10M/s arrives as one socket buffer for each 168 updates and line, and each costs about 1.6 µs: the copy, the queue's lock, and an interrupt that returns the buffer to the CPU that
  allocated it. Half of them are the second line's repeats.
- A feed that really runs at 40M/s has larger sends, and the publisher then reaches 33 to 37M/s.
- The next step is a second thread that receives, verifies and decodes. It would leave the writing thread about 17 ns, and carry 31 ns itself at 168 updates a send, or 16 at 2,048. It was not built.

Deferring the table during a backlog would take 7 ns off these figures and nothing off the work, so it was not built either.
