# Latency, isolation and failover limits at the design load (open)

**Found by** the measurements of [0.2.0](../published-figures-0.2.0.md), [0.3.0](../figures-0.3.0.md) and [the full scale](../full-scale.md).

| Limit | Measured |
|---|---|
| p99.9 of 50 µs on the publisher's host | 152 µs |
| p99.9 of 200 µs on other hosts | 537 µs |
| The publisher's latency within 5% under reader faults | 1.12 in `slow-readers`, 1.10 in `nak-storm` |
| A failover within 500 ms | 524 ms in one `full-scale` run, where 1,260 processes share 32 cores |

[`depth-of-book`](../depth.md#the-scenario) has more than 1.5 times the p99.9 of quotes alone.
[`options-scale`](../partitions.md#what-stands-in-the-way) misses its 99% of live time in the peaks.

The table is of 0.3.0, and [another entry](../figures-0.4.0.md) has the figures of 0.4.0. [The fixes since then](../cost-of-fixes.md) made that failover take 4 s, and the recovery of `nak-storm` 88 ms instead of 9 ms.
On a second machine, one run each of `nak-storm` took 8.6 ms at d20f522b and 5.4 ms with 0.3.0, and 5.0 and 3.8 ms with bursts of 7M/s. The factor of ten comes from its 60 receivers exceeding the machine's CPUs: [a control without outages](../limits.md#the-hardwares-limit) takes as long.

[The daemons' priority](../writer-priority.md) has since removed one cause in `full-scale`, and [the CPU time](../stage-costs.md#full-scale) remains. In two of eight runs with that priority, a reader was also stale for over 1 s
without reporting blind. It probably waited for the CPU inside a poll, which was not traced.

**Cause.** [tail-latency.md](../tail-latency.md) and [deployed-form.md](../deployed-form.md) have the attempts on the latency. The other two are not traced, so a
fault of logic is not excluded.

**Test.** Those with the mark `missed_limit` in tests/scenario/runner/test_design_load.py, which are expected to fail and need 32 idle cores.
Those of `unicast-many-hosts`, the accelerators' mocks, idle streams and the smaller missed targets take their limits from earlier measurements, and have not been run in that form.
One machine cannot show [the gaps and blind readers of 60](../time-tables.md), so `test_run_on_separate_machines_keeps_its_limit` checks the report of such a run.
The drain rates and the comparison with Aeron are targets of benchmarks, and have no test.
