# The figures of 0.2.0

Every run behind [the published figures](published-figures-0.2.0.md), and those that they replaced. Each set ran on a fresh quiet machine, with
two commits in turn, no warm-up, and a nice value of -18. No run is left out.

The lines are the output of `bench/scenario-figures`, grouped by scenario in the order of the runs. A `#` line names the columns.
Times are in microseconds, and `-` is a key that the report lacks.

## Set 1: 664f476 against 7e4c913

Five rounds, with no violation. The vCPUs waited 0.03 to 0.14 s a round for the host. `same-host-bursts` stands for
`same-host --set workload.rate=2e6 --set workload.burst_rate=10e6`, and `udp-feed` for `healthy-10-minutes --set workload.duration=4s`.

- With 1% loss the p99.9 fell from 3,427 to 190 µs.
- The p50 without loss is unchanged. At a constant 10M/s, the local p99.9 was above the whole range of 7e4c913 in three runs of five.
- In two runs of `mirror-failover` the p99.9 from the schedule was 21 and 52 ms, and that from the feed's send under 0.8 ms. That
  suggests a late feeder, but the cause was not traced.

664f476:

```text
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns
same-host 31.4 0.994 170.92 390.35
same-host 45.827 0.925 1561.8 1567.4
same-host 39.137 0.922 203.2 669.86
same-host 36.471 0.906 68.166 648.21
same-host 36.8 0.855 76.155 361.96
same-host-bursts 42.073 0.819 66.539 99.469
same-host-bursts 36.231 0.764 60.006 86.629
same-host-bursts 28.982 0.769 94.237 166.9
same-host-bursts 36.762 0.73 62.408 119.55
same-host-bursts 32.566 0.754 60.822 1728.6
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
cross-host 38.07 0.681 58.964 145.48 21.31 131.88 193.8
cross-host 36.54 0.661 123.79 128.54 20.235 160.5 182.79
cross-host 41.286 0.648 65.469 75.045 19.739 131.1 143.73
cross-host 38.938 0.636 95.092 103.77 19.903 170.32 187.05
cross-host 48.554 0.705 61.996 78.586 20.002 124.99 150.23
# noise_floor_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns,min_live_fraction,max_stale_count,repair_amplification
loss-0.1-percent 26.709 35.625 254.7 339.69 0.99766 107 1.4689
loss-0.1-percent 32.767 32.719 150.64 163.7 0.99946 53 1.3691
loss-0.1-percent 26.791 31.451 240.52 240.85 0.9998 27 1.2912
loss-0.1-percent 28.667 29.902 134.47 143.51 0.99983 20 1.3008
loss-0.1-percent 42.2 30.927 153.88 157.28 0.99953 51 1.4307
loss-1-percent 39.893 30.091 189.55 212.82 0.99911 58 1.1061
loss-1-percent 31.234 31.281 176.23 194.86 0.99953 53 1.174
loss-1-percent 29.553 30.501 207.81 817.71 0.99905 55 1.1072
loss-1-percent 27.382 29.637 176.08 189.14 0.99975 24 1.0858
loss-1-percent 37.365 32.059 216.67 225.61 0.99905 69 1.1113
loss-5-percent 25.664 36.027 288.8 403.39 0.99742 197 0.050244
loss-5-percent 24.079 35.177 1747.7 2285.8 0.99629 140 0.053646
loss-5-percent 24.213 33.865 224.89 244.14 0.99846 110 0.04754
loss-5-percent 27.717 32.348 866.38 875.55 0.99795 76 0.051852
loss-5-percent 28.736 34.82 1968 2198.2 0.99779 139 0.057775
loss-20-percent 34.287 44.583 2.0616e+05 3.4801e+05 0.8579 663 0.13004
loss-20-percent 30.793 47.834 7745.2 9874.5 0.97581 915 0.073559
loss-20-percent 23.984 39.024 18872 29675 0.97776 664 0.062746
loss-20-percent 33.7 40.903 3395.4 3653.8 0.98192 732 0.064002
loss-20-percent 28.714 41.431 7472.5 7890.5 0.98085 770 0.064152
# noise_floor_p999_ns,min_live_fraction,max_stale_count,remote_added_age_p50_ns
tight-max-age 33.692 0.99983 13 23.747
tight-max-age 38.897 0.99978 19 28.836
tight-max-age 52.55 0.99983 23 22.457
tight-max-age 42.75 0.99852 33 23.211
tight-max-age 29.525 0.99981 22 22.689
# noise_floor_p999_ns,local_arrival_p50_ns,local_arrival_p999_ns,remote_arrival_p50_ns,remote_arrival_p999_ns,remote_p999_ns,max_stale_count,undelivered_update_count,epoch_count
udp-feed 35.115 15.514 165.89 30.159 334.7 397.76 2 0 1
udp-feed 33.166 17.805 145.41 35.68 195.72 891.8 0 0 1
udp-feed 34.826 19.667 163.07 40.754 229.65 450.25 2 0 1
udp-feed 31.236 14.687 123.9 32.097 183.47 275.48 0 0 1
udp-feed 34.011 17.277 491.52 34.825 527.56 550.44 1 0 1
mirror-failover 38.536 - - 54.448 485.62 51708 82 0 8
mirror-failover 35.247 - - 47.149 759.19 21130 43 0 7
mirror-failover 32.924 - - 40.119 194.07 259.49 11 0 7
mirror-failover 32.891 - - 41.377 258.59 322.48 47 0 7
mirror-failover 34.536 - - 45.888 251.25 297.99 12 0 7
# noise_floor_p999_ns,min_live_fraction,max_stale_count,burst_rate
conflating-readers 19.909 1 0 1.0003e+07
conflating-readers 26.46 1 0 1.0003e+07
conflating-readers 32.015 1 0 1.0003e+07
conflating-readers 25.062 1 0 1.0003e+07
conflating-readers 22.112 1 0 1.0003e+07
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
hot-instruments 36.066 0.697 51.542 56.872 18.138 105.09 109.42
hot-instruments 33.191 0.628 50.281 57.161 17.03 129.67 136.93
hot-instruments 44.091 0.585 70.699 100.38 21.822 116.58 126.49
hot-instruments 41.868 0.685 56.921 71.734 19.388 135.13 137.07
hot-instruments 43.773 0.651 55.251 89.045 16.573 117.53 189.76
burst-after-idle 44.039 0.978 63.622 68.801 20.625 118.75 855.19
burst-after-idle 35.524 0.832 59.775 62.44 19.419 107.86 112.76
burst-after-idle 43.155 0.934 80.384 82.02 22.149 144.45 146.05
burst-after-idle 45.211 0.86 73.362 133.64 20.304 723.38 731.62
burst-after-idle 43.795 0.873 66.338 420.21 22.833 147.78 199.94
```

