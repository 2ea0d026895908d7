# Failovers and restarts at the peak rate can cost a gap (open)

**Found by** [the audit](audit.md) (findings 11, C, E, M and O), and again by independent model-run tests.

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
- A waiter for the lock that the handler shares with the follower tries again after 20 µs ([standby-throughput.md](standby-throughput.md)). One delay of up to 100 ms was
  [fixed](bug-needless-unverified-standby.md).

Which of the [fixes' costs](cost-of-fixes.md) took the spare throughput was not profiled, and no fix was tried in the standby.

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

The violations are not traced.
