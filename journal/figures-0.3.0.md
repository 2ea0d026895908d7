# The figures of 0.3.0

Every run behind the figures that were published with 0.3.0, and how the deployed form is measured.

## Measuring the deployed form

**Problem.** The headline came from a linked publisher without a standby. The only UDP figures counted from the send of one feeder thread, which sent each message four times.

**Choice.** `deployed` has a feeder for each multicast line, and a tap on each publisher's host that reads the kernel's receive timestamps. The two feeders must state the
same feed time for a sequence, so it is the scheduled time rounded down to 1 ms.

The harness alone, on the data path of ff4d157, in µs, as medians of the five rounds below:

| Feeder | Latency from | Local p50 | Local p99.9 | Remote p50 | Remote p99.9 | Worst remote reader |
|---|---|---|---|---|---|---|
| One thread, unicast | The send | 19.7 | 172 | 39 | 218 | 226 |
| One for each line, multicast | The send | | 467 | | 391 | |
| The same | The arrival | 12.1 | 405 | 29 | 336 | 700 |

The guess was that the new harness would lower every figure. It lowers the p50 by 8 to 10 µs, and raises the tails, probably because two feeders send more and smaller batches in a burst.

## What the runs of 5d037e8 found

- The worst remote reader of `deployed` had a p99.9 of 8 to 27 ms, against 0.4 to 1.3 ms at ff4d157. In two more runs on the second machine, the readers on the
  mirroring standby's host went stale two to five times as often as the others. In one, their p90 was 1,615 µs against 36 to 61 µs elsewhere, which suggests that
  this standby falls behind in bursts. It was not profiled.
- With a UDP feed at a constant 10M/s, `tail_attribution` had stalls of 18 to 31 ms in every run, so it gave no usable share of the product.
  Two more runs charged most of them to readers that were blocked. All its hosts are threads of one process, so the benchmark itself may be the cause.
- With 1% loss the p99.9 was 159, 609 and 928 µs, against the 190 µs published with 0.2.0. Those two were not run alternately.
- After pauses, a crash costs 39 to 49 ms. By the election's code, a publisher that was displaced twice waits 16 times its takeover timeout.

## Runs

Five rounds of the two commits in turn on one machine, with no warm-up and a nice value of -18. No run is left out. The vCPUs waited 16.5 and 9.5 s for the host in the
first round, and 0.04 to 1.1 s in the others. `handover-50` ran on the second machine. Times are in microseconds.

| Line | What ran | Columns |
|---|---|---|
| `deployed` | | Floor; local p50, p99.9 and worst p99.9; the same remote; local and remote p99.9 in bursts; both from the send; undelivered updates; changes to stale |
| `udp` | `deployed --set workload.input=udp` | The first seven of those |
| `bursts`, `same-host`, `cross-host` | `bursts` is `same-host` at 2M/s with 10M/s bursts | Floor, p50, p99.9, worst p99.9 |
| `mirror-failover` | | Floor, undelivered updates, changes to stale, p99.9 |
| `full-scale` | | Burst rate, slowest recovery, failover, undelivered updates, cores of a reader and of a receiver |
| `tail-linked` | `tail_attribution` | p99.9, the product's share, the excess over empty loops |
| `tail-udp` | `scripts/with-hosts 2 tail_attribution --readers 16` | Local p99.9 and the product's share; the same remote |
| `admission` | `admission_bench` | Nanoseconds an update at 36 a call |
| `failover-50`, `handover-50` | | Slowest with the failed host, median and slowest without it, undelivered updates |
| `loss-*` | | Floor, p99.9, worst p99.9, time live |
| `lapped-reader` | | Recovery p50 |
| `nak-storm` | | Amplification, recovery p50 and maximum, rate ratio, latency ratio and its control |

ff4d157, with the scenario `deployed` and its tap added:

```
deployed 37.96 17.85 1282.28 1284.46 31.58 335.75 700.11 1330.90 368.22 1327.58 390.81 0 110
deployed 30.33 13.51 404.75 408.93 33.63 468.18 1307.28 646.86 701.99 466.82 528.19 0 60
deployed 33.11 12.06 561.41 561.41 28.51 338.83 609.93 658.10 329.10 582.46 437.70 0 41
deployed 34.47 10.10 163.17 166.47 26.94 181.01 393.86 219.85 185.99 196.55 223.48 0 84
deployed 36.66 10.64 308.89 310.07 26.69 184.44 911.66 602.22 259.78 367.42 234.32 0 94
udp 28.15 19.78 179.62 186.20 39.13 243.56 1276.43
udp 30.76 19.65 172.19 198.03 39.82 218.04 225.87
udp 35.04 20.17 357.47 375.98 40.24 266.45 317.19
udp 33.23 15.80 139.65 142.05 31.47 187.20 223.48
udp 33.63 14.49 123.19 137.38 29.93 175.22 193.42
bursts 37.23 0.83 54.00 367.89
bursts 30.60 0.73 52.38 2879.95
bursts 30.25 0.74 48.23 65.57
bursts 27.95 0.72 49.08 56.28
bursts 30.81 0.76 53.23 107.33
same-host 31.27 0.99 155.19 614.76
same-host 32.71 1.00 805.90 1160.64
same-host 26.27 0.93 59.58 347.83
same-host 36.40 0.91 114.81 580.72
same-host 29.89 0.92 74.04 1143.01
cross-host 37.07 23.49 708.63 891.49
cross-host 34.47 24.48 129.05 145.01
cross-host 32.87 21.91 122.78 168.86
cross-host 26.77 19.31 108.92 127.08
cross-host 25.98 18.94 108.17 116.16
mirror-failover 34.13 0 87 2705.70
mirror-failover 27.65 0 30 195.71
mirror-failover 34.44 0 99 306.35
mirror-failover 17.93 0 50 318.49
mirror-failover 31.76 0 65 154.66
full-scale 9638029 449459.35 439459.10 13927952 0.011827 0.11778
full-scale 9407392 394639.85 376754.95 12633360 0.011304 0.11432
full-scale 8816319 381849.65 396118.23 12972800 0.011587 0.11472
```

5d037e8:

```
deployed 35.45 12.02 266.14 367.47 31.78 379.58 11851.17 315.28 545.48 300.22 408.26 0 37
deployed 31.29 11.01 525.57 543.15 31.47 594.51 23166.22 604.23 654.98 563.55 626.78 0 28
deployed 32.01 11.96 23607.98 23609.88 27.77 209.11 27125.91 23770.13 218.16 23635.34 247.14 0 63
deployed 36.98 10.28 193.36 218.90 30.68 591.54 7801.45 216.98 681.09 218.46 619.24 0 58
deployed 38.51 11.50 2532.19 2534.30 27.61 240.06 18227.49 2569.06 271.72 2545.92 278.09 0 86
bursts 33.83 0.93 58.11 193.34
bursts 21.51 0.88 50.28 100.19
bursts 31.69 0.81 61.06 101.11
bursts 32.11 0.79 53.86 76.13
bursts 26.27 0.80 58.81 74.07
same-host 33.87 1.22 1153.20 2013.56
same-host 34.08 1.03 60.81 1106.66
same-host 31.33 1.10 1001.58 1545.22
same-host 35.49 0.99 59.77 1233.08
same-host 33.25 1.02 65.06 1688.52
cross-host 35.81 23.76 117.19 156.35
cross-host 25.86 19.79 99.90 101.61
cross-host 35.41 21.55 124.33 275.62
cross-host 33.97 20.57 109.50 120.49
cross-host 37.70 19.58 101.99 106.74
mirror-failover 45.22 0 31 876.45
mirror-failover 27.75 0 54 1904.14
mirror-failover 36.29 0 99 278.01
mirror-failover 33.13 0 40 12989.12
mirror-failover 35.71 0 12 203.29
full-scale 9703477 445592.00 433366.06 14812251 0.011909 0.11901
full-scale 9915943 387597.54 301862.62 13559470 0.011497 0.11631
full-scale 10153787 396621.74 378852.68 12674457 0.011703 0.11485
tail-linked 91.39 27.64 20.91
tail-linked 73.02 17.54 19.44
tail-linked 54.22 5.03 8.30
tail-linked 60.26 7.52 19.14
tail-linked 8820.99 345.70 8776.94
tail-udp 22069.66 517.24 30951.71 536.91
tail-udp 28026.38 418.97 21355.11 467.17
tail-udp 26006.12 381.80 23216.91 409.39
tail-udp 25142.28 403.82 30487.96 504.12
tail-udp 170.43 59.51 17800.26 552.46
admission 1.18
admission 1.14
admission 1.21
admission 1.15
admission 1.15
failover-50 78505.88 5569.35 14274.16 0
failover-50 77156.51 5328.89 6464.16 0
failover-50 70789.45 5339.87 7943.33 0
handover-50 237397.94 842.74 1202.47 0
handover-50 233555.17 825.51 1822.68 0
handover-50 447773.01 815.54 1741.36 0
loss-0.1-percent 26.52 137.05 151.71 1
loss-0.1-percent 23.64 120.62 629.35 0.99986
loss-0.1-percent 30.87 148.44 161.09 0.99996
loss-1-percent 29.82 927.70 1192.84 0.99924
loss-1-percent 33.80 159.40 171.22 0.99987
loss-1-percent 30.59 609.46 794.26 0.99978
loss-5-percent 42.45 1225.08 1261.41 0.99839
loss-5-percent 27.05 1185.29 1198.37 0.99842
loss-5-percent 30.10 1316.15 1373.79 0.99809
loss-20-percent 40.58 3070.83 3736.70 0.99349
loss-20-percent 29.01 18662.62 21443.58 0.98812
loss-20-percent 36.07 3080.49 4054.87 0.9922
lapped-reader 2139.70
lapped-reader 2005.58
lapped-reader 2018.74
nak-storm 1.388 8474.42 78239.22 1 1.0511 1.0498
nak-storm 1.3647 6965.82 51682.32 1 1.0886 1.4184
nak-storm 1.3687 7201.55 53409.43 1 1 1.3367
```

