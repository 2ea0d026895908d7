# The figures published with 0.2.0

The performance page of ff4d157. [Performance](../docs/performance.md) has those that were measured again.

## Method

Each figure comes from a [scenario](../docs/scenarios.md) unless it names another program. Scenarios use the public API, with default settings
unless their file says otherwise, and check every answer in the same run. The workload is 40,000 instruments at 2M updates/s with
10M/s bursts, unless stated.

```sh
nice -n -18 bench/scenario-figures noise_floor_p999_ns,remote_p50_ns,remote_p999_ns cross-host loss-1-percent
```

- Latency runs from an update's scheduled time to the callback, and is the median reader's unless the row says otherwise.
- **Median** and **Worst** are over all runs. **Result** compares the median with the target.
- **Floor** is the p99.9 delay of an empty spin loop on the same cores, as the median of the same runs. It is never subtracted.
- **Time live** and **changes to stale** are those of the worst reader.

[The journal](figures-0.2.0.md) lists every run, and the figures of earlier versions.

The quiet machine is a KVM guest with 32 AMD EPYC vCPUs (some pairs share a core), Linux 6.18 and GCC 12. Spinning threads are pinned,
but no core is isolated. Hosts are network namespaces on a bridge, with an MTU of 1500. That limits what it can show:

- A local update passes two cores, whose [stalls](tail-latency.md) alone give a p99.9 of about 50 µs. A remote one passes four.
- Single cores stop for up to milliseconds, which decides the worst reader's tail. A busy hypervisor adds milliseconds to any tail.
- The bridge copies each packet on the sender's core, so runs with 60 hosts show correctness and throughput, not latency.

## Latency

Five runs each: at 9183504 down to `cross-host`, and at 664f476 below it. The first three rows are
`same-host --set workload.rate=2e6 --set workload.burst_rate=10e6`.

| Measure | Median | Worst | Floor | Target | Result |
|---|---|---|---|---|---|
| 20 local readers: p50 | 0.78 µs | 0.83 µs | 32 µs | | |
| 20 local readers: p99.9 | 61 µs | 63 µs | 32 µs | 50 µs | Missed |
| 20 local readers: worst reader's p99.9 | 90 µs | 392 µs | 32 µs | 50 µs | Missed |
| `same-host`, constant 10M/s: p50 | 1.06 µs | 1.09 µs | 37 µs | 1.5 µs | Met |
| `same-host`: p99.9 | 151 µs | 204 µs | 37 µs | 50 µs | Missed |
| `same-host`: worst reader's p99.9 | 558 µs | 766 µs | 37 µs | 50 µs | Missed |
| `cross-host`: remote p50 | 22 µs | 25 µs | 42 µs | | |
| `cross-host`: remote p99.9 | 132 µs | 340 µs | 42 µs | 100 µs | Missed |
| `cross-host`: worst remote reader's p99.9 | 354 µs | 552 µs | 42 µs | 150 µs | Missed |
| `hot-instruments`: worst local reader's p99.9 | 72 µs | 100 µs | 42 µs | 50 µs | Missed |
| `hot-instruments`: worst remote reader's p99.9 | 137 µs | 190 µs | 42 µs | 150 µs | Met |
| `burst-after-idle`: worst local reader's p99.9 | 82 µs | 420 µs | 44 µs | 50 µs | Missed |
| `burst-after-idle`: worst remote reader's p99.9 | 200 µs | 855 µs | 44 µs | 150 µs | Missed |
| UDP feed, from its send: local p50 | 17.3 µs | 19.7 µs | 34 µs | | |
| UDP feed, from its send: local p99.9 | 163 µs | 492 µs | 34 µs | 50 µs | Missed |
| UDP feed, from its send: remote p50 | 35 µs | 41 µs | 34 µs | | |
| UDP feed, from its send: remote p99.9 | 230 µs | 528 µs | 34 µs | 200 µs | Missed |
| UDP feed, from the schedule: remote p99.9 | 450 µs | 892 µs | 34 µs | | |

The required p99.9 is 50 µs on the publisher's host, which is missed, and 200 µs on the others, which `cross-host` meets for the median
reader and misses for the worst. The vCPUs waited for the hypervisor in three of its five rounds. In eight quieter runs at 664f476 and 28b8a11,
the worst reader had 127 to 194 µs.

The UDP feed is `healthy-10-minutes --set workload.duration=4s`; the other rows link the publisher. Its latency from the
schedule includes the feeder's four sends of each message, which queue in bursts.

### Against earlier commits

Alternating runs on one machine: 9183504 against 7e4c913, the previous release (five runs; three of `full-scale`), and 28b8a11 against
[the baseline](baseline.md) fe4cd69 (three runs).

