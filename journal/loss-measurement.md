# A regression under loss that was the harness

**Problem.** At 5d037e8, `loss-1-percent` had a p99.9 of 609 µs and `loss-5-percent` of 1,225 µs. Earlier sets of runs at ff4d157 had 190 µs, and 343 and 866 µs. The two commits had not been run alternately.

**Wrong guesses.** That the 200 µs rule for a hole had hastened repairs; the path counters of each received batch; work added to each pass of the sender and the receiver.

Six alternating runs on a quiet machine, with one harness, show no difference between the products. The p99.9 of the median reader, in µs:

| Scenario | ff4d157 | dac2d99 |
|---|---|---|
| `loss-1-percent` | 287, 243, 250, 226, 198, 164 | 223, 228, 192, 218, 152, 1,255 |
| `loss-5-percent` | 575, 3,140, 565, 261, 2,800, 1,916 | 1,170, 1,911, 442, 1,654, 1,521, 257 |

## The cause

At 5% the sender's longest pass was 1.7 to 6.1 ms in every run, and all hosts were stale together. In one run that was after 0.5, 1.0, 2.1 and 4.2 s, each time for longer.
Intervals that double suggest a hash table that grows. The harness put each lost packet into an nftables set, to count it once for `repair_amplification`, and the sender's core does the bridge's work.
The p99.9 depended on whether such a stall fell into a burst.

| Option | Why not, or why |
|---|---|
| A shorter timeout or a size hint for the set | The kernel still walks and resizes it |
| Put only a sample into the set | The count would be an estimate |
| Chosen (e381e77): the bridge's ingress evaluates each destination's hash too, and counts at the first match | Exact, and without state |

The longest pass is now 0.2 to 0.4 ms in five of six runs. This is a correction of the harness, and no gain of the product.

## Where a repair's time goes

One run of `loss-1-percent` with timestamps in the receiver, on a busy machine. Medians of a plain host, from the arrival of the datagram after the hole:

| Step | Time, µs |
|---|---|
| The request has been sent | 12 |
| The repair has arrived | 34 |
| The held updates are written | 36 |

Two sends through the bridge take most of that. A recovery host needs 52 µs, probably because the root answers it by multicast.

## Hedging first attempts

First attempts also went to a second server once 15% of a server's timed out. That was removed in da632c9. `TimedCluster`, with and without:

| Transport | Loss | p99.9 with, µs | Without, µs | Requests at the root with | Without |
|---|---|---|---|---|---|
| Multicast | 5% | 105 | 105 | 1,665 | 1,145 |
| Multicast | 10% | 245 | 145 | 8,230 | 4,483 |
| Multicast | 20% | 345 | 325 | 7,713 | 6,970 |
| Unicast | 5% | 195 | 125 | 39,208 | 18,770 |
| Unicast | 10% | 290 | 190 | 76,027 | 43,328 |
| Unicast | 20% | 500 | 795 | 138,079 | 153,047 |

## Figures

Six runs at 14221b0 on a quiet 32-vCPU machine, with floors of 23 to 76 µs and no violation. Times are in µs.

| Scenario | Measure | Runs | Median | Target |
|---|---|---|---|---|
| `loss-0.1-percent` | Worst reader's p99.9 | 301, 197, 372, 337, 237, 152 | 269 | 200 |
| `loss-1-percent` | p99.9 | 234, 243, 443, 293, 192, 183 | 239 | 200 |
| `loss-1-percent` | Time live, % | 100, 99.99, 99.97, 99.96, 100, 99.92 | 99.98 | 99.9 |
| `loss-5-percent` | p99.9 | 382, 874, 364, 338, 245, 271 | 351 | 500 |
| `loss-5-percent` | Time live, % | 100, 99.82, 100, 99.88, 100, 100 | 100 | 99 |
| `loss-20-percent` | p99.9 | 591, 445, 24,054, 43,666, 4,189, 564 | 2,390 | |
| `loss-20-percent` | Time live, % | 99.93, 99.99, 98.02, 98.21, 99.69, 99.93 | 99.81 | 90 |
| `tight-max-age` | Changes to stale | 101, 27, 53, 58, 38, 21 | 46 | 50 |
| `tight-max-age` | Time live, % | 99.91, 99.85, 99.81, 99.90, 99.93, 99.96 | 99.91 | 99.9 |
| `tight-max-age` | Age that the clock bound adds, p50 | 30, 28, 30, 24, 23, 23 | 26 | 25 |
| `tight-max-age` | p99.9, which has no loss | 147, 124, 203, 158, 203, 119 | 153 | |
| `loss-1-percent`, `max_age` 20 ms, sleeping daemons | Changes to stale | 0, 0, 0, 0, 0, 0 | 0 | |
| `two-narrow-links` | Live again at 1.2 times, ms | 397, 407, 384, 395, 459, 428 | 402 | 1,000 |
| `two-narrow-links` | Live again at 1.05 times, ms | 2,434, 3,224, 3,046, 2,284, 2,426, 3,313 | 2,740 | 3,000 |
| `two-narrow-links` | Time live at 1.05 times, % | 30.0, 26.3, 26.6, 37.0, 31.3, 27.2 | 28.6 | 41.7 |