## The second machine

It has the same size, with Linux 7.3 and a busier hypervisor. The 500 failovers ran here too. Each figure against Aeron is a median with its range.

```
bench/local/compare --repeats 5 -- --seconds 1
         M_updates/s   p50_us            p999_us          worst_p999_us     floor_p999_us    gap_count
furlong  10 (9.99-10)  1.16 (1-1.18)     1790 (155-2770)  6840 (1600-7880)  61 (32.9-565)    0 (0-0)
aeron    10 (9.99-10)  1.79 (1.72-2.09)  527 (53.4-2240)  2150 (885-3490)   65.6 (36.1-126)  0 (0-0)
bench/local/compare --repeats 5 furlong aeron --send-interval-ns 0 -- --rate 2e6 --group 256 --seconds 1
                            M_updates/s       p50_us            p999_us          worst_p999_us    floor_p999_us     gap_count
furlong                     2.01 (1.95-2.06)  8.14 (7.82-8.21)  65.3 (52.2-852)  464 (72.1-4720)  30.3 (28.4-39.7)  0 (0-0)
aeron --send-interval-ns 0  2.01 (1.95-2.06)  6.08 (5.96-6.34)  45.6 (41-78)     576 (221-1680)   30.8 (28-1310)    0 (0-0)
bench/local/compare --repeats 5 furlong aeron --send-interval-ns 0 -- --rate 2000 --seconds 1
                            M_updates/s                p50_us               p999_us           worst_p999_us     floor_p999_us     gap_count
furlong                     0.00203 (0.00202-0.00206)  0.779 (0.724-0.812)  32.2 (31-34.8)    197 (53.2-11500)  29.2 (28.3-31.9)  0 (0-0)
aeron --send-interval-ns 0  0.00203 (0.00202-0.00206)  0.741 (0.686-0.795)  33.3 (27.4-53.8)  61.4 (37.3-856)   30.3 (25.3-31.4)  0 (0-0)
bench/local/compare --repeats 5 --remote-hosts 1 furlong aeron --send-interval-ns 3000 -- --readers 16 --rate 2e6 --seconds 1
                               M_updates/s  p50_us            p999_us          worst_p999_us    floor_p999_us     gap_count
furlong                        2 (2-2)      13.3 (12.6-14.4)  247 (79-2900)    1860 (173-2900)  27.4 (25.9-37.6)  0 (0-0)
aeron --send-interval-ns 3000  2 (2-2)      13.6 (12.4-14.3)  230 (61.8-2440)  936 (73.3-2440)  29.8 (24.3-33.8)  0 (0-0)
bench/local/compare --repeats 3 furlong --rate 30e6 furlong --rate 40e6 furlong --rate 50e6 aeron --send-interval-ns 20000 --mtu 65504 --rate 0 -- --seconds 1
                                                     M_updates/s       p50_us            p999_us          worst_p999_us      floor_p999_us     gap_count
furlong --rate 30e6                                  30 (30-30)        1.43 (1.4-1.53)   218 (65.3-449)   2240 (1110-2370)   37.1 (30.6-41.9)  0 (0-0)
furlong --rate 40e6                                  40 (39.9-40.1)    1.93 (1.79-2.14)  1820 (267-1930)  2060 (1470-2180)   43.2 (40.4-47.4)  0 (0-0)
furlong --rate 50e6                                  50 (49.9-50.1)    2.53 (2.25-2.69)  1390 (701-2110)  2980 (1400-10700)  36.4 (34.9-39.7)  0 (0-0)
aeron --send-interval-ns 20000 --mtu 65504 --rate 0  79.7 (78.7-84.7)  15.2 (15-15.4)    130 (77.1-532)   1730 (1680-2210)   44.1 (39.3-62.6)  0 (0-0)
```