| Measure | Median | Worst | Earlier commit | Its median | Its worst |
|---|---|---|---|---|---|
| `same-host`: p50 | 1.06 µs | 1.09 µs | 7e4c913 | 1.05 µs | 1.07 µs |
| `same-host`: p99.9 | 151 µs | 204 µs | 7e4c913 | 69 µs | 813 µs |
| `cross-host`: remote p50 | 22 µs | 25 µs | 7e4c913 | 23 µs | 28 µs |
| `cross-host`: remote p99.9 | 132 µs | 340 µs | 7e4c913 | 202 µs | 315 µs |
| `full-scale`: crash to the last reader live | 378 ms | 379 ms | 7e4c913 | 298 ms | 299 ms |
| `same-host`: p50 | 0.96 µs | 1.03 µs | fe4cd69 | 1.97 µs | 2.12 µs |
| `same-host`: p99.9 | 122 µs | 1,091 µs | fe4cd69 | 270 µs | 456 µs |
| `cross-host`: remote p50 | 18.8 µs | 23 µs | fe4cd69 | 19.7 µs | 24 µs |
| `cross-host`: remote p99.9 | 126 µs | 139 µs | fe4cd69 | 174 µs | 191 µs |

The p99.9 of `same-host` and the failover of `full-scale` are slower than in the previous release.

## Packet loss and freshness

Five runs at 664f476 of `loss-0.1-percent` to `loss-20-percent` and of `tight-max-age`. Every host loses live and recovery traffic alike.
[Packet loss](../docs/packet-loss.md) gives the cost in bandwidth.

| Measure | Median | Worst | Floor | Target | Result |
|---|---|---|---|---|---|
| 0.1% loss: worst reader's p99.9 | 164 µs | 340 µs | 29 µs | 200 µs | Met |
| 1% loss: p99.9 | 190 µs | 217 µs | 31 µs | 200 µs | Met |
| 1% loss: time live | 99.91% | 99.91% | 31 µs | 99.9% | Met |
| 5% loss: p99.9 | 866 µs | 1,968 µs | 26 µs | 500 µs | Missed |
| 5% loss: time live | 99.78% | 99.63% | 26 µs | 99% | Met |
| 20% loss: p99.9 | 7,745 µs | 206,160 µs | 31 µs | | |
| 20% loss: time live | 97.78% | 85.79% | 31 µs | 90% | Met |
| `max_age` 200 µs, no fault: changes to stale in 5 s | 22 | 33 | 39 µs | 50 | Met |
| `max_age` 200 µs, no fault: time live | 99.98% | 99.85% | 39 µs | 99.9% | Met |
| Age that the clock bound adds: p50 | 23 µs | 29 µs | 39 µs | 25 µs | Met |

## Failover

With one path at a constant 10M/s: three runs at 28b8a11 of `failover-50` and `handover-50`, each with 50 events. A time runs from the event until
the last reader is live in the new epoch. No run lost a feed update from the state.

| Measure | Median | Worst | Target | Result |
|---|---|---|---|---|
| Median crash, other hosts | 10.8 ms | 11.6 ms | 5 ms | Missed |
| Slowest crash, other hosts | 17.4 ms | 17.9 ms | 20 ms | Met |
| Slowest crash, with the publisher's own host | 99 ms | 108 ms | 500 ms | Met |
| Undelivered updates in 50 crashes | 0 | 0 | 0 | Met |
| Median handover, other hosts | 0.69 ms | 0.74 ms | 5 ms | Met |
| Slowest handover, other hosts | 13.4 ms | 156 ms | 20 ms | Met |
| Slowest handover, with the restarted host | 131 ms | 238 ms | 500 ms | Met |
| Undelivered updates in 50 handovers | 0 | 277,350 | 0 | Missed once |

An undelivered update is one that a reader got only through a snapshot, after a reported gap. One of the three handover runs had such a gap.

`healthy-short-timeout` runs for 10 minutes without a fault. At b470104, on a development machine with a load average of 160, it had 45 takeovers
and no gap, and the worst reader was live 99.48% of the time. At 7591392 on the quiet machine it had one takeover and no gap, and that reader was live 99.98% of the time.

With [a mirror](../docs/mirroring.md), through three crashes, a pause and two cut paths (`mirror-failover`, five runs at 664f476):

| Measure | Median | Worst | Floor | Target | Result |
|---|---|---|---|---|---|
| Undelivered updates | 0 | 0 | 35 µs | 0 | Met |
| Changes to stale | 43 | 82 | 35 µs | 0 | Missed |
| p99.9 from the feed's send | 259 µs | 759 µs | 35 µs | 200 µs | Missed |
| p99.9 from the schedule | 322 µs | 51,708 µs | 35 µs | | |

