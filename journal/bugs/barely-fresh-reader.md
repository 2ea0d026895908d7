# A reader with spare time stayed exactly `max_age` behind

**How it showed.** At 22M updates/s, readers that had been paused for 3 ms were live 0.15% of the time afterwards: blind, with a median
latency of 1.003 ms and no gap. With a callback of 50 to 70 multiplications, 10M/s was enough.

**Cause.** Every expiry of a price that was fresh has a callback. Near its deadline that took a clock reading for each update, where older
updates were delivered 64 at a time. So the reader gained until its lag was `max_age`, slowed down there, and stayed.

| Option | Result |
|---|---|
| Batch barely fresh updates like any others | Live 99.5% of the time with cheap callbacks. A batch that outlasts its margin expires, and the status callback for that sets the reader back, each time |
| Show nothing as fresh whose margin is between 0 and `max_age`/8 | Still stuck, 236 ns behind. A run of late updates ended at the first one that was not late, so the runs shrank to one update |
| Show nothing as fresh whose margin is below `max_age`/8, late updates included | Chosen |

**Fix.** While a reader has a backlog, is not live and has shown no fresh price since its last status, a batch or a state with less than that
margin has no deadline at all. Nothing can expire there, so nothing needs a clock reading or a callback. The latency histogram keeps the true ages.

**Tests.** The three cases of `CatchUp` fail without the fix. They run on a clock whose readings take time, and also require a callback for each expiry.

**Measured.** The scenario `barely-fresh-reader` with `--set workload.rate=RATE`: the worst of three readers' live fraction, in three alternating runs on an
idle 32-core machine. The later commit also has wire format 6 and whole events.

| Rate | Before | After |
|---|---|---|
| 16M/s | 0.84, 0.97, 0.88 | 0.99, 0.99, 0.99 |
| 19M/s | 0.001, 0.001, 0.001 | 0.97, 0.98, 0.95 |
| 22M/s | 0.001, 0.001, 0.001 | 0.87, 0.76, 0.85 |
| 22M/s, a second machine | 0.001, 0.001, 0.001 | 0.50, 0.45, 0.20 |
| 22M/s, a third and slower one | Not run | 0.001, 0.000, 0.000 |

On the third machine, readers stayed blind without a gap, once beside a reader that was live 98% of the time.

## A reader whose cost rises as its lag falls

The scenario's reader times a whole batch at once while its updates fall into one bucket of the histogram, and each by itself nearer the writer. Any program that gains from batches
is like that. Near its capacity, such a reader settles at the lag where its cost equals the rate. Two ranges of that lag had no exit:

| Margin to the deadline | Why it stayed blind | Fix |
|---|---|---|
| From an eighth to half of `max_age` | It was fresh, but the hysteresis of `kLive` had no time limit once it was blind | It is live after being fresh for four times `max_age` |
| Under an eighth | It showed nothing as fresh, but the lateness rules saw a fresh reader and took no snapshot | A snapshot after 200 ms there, if its own backlog is over a quarter of `max_age` |

`CatchUp.SubscriberThatSettlesWithTooLittleMarginTakesASnapshot` and the fourth case of `Costs/CatchUp` fail without them. The scenario's reader also made one more query for each update while it was not
live, so a stale one had less capacity than a live one. It now takes the same value from the delivery.

Two local readers and no other host, on six CPUs of a busy machine, one run each. The later commit also [reads runs of slots at once](../reader-cost.md), which is most of the gain.

| Rate | 8daf250: live fraction | Blind reader-seconds | After: live fraction | Blind reader-seconds |
|---|---|---|---|---|
| 30M/s | 0.99 | 0 | 0.99 | 0 |
| 33M/s | 0.94 | 0 | 0.99 | 0 |
| 36M/s | 0.0006 | 4.1 | 0.79 | 0 |

The scenario itself, at 22M/s on an idle 32-core machine without AVX-512, then had a live fraction of 0.986 in one run, and no blind reader in two.