```
5d037e8 same-host: noise_floor_p999_us=33.31 local_p50_us=1.10 local_p999_us=149.31
5d037e8 cross-host: noise_floor_p999_us=33.77 remote_p50_us=20.61 remote_p999_us=146.17
fe4cd69 same-host: noise_floor_p999_us=31.96 local_p50_us=2.40 local_p999_us=57.26
fe4cd69 cross-host: noise_floor_p999_us=26.67 remote_p50_us=20.28 remote_p999_us=134.01
5d037e8 same-host: noise_floor_p999_us=33.85 local_p50_us=1.07 local_p999_us=1987.67
5d037e8 cross-host: noise_floor_p999_us=38.04 remote_p50_us=19.84 remote_p999_us=483.57
fe4cd69 same-host: noise_floor_p999_us=34.49 local_p50_us=3.19 local_p999_us=68.99
fe4cd69 cross-host: noise_floor_p999_us=37.80 remote_p50_us=20.95 remote_p999_us=703.36
5d037e8 same-host: noise_floor_p999_us=43.88 local_p50_us=1.25 local_p999_us=66.16
5d037e8 cross-host: noise_floor_p999_us=37.95 remote_p50_us=20.24 remote_p999_us=849.42
fe4cd69 same-host: noise_floor_p999_us=41.70 local_p50_us=3.46 local_p999_us=68.03
fe4cd69 cross-host: noise_floor_p999_us=49.66 remote_p50_us=21.54 remote_p999_us=1166.26
```

## At 53020d0

Five rounds in turn with ff4d157's data path, both under today's harness; the vCPUs waited 0.05 to 2.8 s a round. No run is left out.
The columns are as above, except that `deployed` has the floor, then p50, p99.9, worst p99.9 and p99.9 in bursts for local and for remote readers, then undelivered updates and changes
to stale. `mirror-failover` counts from the arrival. `tight-max-age` has changes to stale, time live and the added age; `mirror-loss` changes to stale and the p99.9; `full-scale` no cores.

