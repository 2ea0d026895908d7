# Which stage was late

A price that was late but within `max_age` had no attribution, and a pause of 60 ms gave the stale cause `no_data`. The only histogram was end to end.

## Options

| Option | Why it lost, or won |
|---|---|
| A timestamp of each stage in each datagram, as in Aeron | 8 bytes a stage, on datagrams of about 150; and a forwarder cannot change a sealed datagram |
| Ages alone | An age is cumulative, so a reader's host cannot tell its own delay from the publisher's |
| **An age and a delay at each stage** | Chosen. Each stage already had a bound of its own share |

The bounds: a feed message's arrival time is when its socket was last empty. The sender knows when it last reached the ring's head. A live datagram has
the sender's delay in 7 bits, for the queue estimator, and a fragment now repeats those in two spare bytes. The forwarder has no clock bound, and reads its receiver's from the counters.

A linked handler's call can take under 100 ns, so the increments of four histograms for each call would be several percent. A stage therefore samples at most every 50 µs. That loses
no pause, because the first batch after one is always due and has the oldest update. The peak rate comes from the monitor thread's reading of the segment's head.

## Results

`FURLONG_STAGE_TRIALS=20 pytest -s tests/cli/test_stage_ages.py` pauses one thread of each of the five stages for 5 ms, 20 times, with sleeping daemons on 8 cores.
The rest of the machine was loaded, and a trial fails if an earlier stage stalls by itself. Eleven runs attributed these numbers of 100, from best to worst:
100, 100, 100, 99, 98, 97, 96, 66, 63, 62 and one of about 45. The worst ran beside clang-tidy on the same cores. The test prints how many intervals without a pause had a late stage.

Seven more runs on 12 CPUs of an Emerald Rapids guest, whose other 20 were compiling, attributed 100, 100, 100, 100, 100, 96 and 92. An empty loop on one of those CPUs [stalls for 20 ms each second](many-streams.md#the-stall-of-each-second).
Five runs of 6d615d0 without that CPU, beside a load average of over 100, attributed 100, 99, 100, 100 and 100. No missed trial was traced.
In the four runs that printed each trial, the paused stage was always late, no earlier one was, and a paused sender also made the forwarder late in 5 of 80.

The cost, from five alternating runs before and after 5a838540 on a quiet machine. Each median is inside the earlier commit's range, so this neither shows nor excludes a cost of 1%.

| Measure | Before: median | Before: range | After: median | After: range |
|---|---|---|---|---|
| `drain_bench`, publisher, M updates/s | 18.8 | 18.1 to 19.0 | 18.4 | 17.5 to 18.6 |
| Receiver | 22.9 | 19.5 to 23.6 | 21.6 | 17.4 to 23.1 |
| Receiver's best round | 24.9 | 22.6 to 25.4 | 24.6 | 24.0 to 24.9 |
| Standby | 17.2 | 12.5 to 17.7 | 16.9 | 13.5 to 17.5 |
| `publish_batch` of 36, ns | 783 | 745 to 991 | 825 | 806 to 863 |

A profile resolves it. `drain_bench --rounds=300 --intervals=FILE` ran under `perf record -F 15000`, with the daemon's loops compiled with `-g1`, and `addr2line -i` gave each sample's inlined functions.
Those of the samples, the due checks and the busy times took these shares of a draining thread. The figure omits what their cache lines cost other code.

| Thread | Samples | In the metrics | Share |
|---|---|---|---|
| Publisher | 28,507 | 81 | 0.28% |
| Receiver | 22,423 | 23 | 0.10% |
| Standby | 32,817 | 77 | 0.23% |

A thread that is paused between its clock reading and its work passes on a time that is too early, so the next stage shows the delay as well. A second reading would cost more than the
samples do. The runbook names the first stage with the delay instead.

There is no alert on the busy fraction. A spinning sender is inside a send call almost always at 2M updates/s, and at 10M/s only takes larger batches.
