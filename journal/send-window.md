# A window on the rotation

**Problem.** On 60 machines, the active publisher lost power at the start of a burst of 600 ms. The standby took over after 100 ms, but the last reader was live only after 1.37 s.
Hosts missed up to half of the backlog of 0.9M updates at once, and repaired it over links that the burst nearly filled. [The time tables](time-tables.md#a-backlog-in-a-long-burst) have the run.

A model of 16 hosts (`CloudRecovery`) showed two causes.

- The sender sent a backlog as fast as it could encode, about three times what a host receives. Queues dropped or reordered it.
- After a silence, hosts learn the head of the stream from a server. They went on repairing up to it while the live path delivered the same updates.

## The design

| Question | Chosen | Rejected |
|---|---|---|
| What paces a backlog? | The receipts that the rotation already has | A configured rate: a virtual interface does not report its capacity, and it changes with the stolen CPU time |
| Whose receipts? | The median of the last 15. A dead host sends none, so it needs no timeout to drop out | The newest paces to the fastest host. The median over all hosts stops when half of them die |
| What does a closed window do? | A full batch waits for the longest batch interval, 2 ms | Blocking: a publisher that hears nobody would stop a stream that everybody receives |
| A backlog of over half the ring? | It ignores the window | An overwritten backlog costs every host a snapshot |
| Its size | 32 full batches, and one for each 500 µs of the idle round trip | Also opening it for the batches within one round trip of the confirmed one. At the encoder's speed that doubled it, and the model's uplink dropped the second half |
| A head learned in a silence | It is forgotten when live data arrives | |

## Each change's own gain

The model, with the sender and its server stalled for 70 ms in a burst. The first three rows have the rejected size.

| Variant | Worst host's p99.9 age, ms | Repairs, MB |
|---|---|---|
| Only the window | 191 | 89 |
| Only the forgotten head | 125 | 14 |
| Both | 114 | Under 6.4 |
| Both, with the final size | Under 80 | Under 6.4 |

At twice the burst rate for 180 ms, hosts missed 512,454 updates without the window and were live for 55% of the next 200 ms. With it they miss none, and stay live.

**On 60 machines the gain is small.** Their queues are much deeper than the model's: 1.2 to 2 MB for each of 58 paths into a host. Runs of 9 s, alternating:

| Load | Variant | Feeder's stolen cores | Median reader's p99, ms | Time live | Median host's missed updates |
|---|---|---|---|---|---|
| Both publishers stopped for 80 ms in every 700, bursts of 400 ms | Before | 0.5; 0.3 | 121; 156 | 95%; 89% | 34,225; 47,927 |
| | After | 1.4; 0.3 | 174; 149 | 83%; 88% | 47,802; 118,664 |
| | After, 8 data shards | 1.0; 0.9 | 312; 237 | 79%; 78% | 25,566; 31,989 |
| | Those, and twice the window | 0.6; 0.7 | 336; 153 | 82%; 91% | 61,811; 17,878 |
| Bursts of 20M/s | Before | 0.3; 0.3; 0.2; 1.4 | 298; 159; 138; 1,841 | 92%; 93%; 96%; 61% | 1,633,100; 79,521; 64,084; 6,474 |
| | After | 0.2; 0.2; 1.1; 1.4 | 132; 136; 324; 1,165 | 95%; 94%; 74%; 60% | 1,678; 7,421; 52,025; 334,823 |

With a quiet feeder, the window cuts the updates that a host repairs at 20M/s by a factor of ten or more, and the p99 hardly changes. It gained nothing after stalls of 80 ms.
The result follows the feeder's stolen CPU time more than any variant, which led to [the feed's lost statuses](live-feed-repair.md#a-narrow-path). Eight data shards stay off.
