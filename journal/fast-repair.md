# Making a loss cost one round trip

**Problem.** At 7e4c913, 1% loss raised the remote p99.9 to milliseconds, and at 20% no reader was ever live. A lost request or repair waited
for one 3 ms timer that all holes shared, servers slept, and every hole made its host stale at once.

`TimedCluster` in tests/simulation was written to compare designs without a machine's noise. It runs the real loops at 2M updates/s in steps of
5 µs, with 15 µs of one-way delay and no CPU cost. There are one publisher, two more servers and three plain hosts; each run is 0.7 s.
The figures are of the worst host.

| Design | Loss | p99.9 age, µs | Live fraction | Requests/s | Of those at the root | Live MB | Repair MB |
|---|---|---|---|---|---|---|---|
| Before | 1% | 8,705 | 0.743 | 9,884 | 3,883 | 42 | 2.1 |
| Before | 5% | 93,730 | 0.011 | 26,561 | 8,591 | 42 | 7.4 |
| Before | 20% | 72,765 | 0.000 | 37,826 | 19,827 | 42 | 39 |
| A timer of two round trips for each request, and 200 µs before stale | 1% | 100 | 1.000 | 9,989 | 3,951 | 42 | 2.1 |
| The same | 5% | 215 | 0.997 | 53,940 | 19,924 | 42 | 11 |
| The same | 20% | 635 | 0.770 | 242,703 | 192,870 | 42 | 43 |
| With hedged requests | 5% | 205 | 0.998 | 56,327 | 49,011 | 42 | 11 |
| With hedged requests | 20% | 520 | 0.793 | 304,334 | 179,576 | 42 | 52 |
| With copies in the live stream instead | 5% | 155 | 0.999 | 3,226 | 1,203 | 75 | 0.7 |
| With copies in the live stream instead | 20% | 790 | 0.979 | 13,926 | 8,931 | 108 | 2.7 |
| Chosen: both | 5% | 115 | 1.000 | 3,710 | 1,801 | 75 | 0.8 |
| Chosen: both | 20% | 370 | 0.983 | 21,121 | 12,063 | 107 | 4.1 |

Neither changes the 1% row's latency. Hedging gains little against random loss and costs up to half as many requests again. It stays because it
hides a dead or preempted server, which otherwise costs three times `request_timeout`.

## Repairs alone do not survive 20%

**Wrong guess.** The simulation promised 0.8 live without copies. Real processes on a busy development machine were live for 0.004 and 0.075 of
two runs (43ccc4d). Each server got about 55,000 requests a second. The secondary servers answered 93% of theirs with "pending", because a ring has only the
prefix before its own host's first hole. By reading, there was a second cause: timeouts could mark the root as failed, and the secondaries then waited for each other.
A lossy server is now only less preferred, "pending" is rate-limited, and a recovery host's frequent small holes are unicast. Those three were not measured separately.

Requests also grow with the host count, so no repair scheme carries 60 hosts at that loss.

## Forward error correction

Loss takes whole sends, and a send costs about the same whatever its size, so the code is repetition inside the next send. XOR parity would need
less bandwidth. It was not built: it takes further send calls on a thread that is already always in one, a group of four sends delays recovery by
more than a repair does, and at 20% loss 59% of lost sends would share a group of five with another.

Copies cost no core. With real processes they raised the live bytes from 369 MB to 719 at 5% and 1,019 at 20%, and lowered the root's requests in 5 s
from 43,387 to 955 and from 297,998 to 8,736.

Every host pays that bandwidth, so a majority must report loss. **Wrong guess:** a host whose link cannot carry the copies would report more loss. It
reported none, because the copies covered the drops that they caused, and it was stale behind a full queue for the whole test. A queue that stands for two
report intervals is therefore reported too, and one such report ends the copies.

## Spinning servers

A spinning server costs a core. `nak-storm` has 57 sleeping hosts, whose own 500 µs sleep hides a server's wake-up, so a server spins only if a host that it serves does.

## Storms

Only requests of up to 64 kB get the short timer and a hedge. In simulation, a shared outage of 0.1 or 2 ms in a burst, on 60 or 250 hosts, with a
round trip of 30 µs or 3 ms, costs one request from each host, two at the root, and 1.05 times the lost bytes. All eight cases are the same as before.

## Real processes

Commit 770d826, three runs, alternating with 7e4c913 where that has the scenario. The machine ran nothing else, but its hypervisor was busy: the
noise floor, an empty loop's p99.9, was 43 to 1,327 µs in the loss scenarios. So these tails are upper bounds, and most latency targets are not shown to be met.

| Scenario | Measure | Median | Best | Worst | Target |
|---|---|---|---|---|---|
| `loss-0.1-percent` | Worst reader's p99.9 | 1,515 µs | 195 µs | 5,821 µs | 200 µs |
| `loss-1-percent` | p99.9 | 719 µs | 692 µs | 2,981 µs | 200 µs |
| `loss-1-percent` | `min_live_fraction` | 0.993 | 0.994 | 0.986 | 0.999 |
| `loss-5-percent` | p99.9 | 1,885 µs | 1,182 µs | 4,236 µs | 500 µs |
| `loss-5-percent` | `min_live_fraction` | 0.991 | 0.997 | 0.982 | 0.99 |
| `loss-20-percent` | `min_live_fraction` | 0.967 | 0.969 | 0.782 | 0.9 |
| `nak-storm` | Outage's end to live | 26 ms | 10 ms | 32 ms | 5 ms |
| `nak-storm` at 7e4c913 | Outage's end to live | 74 ms | 15 ms | 107 ms | |
| `nak-storm` | Amplification | 1.33 | 1.26 | 1.54 | 1.5 |
| `nak-storm` at 7e4c913 | Amplification | 1.25 | 1.19 | 3.00 | |

One run of `loss-1-percent` at 43ccc4d, on a development machine with a floor of 33 µs, had a p99.9 of 187 µs and was live for 0.999.
Three later runs there, with floors of 46 to 80 µs, had 1.7 to 3.3 ms and 0.977 to 0.985.
Two runs of `many-hosts` had their last reader live after 612 and 855 ms, against 1,347 and 1,940 at 7e4c913.

On a development machine with a load average near 100, four of seven `nak-storm` runs of 43ccc4d and 32fbd5f (two of the seven with 15M/s bursts) fell behind for most of the run, with an
amplification of 9 to 98. None of five runs of 7e4c913 did. The [false overruns](recovery-pacing.md#what-failed) were fixed afterwards, but were not shown to be the cause.
