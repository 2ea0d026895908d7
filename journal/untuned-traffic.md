# Speed on traffic that nothing was tuned to

The data path was tuned with Zipf-distributed quotes of 40,000 instruments. These runs check it on other traffic. They are of f048622 to 626ad2c, on the 32-vCPU development machine
with its builds paused and a floor of 23 to 37 µs. Each cell lists every run. None had a violation or a gap.

## Scenarios

```sh
bench/scenario-figures KEYS hot-instruments burst-after-idle conflating-readers \
  'hot-instruments --feed TICKS.csv --set workload.fit_feed=true --set workload.duration=400ms'
```

The real ticks are one day of BAC and IBM, 698,389 updates, compressed to a mean of 1.7M/s with their own bursts. In µs:

| Measure | Three instruments take four fifths | A burst after an idle second | Real ticks |
|---|---|---|---|
| Local p50 | 0.75; 0.72; 0.69 | 1.61; 1.12; 0.97 | 2.53; 2.55; 2.75 |
| Local p99.9 | 40; 41; 61 | 42; 44; 46 | 80; 71; 77 |
| Worst local reader's | 49; 46; 75 | 46; 49; 429 | 92; 81; 308 |
| Remote p50 | 17; 19; 19 | 19; 20; 20 | 19; 23; 20 |
| Remote p99.9 | 91; 85; 125 | 154; 109; 147 | 2,229; 2,956; 119 |
| Worst remote reader's | 103; 147; 141 | 155; 126; 152 | 2,231; 2,962; 121 |

The first two are no slower than the tuned workload. The real ticks have a higher p50, probably because compression puts many updates at one instant. Their 0.1% is only 700 updates, so one stall sets the p99.9.
Three more runs, which logged latency by sequence, had a remote p99.9 of 112, 488 and 108 µs, with the late updates at other sequences each time. So no part of the data causes them.

The readers of `conflating-readers`, whose callbacks take 1 and 10 µs, were live for 100% of all three runs, with no change to stale.

## Cost of an update

`update_cost zipf hot TICKS.csv`, in ns:

| Traffic | Publisher | Subscriber |
|---|---|---|
| Zipf, on a shared core | 19.2; 19.0; 19.4 | 13.8; 14.2; 13.9 |
| Eight instruments take nine tenths, on a shared core | 16.8; 17.0; 16.1 | 13.0; 13.2; 12.9 |
| Zipf at e01e0e7, on its own core | 9.9 | 7.6 |
| Real ticks, in the next run | 10.5 | 8.0 |

## The ITCH example

`itch_cost` (bench/local) passes a million generated order messages of 8,000 instruments through [the example's](itch-example.md) normalizer and `publish_message`. They yield 412,000 updates.
It has no sockets and no sequencer. In ns a message:

| Stage | Runs |
|---|---|
| The normalizer alone | 205; 194; 207 |
| With `publish_message` | 272; 337; 250 |
| A subscriber | 4.7; 4.5; 4.3 |

So the example handles 3 to 4M messages a second. Three quarters of its time is its order book, whose standard containers were chosen to be read. It was left so.

## Over raw sockets

Both programs run at the same time, on separate CPUs and bridges, at 2M/s to one host:

```sh
scripts/with-hosts 1 raw_socket_bench --first-cpu 22 --seconds 2.5 &
scripts/with-hosts 1 furlong_fan_out --readers 16 --rate 2e6 --seconds 2 --noise-floor-seconds 0.1
```

| Measure | Runs | Median |
|---|---|---|
| Raw sockets: p50, µs | 12.2; 9.2; 10.1; 10.0; 12.3 | 10.1 |
| Furlong: p50, µs | 15.5; 15.9; 15.4; 14.6; 14.7 | 15.4 |
| Raw sockets: p99.9, µs | 100; 48; 49; 46; 69 | 49 |
| Furlong: p99.9, µs | 72; 75; 85; 1,163; 362 | 85 |
| Ratio of the p99.9 | 0.71; 1.55; 1.72; 25; 5.2 | 1.72 |

The target of 1.25 is missed, and ff4d157 had about 1.8. An update passes four cores here and two with raw sockets, which by [the stalls alone](tail-latency.md#the-floor-of-a-pipeline) is a ratio of 1.2.