The time live is not comparable with ff4d157's. A hole made a host stale after 200 µs there, and now only `max_age` does, which is a change of definition.
In the alternating runs at 1% loss, that took the changes to stale from 35-251 to 0-2. With `max_age` 20 ms and sleeping daemons, ff4d157 had 230 in 10 s.

Three runs at 51dc316, on another machine of that size. None had a violation. From `slow-relay` to the last narrow link, the third run had a floor of 1.2 to 7.4 ms, because the hypervisor was busy.

| Scenario | Measure | Runs | Median | Target |
|---|---|---|---|---|
| `loss-1-percent` with a probability of 0.000001 | p99.9, µs | 177, 243, 193 | 193 | |
| The same | Worst reader's p99.9, µs | 187, 247, 346 | 247 | |
| `loss-0.1-percent` | Worst reader's p99.9, µs | 691, 314, 239 | 314 | 200 |
| `loss-1-percent` | p99.9, µs | 270, 195, 204 | 204 | 200 |
| `nak-storm` | Outage's end to live, p50, ms | 9.5, 10.8, 8.1 | 9.5 | 5 |
| `nak-storm` | Amplification | 1.40, 1.34, 1.41 | 1.40 | 1.5 |
| `nak-storm-20-hosts` | Outage's end to live, p50, ms | 1.7, 1.8, 1.6 | 1.7 | 5 |
| `slow-relay` | Time not live in two faults, ms | 31, 57, 1,295 | 57 | 500 each |
| `slow-clock-source` | Slowest recovery, ms | 26, 28, 52 | 28 | 500 |
| `narrow-link`, unicast, a queue of 2 ms | Live again, ms | 399, 404, 445 | 404 | 1,000 |
| `narrow-link` at 1.05 times | Live again, ms | 1,987, 2,228, 2,925 | 2,228 | 3,000 |
| `narrow-link` at a fixed 57.75 MB/s | Live again, ms | not within 4,400, not within 4,400, 1,763 | not within 4,400 | |
| Onload mock | Share of the raw-socket rate, % | 78, 88, 87 | 87 | 80 |
| VMA mock | The same | 86, 74, 82 | 82 | 80 |
| Onload mock | Time live at 2M/s, % | 99.61, 100, 99.91 | 99.91 | |
| VMA mock | The same | 99.91, 99.89, 100 | 99.91 | |

**The 200 µs are missed, and this harness hardly reaches them without loss.** Its rules run on the sender's core for each destination. With almost no loss they raise the p50 from 25 to 35 µs,
and the p99.9 is 193 µs. The two figures come from different machines. A repair adds about 36 µs to that.

**The storm's 5 ms are missed with 60 hosts and met with 20.** In the alternating runs, ff4d157 had 12.3, 14.6 and 9.7 ms, and dac2d99 11.7, 8.6 and 9.8. In both, 59 receivers
at 10M/s share 32 cores, and the median reader's p99.9 is about 40 ms. A profile had no hot spot beyond writing the rings and tables.

At the fixed 57.75 MB/s, the spare rate is about 2% of the stream, so the snapshot alone needs 4 s. In the third run a slowed sender probably made larger batches.

## What is left of a repair

