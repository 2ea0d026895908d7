# 1,200 readers on one machine

**Problem.** `full-scale` passed on its first seed, with a failover of 345 ms. With seed 11 it broke P5 three times in a row on the
development machine (568, 714 and 934 ms), and in six of six runs of two commits on a second machine whose hypervisor was taking CPU
time (565 to 3,029 ms). No answer was wrong in any of them.

## Where the time goes

The standby took over, and every host had installed the new epoch, within 260 ms. The rest is readers that wait for a CPU.

| Processes | Cores, mean over the run |
|---|---|
| Two publishers and the feed, pinned and spinning | 5 |
| 58 receivers, 42 ns for each update | 6 |
| 1,200 readers; about 6 of it scan the id index, at 2.1 ns a key | 14 to 17 |

That is 75 to 85% of the 27 shared vCPUs at the mean rate. In a burst the receivers alone need 24, so almost every reader is lapped, and the
crash falls into the backlog of a burst. The median reader was live after 140 to 320 ms. The late ones had large subscriptions, and
their timelines showed a snapshot that took 400 ms, then another exactly 100 ms later.

## Changes

Before its first pass, the scenario had been made lighter to fit 32 cores: a burst every 2 s instead of every second, a `max_age` of 250 ms
instead of 50, and longer sleeps for readers and receivers. That was not an equally strict replacement, and it had no independent review.
Since that pass, its limits, workload, timing and checker are unchanged. To make the failure repeatable, these ran on 26 CPUs, with seeds 11 and 12:

| Build | Readers later than 500 ms | Last reader, ms |
|---|---|---|
| Before | 41, 81 | 794, 708 |
| Time off the CPU no longer counts as a snapshot's cost. It had set the 100 ms wait | 24, 106 | 630, 1,224 |
| Also: after being descheduled in the copy, copy again once instead of replaying everything since | 19, 30 | 609, 1,059 |

Both are right for a real reader that is preempted, and each has a test. Two runs cannot separate their gain from the noise. Scanning
[64 keys at a time](id-index.md#64-keys-at-a-time) followed. A prefetch of the symbols in a filtered snapshot was not measured by itself.

| Tried, not taken | Last reader, ms |
|---|---|
| Reference, 32 CPUs | 331 |
| Equal priority for all readers | 426 |
| `max_lag` of 60 ms instead of 150, so that readers skip a burst | 390, and twice the gaps |
| Reference, 29 CPUs | 401 |
| Scheduler slices of 30 ms, so that a snapshot is not preempted | 474; with `SCHED_BATCH` and other priorities 442, 362 and 392 |
| Six cores for each host instead of three, and filtered readers first; on the second machine | 613, 310 and 538 against 831, 343 and 379 |
| Priorities in proportion to the subscription's size, on 28 CPUs | 558 and 590 against 657 and 572 |

Excusing a reader's run-queue delay in the checker would make the scenario pass on any machine, and a lighter workload would too. Both
would weaken a fault test, so neither was done. At caeee92, on the second machine, the last reader took 379, 447, 486 and 578 ms in runs with
little or moderate stolen time, and two runs with much of it also had blind readers. On the idle development machine, seeds 1, 11, 51 and 52 gave 327, 358, 384 and
505 ms. So the scenario still has too little slack. The next
step is less CPU for each filtered reader, or for each receiver.

## Wrong guesses

- The standby's new feed thread was suspected, since the failure appeared after it. The commit before it failed worse.
- The gather was expected to be a small part of the scan. It is 0.56 ns a key from L1, so no loop around it can halve the cost.