7e4c913:

```text
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns
same-host 34.249 0.94 77.325 3597.7
same-host 35.56 1.024 76.621 1480.7
same-host 38.988 0.921 90.572 602.06
same-host 37.596 0.981 82.884 119.26
same-host 37.024 0.943 74.138 415.19
same-host-bursts 39.824 0.804 59.939 341.54
same-host-bursts 35.162 0.738 56.569 63.297
same-host-bursts 47.774 0.767 60.111 209.88
same-host-bursts 36.171 0.797 72.475 111.48
same-host-bursts 27.881 0.734 59.715 127.74
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
cross-host 42.329 0.688 56.839 61.929 22.596 139.79 158.38
cross-host 31.81 0.558 57.085 57.404 18.895 130.44 184.82
cross-host 38.765 0.687 60.321 63.009 22.468 124.8 278.61
cross-host 35.865 0.626 61.859 67.022 20.656 141.97 553.52
cross-host 27.64 0.612 55.195 56.589 19.33 115.83 142.84
# noise_floor_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns,min_live_fraction,max_stale_count,repair_amplification
loss-1-percent 34.431 33.364 4326.4 6155.7 - - 1.0363
loss-1-percent 30.475 33.568 3340.3 4631.7 - - 1.0371
loss-1-percent 28.313 32.825 11300 11488 - - 1.041
loss-1-percent 27.962 31.788 3184.9 4067.8 - - 1.0365
loss-1-percent 27.007 31.537 3427.1 7196.7 - - 1.0386
```

## Set 2: 28b8a11 against the baseline fe4cd69