```
deployed 44.57 12.41 101 236 114 30.61 166 649 172 0 27
deployed 38.54 11.27 250 251 330 29.79 328 424 406 0 21
deployed 46.69 12.16 172 180 150 31.66 450 591 504 0 51
deployed 34.35 10.92 122 154 99.91 29.91 255 727 276 0 35
deployed 40.49 11.41 144 144 169 29.44 205 877 235 0 26
same-host 33.85 1.05 1414 1971
same-host 33.04 1.48 1437 1943
same-host 43.32 1.52 1333 1784
same-host 32.43 1.22 1310 2112
same-host 35.82 1.12 145 2422
bursts 33.63 0.82 72.99 87.24
bursts 33.17 0.87 63.41 102
bursts 35.65 0.78 68.01 101
bursts 29.02 0.85 55.72 86.04
bursts 28.55 0.89 56.78 65.78
cross-host 39.24 24.89 132 143
cross-host 34.05 23.25 118 125
cross-host 30.78 25.21 155 172
cross-host 42.74 19.80 150 2205
cross-host 26.86 19.75 110 143
mirror-failover 44.65 0 6 401
mirror-failover 31.93 0 4 381
mirror-failover 41.09 0 0 236
mirror-failover 30.81 0 3 232
mirror-failover 23.07 0 1 301
loss-1-percent 45.97 222 227 1
loss-1-percent 30.84 193 212 1
loss-1-percent 36.02 197 215 1
loss-1-percent 29.54 156 177 1
loss-1-percent 23.29 169 205 1
loss-0.1-percent 31.28 160 211 0.99984
loss-0.1-percent 30.99 155 174 1
loss-0.1-percent 35.53 157 163 1
loss-0.1-percent 36.86 156 176 1
loss-0.1-percent 18.53 126 136 1
loss-5-percent 28.84 250 265 1
loss-5-percent 36.97 297 303 1
loss-5-percent 41.59 220 289 0.99977
loss-5-percent 33.14 200 225 1
loss-5-percent 22.85 182 233 1
loss-20-percent 38.87 1269 4528 0.99847
loss-20-percent 32.88 3057 8259 0.99736
loss-20-percent 42.98 334161 349669 0.87365
loss-20-percent 39.94 21442 25322 0.99259
loss-20-percent 21.67 483 533 0.99997
tight-max-age 21 0.99981 16.88
tight-max-age 12 0.99987 13.28
tight-max-age 24 0.99961 17.49
tight-max-age 24 0.99963 15.71
tight-max-age 35 0.99937 14.39
mirror-loss 1 467
mirror-loss 0 176
mirror-loss 0 136
mirror-loss 0 153
mirror-loss 1 201
lapped-reader 2308
lapped-reader 2289
lapped-reader 2103
lapped-reader 2212
lapped-reader 2457
nak-storm 1.4471 9470 57734 0.99999 1.5736 1.3701
nak-storm 1.3969 7177 57991 1 1.1276 1.2054
nak-storm 1.4388 7993 63429 1 1.1174 1.2057
nak-storm 1.4259 7149 72441 1 1.1054 1.0623
nak-storm 1.4369 7638 52730 0.99997 1.2077 1.0195
admission 1.22
admission 1.22
admission 1.23
admission 1.22
admission 1.25
failover-50 72256 3968 5402 0
failover-50 69843 3966 4744 0
failover-50 73016 3985 4666 0
handover-50 86996 862 1268 0
handover-50 72821 807 1183 0
handover-50 65912 737 987 0
full-scale 9087333 467581 474824 15600392
full-scale 9705991 468331 478974 15014016
full-scale 9824364 414047 422284 13867793
```

ff4d157:

```
deployed 47.97 13.40 915 972 1162 34.10 809 1561 1030 0 182
deployed 31.38 13.10 145 151 150 32.05 165 519 186 0 87
deployed 45.28 12.99 428 670 546 31.15 464 1070 771 0 230
deployed 44.25 10.62 759 759 1276 29.22 519 747 622 0 108
deployed 39.48 10.14 231 234 351 29.82 515 542 506 0 133
same-host 42.19 0.98 259 678
same-host 34.03 0.99 193 607
same-host 41.44 0.99 181 575
same-host 38.50 0.96 206 986
same-host 38.37 0.94 121 3302
bursts 44.33 0.78 82.09 317
bursts 35.80 0.74 60.78 83.99
bursts 36.68 0.80 61.73 100
bursts 38.34 0.74 107 124
bursts 35.62 0.82 61.39 77.66
cross-host 34.59 20.19 119 149
cross-host 31.18 20.13 127 148
cross-host 45.80 27.63 196 270
cross-host 32.76 24.00 147 155
cross-host 35.90 19.18 120 160
mirror-failover 34.28 0 77 640
mirror-failover 25.61 0 6 325
mirror-failover 34.46 0 15 188
mirror-failover 36.45 0 134 208
mirror-failover 37.81 0 47 376
loss-1-percent 34.73 191 205 0.99876
loss-1-percent 27.73 169 467 0.99943
loss-1-percent 34.95 224 256 0.99895
loss-1-percent 32.14 159 177 0.99972
loss-1-percent 30.48 155 162 0.99976
```

