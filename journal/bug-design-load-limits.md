# Latency, isolation and failover limits at the design load (open)

**Found by** the measurements of [0.2.0](published-figures-0.2.0.md), [0.3.0](figures-0.3.0.md) and [the full scale](full-scale.md).

| Limit | Measured |
|---|---|
| p99.9 of 50 µs on the publisher's host | 152 µs |
| p99.9 of 200 µs on other hosts | 537 µs |
| The publisher's latency within 5% under reader faults | 1.12 in `slow-readers`, 1.10 in `nak-storm` |
| A failover within 500 ms | 524 ms in one `full-scale` run, where 1,260 processes share 32 cores |

These are of 0.3.0. [The fixes since then](cost-of-fixes.md) made that failover worse.

**Cause.** [tail-latency.md](tail-latency.md) and [deployed-form.md](deployed-form.md) have the attempts on the latency. The other two are not traced, so a
fault of logic is not excluded.

**Test.** `test_scenario_keeps_its_limit` in tests/scenario/runner/test_design_load.py, which is expected to fail and needs 32 idle cores.