Three rounds, with no violation. The vCPUs waited 0.50, 0.45 and 1.19 s in the rounds of 28b8a11, and at most 0.04 s in those of fe4cd69.

- `replay` played the real ticks of BAC and IBM. Its final state equalled the independently computed one in each run.
- The second run of `handover-50` had a handover of 156 ms and about 277,000 undelivered updates. The cause was not traced.
- `max_stale_count` includes the readers of the restarted hosts, so it cannot show whether a handover makes the others stale.

28b8a11:

```text
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns
same-host 42.109 0.958 122.09 361.26
same-host 36.855 1.032 1090.7 1393
same-host 35.766 0.882 63.954 450.56
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
cross-host 36.879 0.677 69.59 75.334 22.816 126.27 160.87
cross-host 34.955 0.729 60.129 87.061 18.773 138.87 169.49
cross-host 33.885 0.614 61.906 63.822 18.023 110.36 127.33
# noise_floor_p999_ns,failover_max_ns,other_hosts_failover_p50_ns,other_hosts_failover_max_ns,undelivered_update_count,max_stale_count,epoch_count,feed_updates_lost,violation_count
failover-50 31.379 98571 10770 17410 0 92 51 0 0
failover-50 41.65 1.075e+05 11643 17936 0 116 51 0 0
failover-50 42.607 98846 10729 14942 0 91 51 0 0
handover-50 28.544 1.2454e+05 656.91 10440 0 69 51 0 0
handover-50 34.223 2.3754e+05 735.42 1.5593e+05 2.7735e+05 276 51 0 0
handover-50 28.844 1.3091e+05 685.68 13409 0 63 51 0 0
# noise_floor_p999_ns,recovery_p50_ns,recovery_max_ns,repair_amplification,publisher_rate_ratio,publisher_latency_ratio,publisher_control_latency_ratio
nak-storm 43.924 9432 62866 1.3567 1 1 1.1127
nak-storm 36.658 6301.9 58769 1.3002 1 1.4043 1.0375
nak-storm 47.805 9440.3 59397 1.3634 1 1.3508 1.1359
# noise_floor_p999_ns,recovery_p50_ns,recovery_max_ns
lapped-reader 34.994 2885.9 4672.1
lapped-reader 24.729 2077.6 3734.8
lapped-reader 40.63 2063.6 3871.7
# noise_floor_p999_ns,published_count,violation_count
replay 32.128 6.9839e+05 0
replay 21.645 6.9839e+05 0
replay 24.116 6.9839e+05 0
```

fe4cd69:

```text
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns
same-host 39.95 2.117 66.739 857.38
same-host 34.344 1.966 270.17 3710.5
same-host 36.842 1.709 456.48 1182.1
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
cross-host 52.86 0.873 80.175 299.23 19.575 173.99 335.56
cross-host 43.065 0.868 64.15 840.82 24.425 191.42 362.54
cross-host 38.702 0.836 55.728 68.165 19.67 153.86 157.47
```

## Set 3: 9183504 against 7e4c913

Five rounds, of which the last two ran only the latency scenarios. No finished run had a violation. The vCPUs waited 14.37, 4.14, 2.97, 0.10 and 0.02 s in
the rounds of 9183504, and 40.05, 8.14, 14.18, 0.09 and 0.03 s in those of 7e4c913. The rate searches had
`--set rate_search.min_rate=24e6 --set rate_search.max_rate=64e6 --set rate_search.steps=4`.

- A slower opening was the suspected cause of the tail of `same-host` in set 1, and da6d5a3 prefetches its symbols. The p99.9 is still 151 µs
  against 69 µs, with overlapping ranges. The tail at 2M/s with bursts shows no such rise.
- Each failover of `full-scale` was slower than each of 7e4c913.
- `lapped-reader` looked slower in set 2 than the published 1.94 ms, but 7e4c913 is no faster on the same machine.
- `slow-readers` came last in the first three rounds, and the round's timeout of 190 s ended it each time. It has no result.

9183504:

```text
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns
same-host 36.986 1.095 204.11 677.01
same-host 41.88 0.982 101.47 518.67
same-host 29.576 1.062 150.77 766.25
same-host 36.618 1.08 193.77 558.3
same-host 32.895 0.935 67.676 530.6
same-host-bursts 33.215 0.829 60.749 90.055
same-host-bursts 29.458 0.777 61.595 71.747
same-host-bursts 32.165 0.801 63.456 143.68
same-host-bursts 30.137 0.753 57.835 68.758
same-host-bursts 35.406 0.762 60.008 391.58
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
cross-host 42.247 0.789 76.716 187.08 23.284 340.06 552.38
cross-host 46.198 0.736 85.272 103.76 24.62 182.26 354.37
cross-host 42.159 0.753 71.287 71.353 21.154 124.5 370.89
cross-host 31.242 0.682 63.771 71.859 22.102 131.72 139.76
cross-host 36.881 0.717 52.555 57.813 20.699 108.88 142.08
# noise_floor_p999_ns,failover_max_ns,other_hosts_failover_p50_ns,other_hosts_failover_max_ns,undelivered_update_count,max_stale_count,epoch_count,feed_updates_lost,violation_count,burst_rate
full-scale - 3.7784e+05 3.7784e+05 3.7784e+05 1.3763e+07 140 2 0 0 9.3285e+06
full-scale - 3.7924e+05 3.7924e+05 3.7924e+05 1.3747e+07 158 2 0 0 9.6553e+06
full-scale - 3.5147e+05 3.5147e+05 3.5147e+05 1.3678e+07 144 2 0 0 9.3739e+06
# noise_floor_p999_ns,recovery_p50_ns,recovery_max_ns
lapped-reader 46.473 2349.6 5455.2
lapped-reader 26.271 2662.7 3966.4
lapped-reader 28.722 1987.5 3547.3
# noise_floor_p999_ns,min_live_fraction,max_stale_count,blind_reader_seconds
slow-relay 31.234 0.99558 100 0
slow-relay 29.549 0.99649 62 0
slow-relay 20.856 0.99533 23 0
# noise_floor_p999_ns,max_rate
max-rate-local 42.508 3.0669e+07
max-rate-local 33.925 3.0669e+07
max-rate-local 31.522 3.0669e+07
max-rate-multicast 33.021 3.9192e+07
max-rate-multicast 31.139 3.467e+07
max-rate-multicast 23.247 3.9192e+07
```

7e4c913:

```text
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns
same-host 38.395 1.075 813.17 1061.3
same-host 39.025 1.075 67.126 172.66
same-host 27.011 1.046 87.908 1110.7
same-host 51.843 1.033 69.468 929.54
same-host 31.25 0.997 66.012 338.8
# noise_floor_p999_ns,local_p50_ns,local_p999_ns,local_worst_p999_ns,remote_p50_ns,remote_p999_ns,remote_worst_p999_ns
cross-host 31.699 0.772 69.428 148.15 21.708 201.69 640.08
cross-host 35.022 0.757 108.16 514.17 25.496 314.92 541.89
cross-host 24.373 0.756 93.142 131.13 28.061 178.58 358.02
cross-host 45.637 0.631 76.794 112.34 22.973 252.82 2188.6
cross-host 29.875 0.779 66.333 97.637 20.018 112.19 129.89
# noise_floor_p999_ns,failover_max_ns,other_hosts_failover_p50_ns,other_hosts_failover_max_ns,undelivered_update_count,max_stale_count,epoch_count,feed_updates_lost,violation_count,burst_rate
full-scale - 2.9901e+05 - - - - 2 0 0 9.4495e+06
full-scale - 2.2637e+05 - - - - 2 0 0 9.74e+06
full-scale - 2.9832e+05 - - - - 2 0 0 9.8846e+06
# noise_floor_p999_ns,recovery_p50_ns,recovery_max_ns
lapped-reader 32.26 2824.9 5063.1
lapped-reader 22.732 2018.2 3741.9
lapped-reader 39.125 2904.1 5150.9
```

## The figures of 7e4c913

These are the figures as published with that commit, for guests of the same size with Linux 7.3. Each is the median of three runs, with their range.
The floor was 20 to 55 µs, and the stalls of two cores alone gave 42 µs (34-45) in `pipeline_floor`. Feed files are now
[opened differently](file-format-2.md), so that row no longer applies.

### Against Aeron