- The second `full-scale` run violated `unjustified_blind`: 26 ms, 1.5 s after the start.
- `same-host` had a p99.9 of 1.3 to 1.4 ms in four runs of five, against 0.12 to 0.26 ms. Runs of 2 s on the development machine did not show that.
- An earlier set at 401649c is not used, because the vCPUs waited up to 676 s a round. Its one quiet round found that the standby [fell behind its feed](standby-throughput.md).
- On a noisier machine, `same-host` had 4,463, 1,592 and 1,212 µs at 401649c, and 2,286, 1,661 and 2,244 µs at 53020d0. At 5d037e8 its median was 65 µs, so the cause probably lies between that and 401649c.
- That machine also ran the 500 linked failovers, while its vCPUs waited 51 s for the host. They had no violation.

### 500 linked failovers

One run of `failover-linked-pauses --set workload.duration=751s`: 500 crashes of linked handlers at a constant 10M/s, with 1,500 pauses
of the active one between them.

| Measure | Value | Target | Result |
|---|---|---|---|
| Undelivered updates of 7.7 billion, other hosts | 0 | 0 | Met |
| Median failover, other hosts | 4.5 ms | 5 ms | Met |
| Slowest failover, other hosts | 40 ms | 20 ms | Missed |
| Slowest failover, with the publisher's own host | 267 ms | 500 ms | Met |

## At 258167a

These are the published figures. Five rounds in turn with e5cbf75, which is ff4d157 with the scenarios `deployed` and `failover-linked-pauses` added. The compared scenarios have the same files in both,
but the feeder and the checker have changed since e5cbf75. The vCPUs waited 0.05 to 2.2 s a round. No run is left out, and the columns are those of 53020d0.
A time limit of 20 minutes allowed `failover-50`, `handover-50` and `full-scale` only in the first two rounds, and no run of `failover-linked-pauses`.

```
deployed 33.96 12.30 335.30 335.59 425.57 31.59 381.35 1035 491.27 0 23
deployed 38.88 10.74 152.25 209.63 241.51 29.80 537.44 703.85 711.87 0 28
deployed 38.92 8.96 229.29 232.95 395.42 27.69 270.45 913.90 337.61 0 41
deployed 39.76 10.61 149.80 152.52 266.03 30.91 750.68 897.73 913.88 0 49
deployed 28.36 11.14 141.52 208.43 244.87 30.03 576.62 1365 694.25 0 14
same-host 30.42 1.68 65.28 142.15
same-host 62.73 1.06 95.78 109.52
same-host 44.48 0.99 77.93 145.33
same-host 31.11 1.10 58.52 260.44
same-host 29.96 1.05 60.11 100.17
bursts 35.84 0.87 61.38 105.08
bursts 49.35 0.79 93.91 105.89
bursts 30.07 0.79 61.32 92.35
bursts 41.33 0.83 65.26 114.10
bursts 23.38 0.80 54.70 67.44
cross-host 32.34 23.98 149.86 169.82
cross-host 39.97 19.52 160.24 178.85
cross-host 31.10 20.01 118.63 141.18
cross-host 40.53 22.54 163.04 229.56
cross-host 28.47 25.40 110.94 125.58
mirror-failover 51.59 0 6 1591
mirror-failover 36.71 0 0 231.84
mirror-failover 31.74 0 2 191.10
mirror-failover 36.08 0 0 238.86
mirror-failover 39.14 0 0 266.14
loss-0.1-percent 41.36 165.27 182.09 1
loss-0.1-percent 23.62 172.99 185.35 0.99985
loss-0.1-percent 29.39 136.56 142.68 1
loss-0.1-percent 35.47 176.80 262.34 1
loss-0.1-percent 40.15 148.97 151.90 1
loss-1-percent 33.43 175.15 195.29 1
loss-1-percent 38.87 180.00 219.38 0.99984
loss-1-percent 30.46 147.62 153.79 1
loss-1-percent 37.64 231.30 260.33 1
loss-1-percent 39.05 180.17 189.28 1
loss-5-percent 34.96 258.12 270.13 0.99988
loss-5-percent 36.77 209.70 224.37 1
loss-5-percent 30.50 200.29 216.79 1
loss-5-percent 25.96 276.44 362.17 1
loss-5-percent 31.52 246.36 3214 0.99908
loss-20-percent 31.42 562.21 635.49 0.99988
loss-20-percent 43.11 455.50 581.13 0.99992
loss-20-percent 36.32 350143 364189 0.85079
loss-20-percent 28.46 468.14 496.01 1
loss-20-percent 24.18 378.78 398.90 1
tight-max-age 25 0.99971 15.63
tight-max-age 25 0.9994 16.11
tight-max-age 15 0.99988 16.67
tight-max-age 14 0.99987 16.70
tight-max-age 13 0.99945 13.41
mirror-loss 0 195.25
mirror-loss 2 183.64
mirror-loss 0 155.65
mirror-loss 0 167.65
mirror-loss 0 151.56
lapped-reader 2118
lapped-reader 2069
lapped-reader 2025
lapped-reader 2155
lapped-reader 2059
nak-storm 1.4214 7695 63457 1 1.1018 1.1293
nak-storm 1.4235 8311 70273 1 1.19 1.2727
nak-storm 1.4456 8413 63959 1 1.5272 1.8422
nak-storm 1.4505 7861 63412 1 0.99183 1.0036
nak-storm 1.4548 7710 62911 0.99993 1.0332 1.3655
admission 1.22
admission 1.25
admission 1.22
admission 1.23
admission 1.22
failover-50 77306 4039 4499 0
failover-50 72020 3990 5237 0
handover-50 74907 817.58 1239 0
handover-50 68542 740.38 943.45 0
full-scale 9527595 512229 523852 13416279
full-scale 10152581 385373 362272 13561499
```

