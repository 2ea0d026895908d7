# What the fixes since 0.3.0 cost

Each candidate ran alternately with 95b4f1a, three times, on an idle guest with 32 vCPUs. A cell has the three runs in order.

| Measure | 95b4f1a | 92961f6 | 95b4f1a again | 0b37dc1 |
|---|---|---|---|---|
| `deployed`: floor, µs | 48, 44, 33 | 40, 42, 41 | 60, 41, 36 | 50, 37, 37 |
| Local p50, µs | 12.0, 12.0, 10.8 | 11.7, 11.2, 11.9 | 12.7, 11.8, 9.7 | 14.0, 11.5, 10.7 |
| Local p99.9, µs | 201, 185, 84 | 941, 240, 146 | 1,421, 173, 163 | 18,243, 23,290, 186 |
| Remote p50, µs | 34, 32, 28 | 49, 48, 48 | 32, 31, 28 | 49, 47, 41 |
| Remote p99.9, µs | 533, 247, 160 | 997, 521, 280 | 1,528, 263, 301 | 18,270, 23,310, 357 |
| `same-host`: p50, µs | 1.60, 1.11, 0.93 | 1.35, 1.19, 1.05 | 1.43, 0.88, 0.91 | 1.21, 1.03, 1.01 |
| p99.9, µs | 65, 63, 57 | 78, 66, 71 | 1,803, 65, 62 | 127, 71, 66 |
| `failover-50`: median, other hosts, ms | 3.9, 4.0, 3.8 | 44, 42, 40 | 4.2, 3.7, 3.8 | 51, 51, 99 |
| Slowest, other hosts, ms | 5.1, 5.3, 4.7 | 64, 68, 59 | 7.9, 4.6, 4.5 | 109, 122, 400 |
| Slowest, any host, ms | 93, 93, 67 | 118, 99, 112 | 71, 64, 65 | 261, 215, 400 |
| `full-scale`: crash to the last reader live, ms | 517, 467, 532 | 627, 608, 622 | 564, 562, 497 | 4,392, 2,855, 3,481 |
| Slowest recovery, ms | 514, 486, 520 | 717, 759, 617 | 558, 551, 488 | 4,266, 4,548, 2,988 |

`deployed` and `failover-50` had no undelivered update. The only violations were of `full-scale`: `failover_time` in 4 of the 6 runs of 95b4f1a and in all others,
and `unjustified_blind` in the three of 0b37dc1.

