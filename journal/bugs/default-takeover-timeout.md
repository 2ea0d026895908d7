# The default `takeover_timeout` caused takeovers without a fault

**Found by** the audit (standby-roles.md), and shown by independent model-run tests: `cluster/k23_default_timeout_causes_takeovers_without_fault.py`.

**Symptom.** Up to 25 takeovers in 20 s on busy CPUs.

**Cause.** The default of 2 ms was shorter than a scheduler's time slice.

**Fix.** The default is `max_age` / 4 within 20 to 50 ms. These are three alternating runs of 95b4f1a, each of 15 s at 500,000 updates/s on 4 CPUs,
followed by one crash. The machine's load was 19 to 45.

| Timeout | Epoch changes without a fault | Gaps, with the crash |
|---|---|---|
| 2 ms | 7; 14; 10 | 0 |
| 10 ms | 0; 0; 1 | 0 |
| 20 ms, chosen | 0; 0; 0 | 0 |
| 50 ms | 0; 0; 0 | 0 |

The backlog of 50 ms would reach a reader's default `max_lag_ns`, and nearly fill the reorder window at 10M/s. That is reasoned; no run was at 10M/s.

**Cost.** A crash delays readers by at least 20 ms instead of about 4 ms, so the failover scenarios miss their targets of 5 and 20 ms. A stall beyond
20 ms still causes a takeover.

**Test.** `TakeoverTimeout.DefaultIsAQuarterOfMaxAgeWithin20To50Milliseconds` fails with the old default. The script exits with 0 in 4 of 5 runs, and
with `--control`. The other run had one epoch change and no gap, while the machine was compiling.