ff4d157:

```
deployed 45.50 11.78 385.81 386.29 513.84 30.23 678.28 843.21 706.94 0 96
deployed 36.42 13.05 558.07 567.64 594.16 33.26 589.21 597.86 664.25 0 28
deployed 44.12 12.57 660.06 669.13 944.60 29.81 681.91 945.99 989.49 0 34
deployed 34.61 12.65 525.27 525.27 1272 29.61 695.18 1248 1326 0 168
deployed 43.48 12.10 1653 1653 1783 29.15 1686 1945 1825 0 33
same-host 51.17 1.01 317.08 1281
same-host 39.43 1.04 170.16 519.20
same-host 38.64 0.95 254.74 965.49
same-host 31.88 0.92 174.16 529.39
same-host 34.34 0.94 58.90 362.89
bursts 45.42 0.82 70.76 147.37
bursts 35.81 0.81 62.28 79.71
bursts 38.40 0.77 63.30 66.89
bursts 42.85 0.76 60.17 72.72
bursts 37.19 0.76 62.08 690.44
cross-host 39.11 24.77 235.54 598.62
cross-host 37.45 21.05 118.87 163.06
cross-host 38.50 19.60 135.11 143.17
cross-host 33.85 20.56 136.99 152.77
cross-host 39.06 21.76 122.59 264.78
mirror-failover 35.74 0 100 2363
mirror-failover 52.06 0 65 509.51
mirror-failover 39.40 0 25 225.81
mirror-failover 42.17 0 9 605.04
mirror-failover 38.86 0 10 226.74
```

- The first `full-scale` run violated `failover_time`: the last reader was live 524 ms after the crash, against a limit of 500. At 53020d0 that took 422 to 479 ms. No other run had a violation.
- [The regression of `same-host`](local-costs.md#a-subscriber-that-fell-behind-the-opening) is gone: its p99.9 was 59 to 96 µs, against 59 to 317 at ff4d157.
- The remote p99.9 of `deployed` is 537 µs, against 255 at 53020d0, while the local one hardly changed. That of ff4d157 rose less, from 515 to 682 µs. The ranges overlap,
  and 53020d0 did not run on this machine, so a regression is neither shown nor excluded.
- The worst remote reader of `cross-host` now misses its 150 µs, with 170 against 143 at 53020d0. That of ff4d157 went from 155 to 163 µs.
- With 20% loss, one run of five again had a p99.9 of over 300 ms, and was live for less than the target of 90%. The other four had 0.4 to 0.6 ms. That run was not traced.
- `mirror-failover` meets its target of no change to stale only by the median: two runs had 2 and 6.
- Two later fixes are not measured: decd890 limits the duration of a repair beyond the reorder window, and 7fd4cc2 changes when a stream counts as late and when a mirror starts.
