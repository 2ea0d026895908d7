# Failovers and restarts at the peak rate can cost a gap (open)

**Found by** [the audit](../audit.md) (findings 11, C, E, M and O), and again by independent model-run tests.

**Symptom.** With linked handlers at a constant 10M updates/s, a clean restart took 1,113 ms, and one reader lost 580,454 updates as a reported gap
(1 of 5 runs of 20 s). On starved CPUs, whole hosts had a gap in a failover, and recoveries took up to 1.24 s.

`scripts/run-scenario failover-linked --set workload.rate=10e6` kills the active handler once a second. Three runs each, on 32 idle cores:

| Build | Slowest failover, ms | The same on other hosts, ms | Undelivered updates |
|---|---|---|---|
| 0.3.0 | 455, 508, 466 | 4.8, 4.8, 5.5 | 0, 0, 0 |
| fd661a6 | 1,060, 2,150, 1,002 | 178, 1,000, 1,002 | 0, 1,219,797, 0 |

Three more runs each, on a machine whose CPUs waited 9 to 19 s for their host in each run, had slowest failovers of 1.7 to 3.3 s at fd661a6 and 1.2 to 2.3 s at 3bdd324. Five of the six had undelivered updates.

**Cause.** The logs of those runs, and a reading of the code, show too little spare throughput and no fault of logic.

- The slow readers are mostly those of the restarted host. It starts over 1M updates behind, and it and its readers gain only what they can do beyond 10M/s. In 0.3.0 that took 250 to 510 ms. At fd661a6 it
  often took the whole second, so the next crash probably met a standby that had not caught up.
- A standby continues the stream from its own segment, and only by up to `retained_feed_updates` or three quarters of the ring: 786,432 updates, or 79 ms at this rate. The timeout and the segment's lag both count.
  The sender then has to send that backlog before the ring laps it, which failed in the run with undelivered updates.
- A waiter for the lock that the handler shares with the follower tries again after 20 µs ([standby-throughput.md](../standby-throughput.md)). One delay of up to 100 ms was
  [fixed](needless-unverified-standby.md).

Which of the [fixes' costs](../cost-of-fixes.md) took the spare throughput was not profiled, and no fix was tried in the standby.

**Test.** `test_failovers_of_linked_handlers_at_the_peak_rate_lose_nothing` in tests/scenario/runner/test_design_load.py, which is expected to fail
in some runs and needs 32 idle cores.

## The audit at 3588cd8

One run of 45 s each, on 32 otherwise idle cores. The brackets count the reports, each of which can cover several readers.

| Seed | Profile | Deliveries | Slowest failover | Violations |
|---|---|---|---|---|
| 3001 | `full`, UDP feed | 867M | 119 ms | None |
| 3002 | `full`, linked | 922M | 164 ms | None |
| 3003 | `peak`, UDP feed | 2,921M | 303 ms | `unfaulted_reader_blind` (4) |
| 3004 | `peak`, `linked unbatched`, with crashes, handovers and rolling restarts | 3,020M | 453 ms | `publisher_roles` (4), `failover_deadline` (2), `unfaulted_reader_blind` (4), `update_lost` (1), `state_lost` (1) |

## Where those violations come from

Seeds 3003 and 3004 ran again at 81d5521, with each thread's CPU time and a profile. Both had the same violations. Seed 3003 is clean with 0.3.0, whose audit has no `unbatched`.

| Thread at 10M updates/s, share of a core | 0.3.0 | 81d5521 |
|---|---|---|
| The audit's reader of everything | 64 to 72% | 76 to 89% |
| A receiver | 42% | 50% |
| The active publisher of a UDP feed | 52% | 64% |

- **Blind readers.** Each one that a report names first is a reader of everything, with the reason `slow_reader`. About two thirds of its time is the delivery loop with the audit's own check of each update, and a fifth is the copying
  and [verifying](damaged-segment.md) of slots. With so little spare time it is [the busy reader](late-gap-after-takeover.md) after any stall.
- **The linked standby that is not ready** is behind its own feed. Its feed's thread spins for the core's lock for 48% of its time, and has work for all the rest. The follower holds that lock
  to write and compare the stream. A handler that makes a call for each datagram of both lines cannot work while it waits, so the two threads' times add up to one core.
- **`update_lost`, `state_lost` and the missed deadlines** follow from that: the audit stops the active publisher although its standby reports that it is not ready.
- One of two runs of seed 3003 also had three stalls of the feed of about 300 ms at every host, with needless takeovers and one feed gap. It followed the removal of several gigabytes from
  the file system to which the feeder writes. That cause is a guess.

No rule is at fault. Only cheaper checksums, or a queue in place of the lock, would give the time back, and a linked call needs its result at once.

`failover-50` ran again too. Its slowest failover was 195 ms, on the restarted host, and 71 ms on the others, so the 794 ms of [another machine](../cost-of-fixes.md#later-commits) did not recur.

## The audit at d20f522b

New seeds, one run each. The soak shared the machine with other tests, on 8 cores of its own; the others had 32 idle cores. No run had a wrong answer, a silent loss or a fresh price beyond `max_age`.

| Seed | Profile | Seconds | Deliveries | Slowest failover | Violations |
|---|---|---|---|---|---|
| 4100 | The soak: `sleeping` | 900 | 14,356M | 286 ms | None |
| 4101 | `full`, UDP feed | 45 | 917M | 140 ms | None |
| 4102 | `full`, linked | 45 | 921M | 68 ms | None |
| 4103 | `peak`, UDP feed | 45 | 2,951M | 292 ms | `unfaulted_reader_blind` (3) |
| 4105 | `peak`, linked | 45 | 2,996M | 306 ms | `unfaulted_reader_blind` (2) |
| 4104 | `peak`, `linked unbatched`, with crashes, handovers and rolling restarts | 45 | 3,058M | 1,476 ms | `publisher_roles` (7), `failover_deadline` (4), `unfaulted_reader_blind` (9), `update_lost` (2) |

**On separate machines.** Power losses at the start of a burst of 600 ms took 1.3 to 1.9 s, and two of three cost every reader a gap. [The time tables](../time-tables.md#after-the-send-window-repeated-statuses-and-cheaper-readers) have the runs. No test on one machine reproduces that.

## After the exit signal

[Crashes at the peak](../crashes-at-the-peak.md) has the time tables, the fixes and what remains. One cause of a standby that stayed not ready was [a fault of logic](quadratic-symbol-check.md) after all.
The audit's `peak` profile, which the expected-failure test runs, was not repeated with those changes.
