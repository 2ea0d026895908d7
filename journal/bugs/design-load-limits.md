# Latency, isolation and failover limits at the design load (open)

**Found by** the measurements of [0.2.0](../published-figures-0.2.0.md), [0.3.0](../figures-0.3.0.md) and [the full scale](../full-scale.md).

| Limit | Measured |
|---|---|
| p99.9 of 50 µs on the publisher's host | 152 µs |
| p99.9 of 200 µs on other hosts | 537 µs |
| The publisher's latency within 5% under reader faults | 1.12 in `slow-readers`, 1.10 in `nak-storm` |
| A failover within 500 ms | 524 ms in one `full-scale` run, where 1,260 processes share 32 cores |

These are of 0.3.0. [The fixes since then](../cost-of-fixes.md) made that failover take 4 s, and the recovery of `nak-storm` 88 ms instead of 9 ms.
On a second machine, one run each of `nak-storm` took 8.6 ms at d20f522b and 5.4 ms with 0.3.0, and 5.0 and 3.8 ms with bursts of 7M/s. So the factor of ten probably comes from its 60 receivers exceeding the first machine's CPUs.

**Cause.** [tail-latency.md](../tail-latency.md) and [deployed-form.md](../deployed-form.md) have the attempts on the latency. The other two are not traced, so a
fault of logic is not excluded.

**Test.** `test_scenario_keeps_its_limit` in tests/scenario/runner/test_design_load.py, which is expected to fail and needs 32 idle cores.