At f1d071e, a mirror's p99.9 from the feed's send was 202 µs without a fault and 219 µs with 1% loss on each path, against 192 µs for one path
without loss (`bench/network/compare-mirroring`, [medians of five](mirroring.md)).

[A linked standby](linked-standby.md) lags by 1 µs at 10M/s with eight updates a call, and takes over in 56 ms with a
`takeover_timeout` of 50 ms (`linked_standby_bench 10e6 8`, median of three on a busy development machine).

## Slow readers and recovery

Three runs each: `nak-storm` at 28b8a11, and the others at 9183504. A ratio compares faulted intervals with healthy ones.

| Measure | Median | Worst | Target | Result |
|---|---|---|---|---|
| `lapped-reader`: time to live again, p50 | 2.35 ms | 2.66 ms | 2 ms | Missed |
| `nak-storm`: outage's end to live, p50 | 9.4 ms | 9.4 ms | 5 ms | Missed |
| `nak-storm`: repair amplification | 1.36 | 1.36 | 1.5 | Met |
| `nak-storm`: publisher's rate ratio | 1.00 | 1.00 | 0.95 | Met |
| `nak-storm`: publisher's latency ratio | 1.35 | 1.40 | 1.05 | Missed |
| `nak-storm`: the same between healthy intervals | 1.11 | 1.14 | | |
| `slow-relay`: time live | 99.56% | 99.53% | 95% | Met |

The 60 hosts of `nak-storm` share the publisher's physical cores. That is the likely cause of its latency ratio, but is not proven.

One run of `slow-readers` at 7591392 gave the publisher a rate ratio of 1.00 and a latency ratio of 1.12, which misses 1.05. Its healthy intervals differed by 1.04.

These figures are carried over, each the median of three runs:

| Measure | Median | Worst | Target | Source |
|---|---|---|---|---|
| `new-host`: live from nothing, p50 | 37 ms | 41 ms | 50 ms | 7e4c913 |
| `narrow-link` at 1.2 times the stream: outage's end to live | 312 ms | 318 ms | 1 s | 5a83d83 |
| `narrow-link` at 1.05 times the stream: outage's end to live | 798 ms | 821 ms | 3 s | 5a83d83 |