92961f6 has the default timeout of 20 ms, a mirror that the active publisher sends, and checksums that only writers and servers verify. 0b37dc1 adds
[verified reads and the writer's private table](bugs/damaged-segment.md), and [the log of each change](bugs/unresumable-crash-points.md).

## Later commits

Again three alternating runs each. 87ef29b precedes [the cheaper writer](bugs/writer-cost.md), and has the replay of a takeover's backlog [that was later bounded](bugs/late-gap-after-takeover.md).

| Measure | 95b4f1a | 87ef29b | 95b4f1a again | f42e0c1 |
|---|---|---|---|---|
| `deployed`: floor, µs | 37, 41, 34 | 37, 45, 38 | 52, 34, 37 | 36, 36, 34 |
| Local p50, µs | | | 12.4, 10.6, 9.9 | 11.5, 10.8, 9.7 |
| Local p99.9, µs | 278, 211, 144 | 1,388, 418, 373 | 297, 800, 528 | 673, 297, 170 |
| Remote p50, µs | | | 34, 27, 28 | 50, 47, 42 |
| Remote p99.9, µs | 352, 298, 245 | 1,487, 6,977, 631 | 568, 848, 559 | 761, 410, 444 |
| `same-host`: p50, µs | | | 1.66, 0.88, 0.86 | 0.99, 0.95, 0.99 |
| p99.9, µs | | | 91, 61, 60 | 77, 63, 66 |
| `failover-50`: median, other hosts, ms | | | 4.5, 3.7, 3.6 | 51, 48, 52 |
| Slowest, other hosts, ms | | | 108, 4.9, 4.5 | 161, 86, 99 |
| Slowest, any host, ms | | | 108, 76, 63 | 794, 452, 191 |
| `failover-linked` at 10M/s: slowest, any host, ms | 466, 415, 373 | 1,085, 2,751, 1,614 | 275, 282, 202 | 436, 355, 370 |
| `full-scale`: crash to the last reader live, ms | 651, 483, 464 | 4,577, 4,538, 4,558 | 1,878, 424, 361 | 4,421, 4,337, 1,937 |
| The same with the crash outside a burst | 131, 107, 67 | 5,068, 4,936, 4,838 | | |

Every run of `full-scale` of both candidates had blind readers, and so had two of the nine of 95b4f1a. In one run of 87ef29b a reader was still blind 10 s after the load had ended, which
is not traced; [an endless recovery](bugs/window-passed-snapshot.md) was fixed afterwards. The 794 ms of `failover-50`, on a restarted publisher's host, violate P5 and are not traced either.

## Where the time goes

A writer takes about twice as long for each update. A profile of 7 hosts and 100 readers on 4 cores at 2M updates/s, and a loop over 8 writers on one core,
both on a busy machine, gave:

| Part | 95b4f1a | 3436eaf |
|---|---|---|
| Receivers and publisher: the table, ms of CPU time | 408 | 1,127 |
| Receivers: the ring | 568 | 903 |
| Readers: copying and verifying slots | 366 | 641 |
| The loop, ns for each update, least of 15 | 10 to 15 | 20 to 28 |

Leaving out one part at a time saved about 3.5 ns for the slot's checksum, 2.5 for the change log and 2 for the private table, which is within the noise.
The profile showed no loop or repeated work. In a burst of `full-scale` the 58 receivers of 0.3.0 alone [needed 24 of the 27 shared cores](full-scale.md#where-the-time-goes),
so this takes that scenario past the first machine's capacity. On a second machine, single runs took 372 to 652 ms at five commits between the two candidates.

[Part of that cost is removed](bugs/writer-cost.md).

The tails of 18 and 23 ms in `deployed` are not explained; the second machine had 0.2 to 3.4 ms in four runs. [A needless repair](bugs/needless-repair.md) could stall a writer, but for less.

## At b29fdef

These are [published](../docs/performance.md). Two sets of three rounds ran in turn with 95b4f1a, each set on a fresh guest, with no warm-up and a nice value of -18. No run is left out.
The second set was added because the first had a busy host, and has no failover scenario. In the first, the vCPUs waited 86, 2.6 and 1.1 s for the host in the rounds of 95b4f1a, and 49, 25 and 0.9 s in those of
b29fdef, so two of the three failover runs of b29fdef were disturbed, and one of 95b4f1a. In the second they waited 0.3 to 0.9 s a round.

Each scenario's runs are in order. Times are in microseconds, and the last column is the number of violations.

| Line | Columns |
|---|---|
| `bursts` (`same-host` at 2M/s with 10M/s bursts), `cross-host` | Floor, p50, p99.9, worst p99.9 |
| `loss-*` | Floor, p99.9, worst p99.9, time live |
| `tight-max-age` | Changes to stale, time live, added age |
| `lapped-reader` | Recovery p50 |
| `nak-storm` | Amplification, recovery p50 and maximum, rate ratio, latency ratio and its control |
| `mirror-dead-path` | Floor, undelivered updates, changes to stale, p99.9 from the send |
| `failover-50*`, `handover-50` | Slowest with the failed host, median and slowest without it, undelivered updates, lost feed updates |

b29fdef:

```
bursts 33.20 1.03 1151.80 1950.68 0
bursts 47.98 1.01 139.82 994.77 0
bursts 29.80 0.96 57.16 67.69 0
bursts 38.43 0.92 67.72 146.59 0
bursts 36.65 0.88 62.50 825.70 0
bursts 37.68 0.99 63.05 168.16 0
cross-host 118.09 26.12 968.67 2233.25 0
cross-host 41.39 29.59 968.07 1080.22 0
cross-host 35.62 21.10 143.18 222.79 0
cross-host 44.67 24.84 315.71 353.95 0
cross-host 36.95 21.60 174.86 245.08 0
cross-host 32.37 31.36 242.48 297.21 0
loss-0.1-percent 35.32 195.87 641.66 0.99994 0
loss-0.1-percent 37.54 253.53 355.39 0.99965 0
loss-0.1-percent 35.72 146.82 149.06 1 0
loss-0.1-percent 37.80 252.24 305.49 1 0
loss-0.1-percent 43.34 209.30 237.63 1 0
loss-0.1-percent 37.53 186.61 239.51 1 0
loss-1-percent 39.22 327.00 415.59 0.99993 0
loss-1-percent 40.47 264.70 282.84 0.99995 0
loss-1-percent 30.82 221.02 225.38 1 0
loss-1-percent 43.46 219.17 276.98 1 0
loss-1-percent 33.90 236.16 314.68 1 0
loss-1-percent 28.77 216.68 302.06 1 0
loss-5-percent 36.54 598.73 626.91 0.9998 0
loss-5-percent 37.46 439.73 511.27 0.99998 0
loss-5-percent 40.45 439.31 488.14 1 0
loss-5-percent 30.32 352.56 598.78 1 0
loss-5-percent 35.86 315.56 350.94 1 0
loss-5-percent 32.34 433.73 614.51 1 0
loss-20-percent 43.72 147685.06 149106.58 0.929 0
loss-20-percent 32.47 19593.17 22958.48 0.98805 0
loss-20-percent 33.48 52210.74 53171.51 0.97028 0
loss-20-percent 44.78 30756.30 34635.95 0.98922 0
loss-20-percent 36.86 2680.97 3227.93 0.99766 0
loss-20-percent 26.50 19075.57 21364.38 0.98446 0
tight-max-age 55 0.99496 19.39 0
tight-max-age 42 0.9976 19.09 0
tight-max-age 17 0.99914 15.79 0
tight-max-age 28 0.9984 19.14 0
tight-max-age 92 0.99771 17.76 0
tight-max-age 47 0.99449 16.78 0
lapped-reader 7241.12 0
lapped-reader 6571.22 0
lapped-reader 3217.33 0
lapped-reader 3339.64 0
lapped-reader 3119.32 0
lapped-reader 3361.99 0
nak-storm 1.3711 116343.66 232049.45 1.0144 1.0087 837.07 0
nak-storm 1.4022 89915.14 211619.85 1.0008 1.0192 2.4867 0
nak-storm 1.4329 66116.32 144138.26 0.99998 1.2223 1.1958 0
nak-storm 1.4143 101767.48 191092.73 1 1.2515 1.346 0
nak-storm 1.3771 85969.11 208375.98 0.99997 1.1926 1.1509 0
nak-storm 1.3806 86412.07 156820.81 0.99941 2.1224 1.0678 0
mirror-dead-path 37.44 0 5 1041.15 0
mirror-dead-path 42.60 0 5 810.72 0
mirror-dead-path 33.22 0 0 177.44 0
mirror-dead-path 27.53 0 6 947.86 0
mirror-dead-path 43.97 0 3 234.91 0
mirror-dead-path 42.33 0 0 213.94 0
failover-50-short-timeout 495908.56 9750.08 43627.67 0 0 0
failover-50-short-timeout 302374.02 7872.06 74790.56 0 0 0
failover-50-short-timeout 259862.61 7344.22 106514.24 0 0 0
handover-50 437358.71 954.84 2168.48 0 0 0
handover-50 303113.13 942.88 5778.80 0 0 0
handover-50 507117.27 799.84 14319.11 0 0 1
```

95b4f1a, whose `failover-50` has the timeout of 2 ms, and which has no equivalent of `mirror-dead-path`:

```
bursts 244.89 0.97 2125.89 15380.85 0
bursts 41.46 0.85 83.10 945.30 0
bursts 30.95 0.86 59.80 340.37 0
bursts 42.86 0.87 163.08 555.29 0
bursts 34.05 0.79 96.14 1239.82 0
bursts 32.72 0.94 67.46 336.84 0
cross-host 1013.01 27.78 15920.54 37115.05 0
cross-host 40.69 22.14 196.95 555.47 0
cross-host 35.67 28.46 778.34 825.06 0
cross-host 45.30 25.18 260.61 426.19 0
cross-host 35.64 20.46 131.22 146.12 0
cross-host 28.28 20.75 133.54 211.77 0
loss-0.1-percent 57.43 904.01 984.53 0.99827 0
loss-0.1-percent 40.28 180.72 224.81 0.99895 0
loss-0.1-percent 38.16 153.42 179.04 0.99983 0
loss-0.1-percent 40.12 162.06 198.79 0.99958 0
loss-0.1-percent 47.82 181.75 188.08 1 0
loss-0.1-percent 30.32 146.83 154.19 1 0
loss-1-percent 73.22 1575.67 2116.39 0.99497 0
loss-1-percent 37.49 223.43 234.26 1 0
loss-1-percent 36.50 190.66 210.36 0.99997 0
loss-1-percent 32.23 240.89 241.31 1 0
loss-1-percent 47.28 397.27 522.72 1 0
loss-1-percent 37.57 207.53 237.43 1 0
loss-5-percent 155.16 2047.49 2199.77 0.99544 0
loss-5-percent 36.77 365.35 1257.54 0.99955 0
loss-5-percent 30.92 365.66 391.72 0.99992 0
loss-5-percent 43.80 295.55 312.56 1 0
loss-5-percent 41.79 304.11 384.06 1 0
loss-5-percent 38.73 505.76 687.01 0.99989 0
loss-20-percent 43.56 2311.23 8447.35 0.99453 0
loss-20-percent 39.56 442.59 477.14 1 0
loss-20-percent 31.89 2247.04 2480.60 0.99903 0
loss-20-percent 35.36 79092.21 109118.49 0.90742 0
loss-20-percent 32.18 22347.23 23847.01 0.9918 0
loss-20-percent 30.31 25170.97 46258.99 0.98587 0
tight-max-age 101 0.99653 22.25 0
tight-max-age 37 0.99941 16.64 0
tight-max-age 24 0.99928 18.67 0
tight-max-age 40 0.99926 16.81 0
tight-max-age 31 0.99963 16.68 0
tight-max-age 13 0.99969 15.79 0
lapped-reader 3373.90 0
lapped-reader 3338.17 0
lapped-reader 3127.42 0
lapped-reader 2285.74 0
lapped-reader 3220.05 0
lapped-reader 2703.86 0
nak-storm 1.43 15929.34 159290.28 1 0.97238 1.7661 0
nak-storm 1.4415 8932.70 65362.37 1 1.0718 1.0465 0
nak-storm 1.4357 7503.20 52512.03 1 1.0066 1.0088 0
nak-storm 1.4536 9353.02 51083.06 1 1.2595 1.2979 0
nak-storm 1.3277 9092.48 89400.76 0.99965 1.3423 1.1379 0
nak-storm 1.4436 10985.31 64415.37 1 1.0226 1.0062 0
failover-50 135734.04 4621.15 16668.57 0 0 0
failover-50 73897.79 4396.48 4769.44 0 0 0
failover-50 67506.09 4281.68 6029.93 0 0 0
handover-50 110201.79 900.53 1540.36 0 0 0
handover-50 76965.40 860.89 2327.94 0 0 0
handover-50 81987.44 837.62 1244.95 0 0 0
```

None of these differences was traced.

- The only violation was `failover_time` in the third `handover-50` of b29fdef, on a quiet host: 507 ms after the restart of `source0/publisher`, 7 s into the run.
  The other hosts took at most 14 ms, so it was [the restarted host](bugs/failover-at-peak-rate.md).
- With a timeout of 2 ms, the median crash costs other hosts 7.3 to 9.8 ms against 4.3 to 4.6, and the slowest 44 to 107 ms against 4.8 to 17. Both now miss their targets, in the quiet round too.
- `nak-storm` recovers in 66 to 116 ms against 7.5 to 16, in every run.
- With 0.1% loss, the worst reader now misses its 200 µs, and `tight-max-age` its 99.9% of time live. Both do so in five runs of six, and 95b4f1a in two and one.
- With 1% loss both commits miss the 200 µs, which 258167a met on [its machine](figures-0.3.0.md#at-258167a). With 20% loss both vary too much to be ranked.
- `mirror-dead-path` lost no update. It had changes to stale in four runs of six, and met its 200 µs in one.

## At 765aea3

These are published too. Three rounds ran in turn with 95b4f1a on another fresh guest, in the same way. The vCPUs waited 0.2 to 1.9 s a round. `deployed` has the floor, then p50, p99.9, worst p99.9 and
p99.9 in bursts for local and for remote readers, then undelivered updates and changes to stale. `same-host` has the columns of `bursts`. `full-scale` has the burst rate, the slowest recovery,
the failover and undelivered updates.

765aea3, whose `failover-50` has the timeout of 20 ms:

```
deployed 38.04 11.92 152.62 155.59 205.86 51.96 293.70 974.93 337.38 0 11 0
deployed 31.59 10.95 1202.15 1202.51 1273.35 47.35 1302.09 1352.22 1346.96 0 34 0
deployed 33.70 10.37 887.15 887.76 948.82 39.61 934.76 986.04 987.24 0 29 0
same-host 37.76 1.52 113.46 895.31 0
same-host 31.12 1.18 64.36 220.05 0
same-host 31.99 0.98 57.75 110.65 0
failover-50 298881.74 58698.10 298881.74 0 0 0
failover-50 240828.00 53964.32 104514.54 0 0 0
failover-50 163221.07 46595.47 66519.06 0 0 0
full-scale 9717122 2992167.10 4385257.14 28513100 1884
full-scale 9803269 5713937.62 3978060.66 23933761 2050
full-scale 9687912 2814113.64 2190295.06 21092937 1323
```

95b4f1a, with 2 ms:

```
deployed 41.06 11.65 458.56 531.72 611.90 30.26 570.08 849.63 583.17 0 92 0
deployed 40.26 11.63 626.52 629.20 1172.75 30.72 848.65 5389.80 889.60 0 40 0
deployed 39.25 9.85 172.38 174.00 203.95 29.29 202.85 338.61 233.91 0 35 0
same-host 35.70 1.28 1438.21 1487.88 0
same-host 42.98 1.09 81.31 2243.59 0
same-host 31.07 0.86 60.38 78.09 0
failover-50 100961.72 4460.56 7289.07 0 0 0
failover-50 70995.24 4219.15 4912.33 0 0 0
failover-50 62961.06 3857.60 5149.43 0 0 0
full-scale 9085099 455912.97 458691.53 14251656 0
full-scale 10010627 475534.32 394488.71 13174662 0
full-scale 9859829 534107.69 445602.01 14157198 0
```

- Every `full-scale` run of 765aea3 violated `failover_time` and `unjustified_blind`, and no other rule. The first blind periods that were reported took 470, 409 and 766 ms, at 1.3, 12.0 and 7.4 s
  into the run. 95b4f1a had no violation. Its slowest recovery met the target of 1 s, which is now missed.
- The remote p50 of `deployed` is 40 to 52 µs against 29 to 31. Its tails have higher medians, but the ranges overlap.
- The slowest crash of the first `failover-50`, 299 ms, was on a host that had not failed. It is not traced.
