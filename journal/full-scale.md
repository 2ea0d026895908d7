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
instead of 50, and longer sleeps for readers and receivers. That was not an equally strict replacement. This section's runs
are of that lighter version. To make the failure repeatable, these ran on 26 CPUs, with seeds 11 and 12:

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
505 ms. So even the lighter scenario had too little slack.

## The original scenario

A [review](audit.md) rejected the lighter version, and its six parameters were restored: `max_age` 50 ms, a burst every second, the default `max_lag` and
sleep interval, a request timeout of 10 ms, and the crash during a 2% loss. The product then had to use less CPU. One run of seed 11 after each step, with a
profile; the first three shared three CPUs with compilers, as did the fifth:

| Build | Last reader, ms | Violations | Gaps |
|---|---|---|---|
| 8b1e07f | 532 | 6 | 7,975 |
| [A cheaper scan](id-index.md#with-cold-caches), first version | 449 | 32, blind readers | 8,419 |
| Its second version, and [24-byte records](wire-records.md) | 714 | 51 | 6,461 |
| d879253, twice | 374, 458 | 0, 0 | 5,428, 6,081 |
| [Vector loops and earlier prefetches](highest-rate.md) | 564 | 8 | 4,533 |
| [Snapshots from known ids](filtered-snapshots.md), and a vector wire codec | 294 | 0 | 2,853 |

Single runs do not separate these steps; the linked entries measure each by itself. The last reader's time is far from linear in the load. While the machine is
saturated, a reader with a large subscription gets one time slice in 200 to 400 ms, so it is live in time only if saturation ends soon after the burst. It now ends about 250 ms after the
burst, and between bursts a quarter of the shared cores is idle.

The runner also killed the publisher up to 120 ms late, after the burst, because it asked which one was active only 30 ms before. It now asks 100 ms before, and
the kill came within 4 ms of its time in the eight runs below.

At d82c5ca, with seeds fixed beforehand, and 5 to 56 CPU-seconds stolen by the hypervisor in each run:

| Seed | 1 | 11 | 12 | 51 | 52 | 101 | 102 | 103 |
|---|---|---|---|---|---|---|---|---|
| Last reader live after the crash, ms | 267 | 338 | 271 | 410 | 258 | 244 | 279 | 275 |
| Longest recovery, ms | 347 | 359 | 448 | 397 | 360 | 393 | 377 | 301 |

None had a violation or a blind reader, and bursts reached 10.1M/s. Three random seeds on a second machine gave 274, 233 and 338 ms and no violation; there
the bursts reached 9.7, 10.1 and 9.35M/s, so two were under the target of 9.9. The results of three earlier runs on that machine were lost with their output.

## Wrong guesses

- The standby's new feed thread was suspected, since the failure appeared after it. The commit before it failed worse.
- The gather was expected to be a small part of the scan. It is 0.56 ns a key from L1, so no loop around it can halve the cost. A Bloom filter in registers does.

## Continuation made its failover slower

At 2f66b01 the last reader was live 435, 518 and 520 ms after the crash on the quiet machine, against 261, 453 and 226 ms at 7e4c913. So two runs of three
violated P5. The old failover discarded the half million updates of its 50 ms. Now 1,200 readers on shared cores process all of them, at the end of a burst that
they already lag, and two spinning recovery servers take two of their 27 cores.

| Change, each added to those above (busy development machine) | Median reader, ms | Last reader, ms |
|---|---|---|
| `takeover_timeout` 3 × `max_age`, capped at 50 ms | 179 | 379 |
| A quarter of `max_age`: 12.5 ms | 84, 85 | 356, 323 |
| A subscriber that replays for 200 ms without becoming fresh takes a snapshot | 82, 57 | 304, 250 |

The guess that a reader with a large `max_age` gains nothing from a short timeout was wrong. A takeover within `max_age` makes nobody stale, and the backlog is smaller.

The last readers lagged by more than `max_age` and less than `max_lag`, where a subscriber was stale but never took a snapshot. One that only kept pace would have
become blind. The bound costs such readers about a quarter more gaps: 4,316 and 4,747 in the run, against 3,637.

## A crash outside a burst

One run with the crash moved from 10.95 s to 10.6 s, between two bursts, had the last reader live after 121 ms, against 379 ms inside a burst on an earlier
commit and another machine. That suggests that most of the figure is readers that work off the burst on shared cores. The run with the crash inside the burst that
followed it took 3.8 s and broke P5, while the hypervisor withheld CPU time, so it is no control.

## Why half the CPU time is out of reach

A profile of one run, in cores over its 15 s:

| Work | Cores |
|---|---|
| Filtered readers: testing keys | 2.8 |
| The same scan: prefetches of matched slots and their handles, which miss the TLB | 1.1 |
| Readers: copying slots, and applying updates | 2.5 |
| Readers: the kernel, mostly for 120,000 wake-ups a second | 2.9 |
| The scenario's own callbacks and checks | 2.2 |
| Receivers: decoding, ring and table | 2.5 |

A reader whose cost followed only its own updates would save the first row, an eighth of the 21 cores, and each of 60 writers would pay for its index.

A cheaper test was tried instead. A gather takes 0.74 ns a key while the core's other thread is busy. AVX-512 byte permutations over the bitmap folded to 16,384 bits take 0.19, and an exact test of their few
candidates follows. Each reader of one run chose a variant at random for each wake-up, and timed its scans and copies, in ns a key:

| Subscribed instruments | Gather | Folded bitmap | The same in one loop, without a branch on the exact test | Also prefetches after the scan |
|---|---|---|---|---|
| Under 50 | 0.89 | 0.72 | 0.69 | 0.67 |
| 50 to 200 | 1.00 | 0.97 | 0.92 | 0.86 |
| 200 to 800 | 1.22 | 1.34 | 1.21 | 1.16 |
| 800 to 2,048 | 1.60 | 1.76 | 1.63 | 1.60 |
| More | 2.17 | 2.45 | 2.41 | 2.45 |
| All | 1.23 | 1.25 | 1.18 | 1.15 |

We had expected 1.5 cores, and it saves 0.2. With cold caches and a mispredicted loop for each block, the test is not the limit. It was not taken. The portable filter took 1.73, so the gather stays.

## The figure is the burst's, not the failover's

At f81e599, with little else on the machine:

| Run | Last reader live, ms |
|---|---|
| The scenario, twice | 207, 228 |
| The same instant of those runs' 26 other bursts, without a crash | 175 to 328, about 210 at the median |
| The crash between two bursts | 74 |
| A `takeover_timeout` of 2 ms instead of 12.5, which also gave 26 epochs | 224 |

Readers and receivers use 17 cores at 2.96M updates/s, or 5.7 µs an update. A burst therefore needs 57 cores and has about 25, and 100 ms would need nearly half that cost.
The largest item is the filtered readers' scan, with about a sixth, and no other function has more than 5%. So 100 ms is missed on one machine.

Two runs of 53020d0 on a mostly idle machine had no violation, bursts of 10.2M/s and failovers of 217 and 224 ms. Readers and receivers took 18.6 and 18.2 cores. That is the machine's doing and no gain:
beside other load, 9060fb2 took 18.1 and 17.8 cores, and 401649c 17.6 and 16.9. All four of those runs had blind readers after the opening, and one of 9060fb2 needed 651 ms for the failover.

## On 20 cores

`taskset -c 0-19 scripts/run-scenario full-scale --set cores=20` keeps the workload, and leaves 15 cores to processes that need about 18.

| Run | Bursts, M/s | Last reader live after the crash, ms | Blind reader-seconds | Undelivered updates | Violations |
|---|---|---|---|---|---|
| 20 cores, 626ad2c | 10.2 | 4,376 | 2,134 | 32.2M | 1,974 |
| 20 cores, e01e0e7 | 10.2 | 4,258 | 2,114 | 35.0M | 1,794 |
| 32 cores, e01e0e7 | 10.2 | 245 | 0 | 6.5M | 0 |
| 32 cores beside an audit and under a profiler, f048622 | 10.2 | 476 | 0.8 | 14.7M | 7 |

The target of no violation on 20 cores is missed. The reports list only `unjustified_blind` and `failover_time`, and no wrong answer. A filtered reader's opening now costs
[half as much](local-costs.md#a-subscriber-that-fell-behind-the-opening), but the seven violations beside other load were still blind readers after the opening. The steady state's cost is unchanged.

## With packed frames and authentication

The scenario no longer fits 32 cores of a processor without AVX-512, and [cheaper readers](reader-cost.md) did not change that. Each row is one run on an idle machine:

| Build | Cores | Violations | Blind reader-seconds | Last reader live after the crash, s | Network snapshots |
|---|---|---|---|---|---|
| 8daf250 | 32 | 2,423 | 2,790 | 4.4 | |
| 11b7638 | 32 | 3,173 | 7,152 | 4.6 | 98 |
| 11b7638, under a profiler | 32 | 2,375 | 2,333 | 4.3 | 73 |
| 8daf250 | 20 | 2,360 | 16,741 | 5.8 | |
| 11b7638, under a profiler | 20 | 2,391 | 16,992 | 5.6 | 503 |

The rules that were listed are `unjustified_blind` and `failover_time`. The workload ends 4 s after the crash, so the last readers are live only then. The profiles, in cores over the workload:

| Work | 32 cores | 20 cores |
|---|---|---|
| 58 receivers and the two publishers | 13.4 | 9.4 |
| Of that: the kernel | 3.0 | 2.7 |
| The table | 2.7 | 0.5 |
| Decoding frames | 2.2 | 1.4 |
| The ring | 2.0 | 0.3 |
| Decoding snapshots | | 1.4 |
| 1,140 filtered readers | 10.2 | 4.1 |
| Of that: the scan | 4.2 | 0.8 |
| 60 readers of every instrument | 3.7 | 1.4 |
| The feed, the recovery servers and the runner | 4.5 | 4.6 |
| Idle | 0.1 | 2.5 |

- **On 32 cores nothing is idle,** so no rule of a reader can make all of them live. A receiver takes 0.19 cores, or 64 ns an update, where it took 42 ns on another machine before it decoded packed frames and verified tags.
  The earlier passes needed a quarter of the shared cores idle between bursts, which is 7 cores from here.
- **On 20 cores the receivers themselves starve.** With every reader runnable, the scenario's priorities give a receiver 44% of its host's 0.26 cores. They lose 2M datagrams in their sockets and live on snapshots, so no reader has a fresh ring.
- **Earlier snapshots do not help.** With 19 hosts on six CPUs, a `max_lag` of 50 ms instead of the default gave 92 violations instead of 34, and 36 blind reader-seconds instead of 11.

The 60 hosts share one machine's caches, so each update misses them in three tables and a ring on each host. Separate machines do not have that cost.
