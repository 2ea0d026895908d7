# Slack for a standby, and for its restart

All figures are from a shared 32-vCPU AMD EPYC guest with a load of 30 or more and pinned threads, one run each.

## The feed's thread waited for the lock

**Problem.** One run of `failover-50` at 401649c lost 54M feed updates, where earlier commits had lost none. A regression was suspected. The same code lost none on
this machine, and collapsed in the same way at 16M/s, so no bisection was made: the standby had too little slack.

Two profiles of one build at 10M/s had the feed's thread waiting for the core's lock for 12% and for 42% of its time. A cache line takes 55 or 225 ns between two vCPUs, depending on
where the hypervisor runs them, and that changes within a second. That is the probable cause of the difference. The thread took the lock for each datagram, and
read no socket while it waited. Three changes:

- **The comparison** took 8 to 17 ns an update under the lock, mostly in its general bookkeeping. A run of identical messages is now one loop over the ring.
- **The feed's thread never waits.** It copies its batches to a queue, and admits them when the lock is free: when its sockets are empty, and otherwise every 40 µs.
- **Its own table,** 14 ns an update, is written only while the feed is idle, as it already was under a mirror.

`failover-50`, cut to 13 crashes:

| Build | Rate | Other hosts live, median | Feed updates lost |
|---|---|---|---|
| Before | 16M/s | 482 ms | 71M |
| The comparison | 16M/s | 441 ms | 58M |
| All three | 16M/s | 5.2 ms | 0 |
| All three | 20M/s | 6.5 ms | 0 |

The last two changes were not measured apart. The audit's `peak` profile, whose sleeping standby had fallen behind, then passed its 21 episodes. A linked handler
needs each call's result, so it has only the first change; it lost nothing in 8 crashes at 16M/s.

## A restart waited for the memory map lock

A few restarts in each run took 300 to 640 ms, and so broke P5 for their own readers. Samples of the kernel stack showed the main thread in `brk`. The background
thread that allocates the retained feed held the memory map lock for each huge page, which takes milliseconds if the hypervisor has reclaimed it. A page fault holds only its mapping's lock.

| Allocation | Scenario | Own host live, median | Slowest | Gaps of its readers |
|---|---|---|---|---|
| `MADV_POPULATE_WRITE` | `failover-50` | 83 ms | 590 ms | 10 |
| The same | `handover-50` | 78 ms | 642 ms | 24 |
| An atomic addition of 0 to each page | `handover-50` | 42 ms | 377 ms | 10 |
| That on four threads, which stay ahead of the feed | `failover-50` | 46 ms | 71 ms | 0 |

## Result

At f81e599, on a quieter machine. Neither run lost an update.

| Run | Other hosts live, median | Slowest | Own host, slowest |
|---|---|---|---|
| `handover-50` | 0.88 ms | 1.18 ms | 54 ms |
| `failover-linked-pauses`, 30 crashes | 3.9 ms | 10.1 ms | 237 ms |

## The scenario tool

- It asked which publisher was active 100 ms before a fault. After a takeover in that time it killed the standby, and reported a failover of a second. It now asks again if the epoch has changed.
- A `restart` kills a linked handler, so `failover-linked-pauses` has only crashes. Earlier entries call half of them handovers.
- Its run of 751 s, before db40903, failed: 163M undelivered updates and a slowest failover of 6 s. The gaps came in four periods, and there was none in the 330 s between the last two. In one of the
  periods another scenario was pinned to the same CPUs. That the others had a like cause is a guess, so 500 failovers without a loss are not shown for this code.
