# Hosts that stall for half of the time

**Question.** Do the other hosts stay live for 99% of the time beside a forwarding host or a recovery server that runs for 10 ms of each 20?

`TimedCluster` with 8 hosts, 2M updates/s and a `max_age` of 1 ms ran each case for 1 s. The loss is random, on every host's input. Cells are the worst other host's time live, in percent.

| Transport | What stalls | No loss | 0.1% | 1% | 5% |
|---|---|---|---|---|---|
| Multicast | A recovery server | 100 | 100 | 100 | 100 |
| | Its whole host | 100 | 100 | 100 | 99.8 |
| | The root | 100 | 99.96 | 98.8 | 99.8, with redundant copies |
| Unicast | A recovery server | 100 | 100 | 100 | 100 |
| | The root | 100 | 100 | 98.3 to 100 | 93.9 |
| | A forwarding host, before | 100 | 100 | 91.8 | 6.2 |
| | After | 100 | 100 | 100 | 99.7 |
| | One that also has a recovery role, before | 100 | 100 | 81.2 | 3.8 |
| | After | 100 | 100 | 100 | 99.5 |

So each fault alone cost nothing, and a stalled forwarder together with loss was a collapse. The root's rows are [an open bug](bugs/stalled-root-under-loss.md).

## Cause

A receiver takes a missing batch for lost after twice the longest recent reordering delay, which halves every 500 ms. If one copy of a batch is lost and the other waits in the stalled host, it
arrives 10 ms late. That single sample set the timeout to its maximum of 12 ms, and every batch that was really lost in the next two seconds then held the stream for 12 times `max_age`.

## Options

| Option | Verdict |
|---|---|
| Never wait longer than half of `max_age` | When all forwarders fall behind, every host would request every batch, which [overloads them further](peer-repairs.md). Not built |
| Double the timeout for each late batch, and halve it every 256 batches | It forgets the delays between two bursts. Not built |
| **Chosen: rare late batches raise the timeout only to half of `max_age`** | One in 32, and up to 8 in a row, count as rare. The needless repairs are then at most 3% of the stream |

With a `max_age` of 24 ms or more, half of it is the timeout's maximum, so nothing changes for clusters such as the 60 virtual machines.

**Tests.** `HalfStalledHost`, `ShardTest.WaitsOverHalfOfMaxAgeOnlyIfManyBatchesAreLate`, and the scenarios `slow-forwarder` and `slow-recovery-server`.