`narrow-link` ran on a busy development machine, with one link and no bursts. [With both links at once](recovery-pacing.md#real-processes), recovery took 2.2 s
and readers were live for 37% of the run.

Conflating readers of everything, with 1 µs and 10 µs a callback, were never stale in five runs of `conflating-readers` at 664f476.

## Rate and scale

Three runs at 9183504. The highest rate is the one held for 5 s without a gap, to within 13%: four bisection steps between 24 and 64M/s.

| Measure | Median | Worst | Target | Result |
|---|---|---|---|---|
| `max-rate-local`: highest rate to 20 readers | 31M/s | 31M/s | 64M/s | Missed |
| `max-rate-multicast`: highest rate to 4 hosts | 39M/s | 35M/s | 50M/s | Missed |
| `full-scale`: rate in bursts | 9.4M/s | 9.3M/s | 10M/s | Missed |
| `full-scale`: crash to the last reader live | 378 ms | 379 ms | 100 ms | Missed |

`full-scale` has 60 hosts and 1,200 readers with a `max_age` of 50 ms. No run had a violation, but the worst reader got about 13.7M updates only through
snapshots. It [needs most of the machine](full-scale.md), so other load can make readers miss their deadlines. Scenario readers also hash and
record every update, which makes them slower than a benchmark's.

[Sixty separate machines](separate-machines.md#with-continuation) with 20 readers each and unicast relays, through power loss, a partition
and packet loss, in one run at 2cf2f5d, without a violation:

| Measure | Value |
|---|---|
| Average rate | 611,000/s |
| Rate in bursts | 1.3M/s |
| Failover after power loss, the slower of two | 65 ms |
| Feed updates lost | 0 |
| Gaps on hosts that no fault cut off | 0 |

Their network limits the rate. The feed was batched to at most one send in 100 µs, which lightens the feed's path. In two runs without
batching, the feeder's link dropped packets and millions of feed updates were lost.

Latency hardly depends on the number of instruments; memory and snapshots grow in proportion to it. This is one run of
`bench/scale/sweep instruments`, carried over from 7e4c913. [The journal](figures-0.2.0.md#scale) has the sweeps of readers and hosts.

| Instruments, at 2M/s | Local p50 | Remote p50 | Lapped reader | Wiped host | Receiver | Reader of all |
|---|---|---|---|---|---|---|
| 1,000 | 0.41 µs | 16 µs | 0.23 ms | 18 ms | 133 MB | 11 MB |
| 40,000 | 0.49 µs | 16 µs | 3.0 ms | 40 ms | 133 MB | 11 MB |
| 400,000 | 0.46 µs | 17 µs | 30 ms | 161 ms | 221 MB | 61 MB |
| 1,500,000 | 0.55 µs | 17 µs | 114 ms | 567 ms | 627 MB | 230 MB |

## Against Aeron

Aeron's C driver runs alternately with Furlong at 2cf2f5d, on an otherwise idle development machine with a floor of 29 to 41 µs. Aeron has
[its best packing for each load](aeron-comparison.md). Furlong has its defaults, and also keeps every instrument's state. Latencies are medians of
nine runs and rates of three; [the journal](aeron-comparison.md#at-2cf2f5d) has the ranges, which overlap for every tail.

| Case | Measure | Furlong | Aeron |
|---|---|---|---|
| 20 local readers, 10M/s | p50 | 1.34 µs | 2.29 µs |
| | Worst reader's p99.9 | 119 µs | 103 µs |
| 20 local readers, 2M/s | p50 | 0.92 µs | 1.17 µs |
| | Worst reader's p99.9 | 572 µs | 794 µs |
| 20 local readers, 2,000/s | p50 | 1.04 µs | 0.87 µs |
| | Worst reader's p99.9 | 180 µs | 248 µs |
| 256 updates at one instant | p50 | 10.2 µs | 7.5 µs |
| | Worst reader's p99.9 | 185 µs | 123 µs |
| 16 readers on another host, 2M/s | p50 | 16.6 µs | 17.7 µs |
| | Worst reader's p99.9 | 758 µs | 1,460 µs |
| 20 local readers | Highest rate for 1 s | 40M/s | 52M/s |
| 4 hosts, with values that miss the [compact record](../docs/wire-format.md) | Highest rate for 1 s | 24M/s | 2.0M/s |

Furlong fell behind at the next rates tried, 50M/s and 30M/s. Aeron's multicast rate is bound by one kernel pass for each datagram through the bridge, so a
real network card would change that row.

```sh
scripts/build --benchmarks && cmake -DCMAKE_PREFIX_PATH=AERON_PREFIX build/release && scripts/build
bench/local/compare --repeats 9 --svg same-host.svg -- --seconds 1     # The journal has the other cases' options.
```

## Other interfaces

Each figure is from the commit in its row. Those of 7e4c913 ran on a busy development machine.

| Measure | Value | Target | Commit | Command |
|---|---|---|---|---|
| [Onload mock](../docs/socket-accelerators.md): share of the raw-socket rate | 86% | 80% | 3b9a8d2 | `bench/network/measure-accelerator-mock onload` |
| VMA mock: share of the raw-socket rate | 83% | 80% | 3b9a8d2 | `bench/network/measure-accelerator-mock vma` |
| Recording of real ticks played in 2.5 s: size of an update | 2.7 bytes | 12 bytes | 2efd2c2 | `bench/feed/measure-recording` |
| Backtest of a feed file of real ticks | 24.0M/s | 20M/s | 2efd2c2 | `backtest_bench FILE` |
| Backtest of a recording of real ticks | 20.4M/s | 20M/s | 2efd2c2 | `backtest_bench FILE` |
| Backtest of a recording of 40,000 instruments | 17.8M/s | 20M/s | 2efd2c2 | `backtest_bench FILE` |
| C reader at 10M/s: p50 | 0.7 µs | | 7e4c913 | `bench/clients/run.py --readers c` |
| NumPy batches at 10M/s: p50 | 4.3 µs | | 7e4c913 | `bench/clients/run.py --readers python-batch` |
| Python callbacks | 3.1M/s | | 7e4c913 | `bench/clients/run.py --readers python-callback --symbol-counts 40000` |

- Under the mocks the kernel limits the rate to about 9M/s. No real accelerator was measured.
- Ticks recorded at four a second take 61 bytes each, because a block is cut every 10 ms.
- [Backtests](backtests.md) of sparse ticks run at 5 to 11M/s where batches are short, as with conflation.
- [Adding a symbol](changing-subscriptions.md) to a running subscriber takes 9 µs in C++, 10 µs in C and 17 µs in Python, at the median.

`scripts/build --benchmarks` builds the programs into `build/release/bin`. [The rooflines](figures-0.2.0.md#rooflines) give each stage's limit.