Timestamps in both daemons, in one run of `loss-1-percent` at fd0b6f3. A host's state is already 95 µs old, with the clock bound, when the next send reveals the hole. Medians in µs:

| Step | Time |
|---|---|
| The receiver prepares the request | 2.4 |
| Its send call, through the bridge and the loss rules | 15 |
| The server reads the ring's head | 2.7 |
| It finds and encodes the updates | 3 |
| Its send call | 13 |
| The receiver writes the held updates | 3 |
| From the hole to its last held update: a recovery host; a plain host | 37; 47 |

| Change | Gain by itself |
|---|---|
| The ring is searched in growing steps from its head, instead of by 21 bisections of cold slots | Not measured alone. The search now takes under 1 µs |
| A recovery host's small hole is multicast only after 100 ms without a request, instead of 2 ms. At 1% loss they are 4 ms apart | In two pairs of runs, its repair took 8 µs longer than a plain host's before, and between 5 less and 1 more after |
| With a small `max_age`, every clock probe is a pair (d274c52) | The age that the bound adds fell from 26 to 17 µs, for 30 more probes a second |
| Copies in the live stream from 1% loss on | Not built. They double the bandwidth, and at best give the tail without loss |

Alternating runs on a 32-vCPU machine of their own, whose hypervisor became quieter from the first round to the last. No run had a violation. Times are in µs.

| Scenario | Measure | 68cd64e | 5cc37dd | Median at 5cc37dd | Target |
|---|---|---|---|---|---|
| `loss-0.1-percent` | Worst reader's p99.9 | 2,741, 1,878, 296, 187 | 16,433, 2,534, 231, 163 | 1,383 | 200 |
| `loss-0.1-percent` | Noise floor | 50, 26, 31, 22 | 1,040, 49, 36, 20 | | |
| `loss-1-percent` | p99.9 | 432, 4,071, 317, 231, 159 | 1,096, 1,101, 696, 528, 140 | 696 | 200 |
| `loss-1-percent` | Time live, % | 99.89, 98.85, 99.69, 100, 100 | 99.59, 99.63, 99.90, 99.75, 100 | 99.75 | 99.9 |
| `loss-1-percent` | Noise floor | 25, 56, 35, 36, 23 | 40, 531, 281, 35, 21 | | |
| `tight-max-age` | p99.9, which has no loss | 1,678, 1,068, 238, 78 | 9,432, 591, 153, 82 | 372 | |
| `tight-max-age` | Changes to stale | 613, 287, 15, 0 | 637, 415, 17, 12 | 216 | 50 |
| `tight-max-age` | Age that the clock bound adds, p50 | 27, 28, 25, 22 | 17, 20, 18, 15 | 17 | 25 |
| `loss-5-percent` | p99.9 | | 496, 462, 264 | 462 | 500 |
| `loss-20-percent` | Time live, % | | 99.6, 99.0, 99.9 | 99.6 | 90 |
| `nak-storm` | Outage's end to live, p50 | | 6,438, 7,650, 5,670 | 6,438 | 5,000 |
| `nak-storm` | Amplification | | 1.39, 1.32, 1.44 | 1.39 | 1.5 |
| `nak-storm-20-hosts` | Outage's end to live, p50 | | 1,842 | | 5,000 |
| Onload mock | Share of the raw-socket rate, % | | 88, 73 | 80 | 80 |
| VMA mock | The same | | 84, 82 | 83 | 80 |

**The 200 µs were met only in the last round,** by both commits. The hypervisor decides the other rounds, as the runs without loss show, so this set shows neither a gain nor a regression of the tail.

**The storm's 5 ms are still missed with 60 hosts,** and no change was aimed at them. In two traced runs on a slower machine, a recovery host had the first repair 0.7 ms after the hole and the last after 4 to 5 ms:
ten multicasts, each of which the bridge copies 59 times on the server's core. A plain host was already 3 ms behind when it saw the hole. Its receiver takes about 40 ns of CPU time an update, so a burst needs 23 cores
before any repair. In a profile, the largest parts were the ring's stores (7 ns), the table (5), decoding (2) and the kernel's copy (2). Without CPU time, `TimedCluster` has 60 and 250 hosts live within 1.05 ms.