Aeron 1.55.0-SNAPSHOT (C driver) runs alternately with Furlong on one machine, on the same workload, with
[its best packing for each load](aeron-comparison.md). Furlong has its defaults, and also keeps every instrument's state.

These runs had a busy hypervisor, which doubles the floor and both systems' latencies. Furlong's lead at 10M/s is
[smaller on a quiet machine](aeron-comparison.md#on-a-busy-machine).

| 40,000 instruments | | Furlong | Aeron | Aeron's options |
|---|---|---|---|---|
| 20 local readers, 10M/s (seven runs) | p50, µs | **2.78** (2.37-2.98) | 6.01 (5.25-6.46) | |
| | p90, µs | **5.3** (4.0-27) | 10.4 (8.6-24) | |
| | p99.9, µs | 426 (120-2,720), floor 84 | **365** (223-1,740), floor 92 | |
| | Worst reader's p99.9, µs | 2,200 (1,490-11,300), floor 193 | **1,930** (1,650-2,360), floor 91 | |
| 20 local readers, 2M/s | p50, µs | **1.58** (1.12-1.66) | 1.77 (1.38-1.85) | `--send-interval-ns 0` |
| The same, 2,000/s | p50, µs | 1.52 (1.36-1.82) | **1.10** (0.99-1.31) | The same |
| The same, 256 updates at one instant | p50, µs | 12.0 (10.6-12.4) | **9.2** (8.5-9.2) | The same |
| 20 local readers, highest rate for 1 s | M/s | 40, at a p50 of 4.2 µs; gaps at 50 | **52** (51-60), at 19 µs | `--send-interval-ns 20000 --mtu 65504` |
| 16 readers on another host, 2M/s (five runs) | p50, µs | **17.9** (17.4-21.5) | 27.6 (15.4-30.5) | `--send-interval-ns 3000` |
| | p99.9, µs | 231 (231-737), floor 83 | **225** (120-557), floor 77 | |
| 4 hosts, highest rate for 1 s | M/s | **14**; it falls behind at 18 (two runs) | 1.75 (1.51-2.17) | `--term-length 1048576` |

Aeron's multicast rate is bound by one kernel pass for each datagram through the bridge, so a real network card would change that row.
The benchmark's payloads are checksums, which do not fit the [compact wire record](../docs/wire-format.md), so that row is also Furlong's worst
case. `max-rate-multicast` below carries market data.

```sh
scripts/build --benchmarks && cmake -DCMAKE_PREFIX_PATH=AERON_PREFIX build/release && scripts/build
bench/local/compare --repeats 7 --svg same-host.svg -- --seconds 2
bench/local/compare furlong "aeron --send-interval-ns 0" -- --rate 2e6 --seconds 1      # or --rate 2000, or --group 256
bench/local/compare "furlong --rate 40e6" "aeron --send-interval-ns 20000 --mtu 65504 --rate 0" -- --seconds 1
bench/local/compare --remote-hosts 1 --repeats 5 furlong "aeron --send-interval-ns 3000" -- --readers 16 --rate 2e6 --seconds 1
bench/local/compare --remote-hosts 4 "furlong --rate 14e6" "aeron --rate 0 --term-length 1048576" -- --readers 4 --seconds 1
```

### Scenarios

`nice -n -18 scripts/run-scenario NAME`, on a quiet machine. Its readers also hash and record every update for the checker, which makes them
slower than the benchmark's. fe4cd69 is [the baseline](baseline.md), run alternately.

| Latency, µs | p50 | p99.9 | In bursts | Worst reader's p99.9, with its core's floor | Floor |
|---|---|---|---|---|---|
| `same-host` | 0.96 (0.93-1.04) | 77 (64-87) | | 197 (26), 251 (33), 404 (42) | 32-39 |
| The same at fe4cd69 | 1.97 (1.75-2.17) | 196 (186-695) | | 779 (34), 1,880 (35), 2,580 (41) | 32-39 |
| `cross-host`, remote | 20.9 (19.3-23.3) | 116 (106-128) | 124 (116-139) | 120 (42), 121 (48), 160 (52) | 36-40 |
| The same at fe4cd69 | 23.3 (22.3-26.2) | 188 (184-201) | 208 (208-216) | 202 (43), 204 (34), 229 (42) | 34-41 |
| `one-remote-host` | 13.6 (13.3-14.4) | 185 (81-353) | | 89 (39), 211 (50), 861 (37) | 33-39 |
| `low-rate`, remote | 9.0 (8.9-9.1) | 75 (74-104) | | 74 (37), 76 (46), 104 (31) | 30-40 |
| `simultaneous-updates`, remote | 18.4 (17.4-18.7) | 107 (65-110) | | 77 (46), 118 (27), 127 (55) | 20-45 |
| `failures-in-bursts`, healthy hosts | 20.9 (20.5-21.2) | 116 (108-160) | 144 (115-157) | 116 (21), 119 (36), 160 (36) | 26-31 |
| A UDP feed, remote | 53 (49-58) | 293 (269-370) | 319 (291-371) | 279 (36), 299 (36), 376 (27) | 36-44 |

The p99.9 misses 50 µs on the publisher's host. On the others it meets 200 µs, except in some runs of `one-remote-host` and with a UDP feed.
On a busier machine `cross-host` gave 253 µs (114-400), and a busy hypervisor adds milliseconds. A publisher's crash delays updates by the failover time.

The last row is `healthy-10-minutes --set workload.duration=4s`; the other scenarios link the publisher. It includes the feeder's four
sends of each message, which take 30 µs and queue in bursts. Its local p50 is 37 µs (34-39), and its local p99.9 235 µs (222-327).

| Scenario | Result | Target |
|---|---|---|
| `max-rate-local`: no gap for 5 s | 31M/s (31-33). The benchmark's lighter readers held 64M/s for 1 s in one run of three, and fell behind at 50M/s in two | 64M/s: missed |
| `max-rate-multicast` | 38M/s (36-44) | 50M/s: missed |
| `lapped-reader`: live again, p50 | 1.94 ms (1.93-1.99), with the reader's hash of 40,000 states; 2.85 at fe4cd69 | 2 ms |
| `new-host`: live from nothing, p50 | 37 ms (36-41) | 50 ms |
| `failover-50`: worst of 50 crashes at 10M/s | 67 ms, with no feed update lost (one run) | 100 ms |
| `slow-readers`: publisher's rate; latency | 1.00; 0.99 (0.99-1.15) times the baseline intervals'. On a busy machine, baseline intervals differ from each other by 1.11 to 1.20 | 0.95; 1.05: missed in one run |
| `nak-storm`: repair amplification | 1.18 (1.15-1.18) | 3 |
| `nak-storm`: outage's end to live | p50 14 ms (13-16), worst 84 ms | 10 ms: missed |
| `nak-storm`: publisher's rate; latency | 1.00; 1.28 (1.04-1.30). With no fault, CPU load on other vCPUs gives up to 1.17 | 0.95; 1.05: missed |

### Scale

| Scenario | Result |
|---|---|
| `full-scale`: 60 hosts, 1,200 readers, `max_age` 50 ms | No violation in 11 runs on two machines, and every reader ends live and exact. The last reader is live 274 ms (233-410) after the publisher's crash. Bursts reached 9.4 to 10.2M/s |
| `many-instruments`: 1.5M | Local p50 0.9 µs; a wiped host is live after 718 ms (713-737) |
| `overload`: 100M/s offered | The publisher takes 58M/s (56-60). Readers report gaps, none goes blind, and all are live within 269 ms |
| [Separate machines](separate-machines.md): 60 hosts x 20 readers, unicast relays | 343,000 updates/s with bursts of 750,000, and failover after power loss in 307 to 400 ms (two runs). At 596,000/s their tunnels lose data, and P4 and P5 are missed, with no wrong answer |

`full-scale` [needs most of the machine](full-scale.md), so other load on it can make readers miss their deadlines. Each host's
processes share three cores, and the nice value is 0 for daemons, 7 for readers of everything and 13 for the others.

`bench/scale/sweep instruments`, `readers` and `hosts` give the figures below, each from one run. Latency hardly depends on the size of the table;
memory and snapshots grow in proportion to it.

| Instruments, at 2M/s | Local p50 | Remote p50 | Lapped reader | Wiped host | Receiver | Reader of all |
|---|---|---|---|---|---|---|
| 1,000 | 0.41 µs | 16 µs | 0.23 ms | 18 ms | 133 MB | 11 MB |
| 40,000 | 0.49 µs | 16 µs | 3.0 ms | 40 ms | 133 MB | 11 MB |
| 400,000 | 0.46 µs | 17 µs | 30 ms | 161 ms | 221 MB | 61 MB |
| 1,500,000 | 0.55 µs | 17 µs | 114 ms | 567 ms | 627 MB | 230 MB |

| Local readers, at 10M/s | 1 | 5 | 10 | 20 | 28 |
|---|---|---|---|---|---|
| Publisher's p50, µs | 0.13 | 0.13 | 0.13 | 0.15 | 0.22 |
| Readers' p50, µs | 0.49 | 0.86 | 0.84 | 1.00 | 1.18 |

| Hosts, at 0.5M/s with five shared outages | 4 | 16 | 60 | 250 |
|---|---|---|---|---|
| Publisher's p50, µs | 0.15 | 0.14 | 0.16 | 0.15 |
| Live bytes for each update | 37 | 32 | 29 | 29 |
| Requests that reach the publisher's host | 12 | 12 | 12 | 12 |
| Repair amplification, with replies to clock probes | 0.91 | 0.98 | 1.2 | 2.4 |
| Outage's end to live, p50, ms | 3.8 | 4.0 | 5.0 | 43 |

### Rooflines

| Stage | Limit | Measured with | Furlong |
|---|---|---|---|
| Publish | 2 ns for a slot's store, and 4 ns for its instrument's entry | [Small loops](highest-rate.md) | 11.8 ns (11.6-11.8) an update, at 64 a call, with the generator |
| Ring to 20 readers | 0.6 µs: one cache line | `coherence_probe` | The local p50 above |
| Skipping an unsubscribed update | 0.3 ns: loading the id index from memory | [A small loop](id-index.md#the-filter) | 0.92 ns (0.83-0.92) with 10 symbols. With 400 it is 1.2 ns, including their delivery |
| Send to one host, 2M/s | p50 11.1 µs (9.8-11.3): raw sockets | `scripts/with-hosts 1 raw_socket_bench --first-cpu 3 --spinning-threads 17` | The remote p50 above |
| Send to four hosts | 97M/s (85-103): raw sockets | `scripts/with-hosts 4 raw_socket_bench --first-cpu 3 --rate 0` | The highest rate above; the sender adds 6 ns an update |
| Receive | As for a publisher | `stage_bench` | About 10 ns an update, without the kernel's copy |
| Local snapshot of 40,000 instruments | About 0.9 ms: 80,000 cache lines | An estimate | 1.2 ms (1.1-1.2) from waking to live; 0.08 ms with 10 symbols |

The programs are in `build/release/bin`. The skipping and snapshot figures come from:

```sh
bench/local/compare --columns reader_ps_per_update furlong -- --readers 1 --subscribed 10 --poll-interval-us 1000 --sample 1000
bench/local/compare --columns recovery_p50_ns furlong -- --readers 1 --stalled-readers 1 --stall-ms 120 --ring-slots 1048576
```

### Other interfaces

These ran on a machine that was also compiling. A busy hypervisor nearly halves the rates, and doubles the latencies.

| Interface | Result | Command |
|---|---|---|
| C reader, 10M/s | No gap; p50 0.7 µs, p99 34 µs (21-45) | `bench/clients/run.py --readers c` |
| The same while `furlong top` refreshes every 10 ms | p99 31 µs (22-45) | The same with `--top` |
| Python, NumPy batches, 10M/s | No gap; p50 4.3 µs (4.1-4.9) | `bench/clients/run.py --readers python-batch` |
| Python callbacks | 3.1M/s (2.6-4.9) | `bench/clients/run.py --readers python-callback --symbol-counts 40000` |
| Publishing one update a call | C++ 16M/s (16-22), C 14M/s (13-21) | `clients_publish_bench examples/example.toml` |
| Publishing 256 a call | C++ 55M/s (54-75), C 51M/s (48-87) | The same |
| Opening a feed file of 5M updates | CSV 1.6 s, DBN 1.0 s, binary 45 ms | `feed_bench FILE` |
| Outage of another host: planned handover; crash | 4.8 ms (2.2-14.5); 62 ms (54-67) | `handover_benchmark bench/handover/cluster.toml 5` |
