# Failovers and restarts at the peak rate can cost a gap (open)

**Found by** [the audit](audit.md) (findings 11, C, E, M and O), and again by independent model-run tests.

**Symptom.** With linked handlers at a constant 10M updates/s, a clean restart took 1,113 ms, and one reader lost 580,454 updates as a reported gap
(1 of 5 runs of 20 s). On starved CPUs, whole hosts had a gap in a failover, and recoveries took up to 1.24 s.

**Cause.** Not traced. [standby-throughput.md](standby-throughput.md) has the measurements of the lock that a linked standby shares with its follower thread.
A reading of that lock found no fault of logic that could last a second: a waiter that loses its turn tries again after a sleep of 20 µs. One delay
of up to 100 ms was found and fixed, for [handlers that restate](bug-needless-unverified-standby.md). The case was not measured again, for lack of idle cores.

**Test.** `test_failovers_of_linked_handlers_at_the_peak_rate_lose_nothing` in tests/scenario/runner/test_design_load.py, which is expected to fail
in some runs and needs 32 idle cores.
