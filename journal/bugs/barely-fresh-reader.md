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

So the target of 0.95 at 22M/s is missed. On the first two machines no reader was blind any more. On the third, readers stayed blind without a gap, once
beside a reader that was live 98% of the time. That was not traced. The scenario's reader does more for a fresh update than for a late one, and a reader that
is not live also pays for a diagnosis every `max_age`/4, so one that is within a few percent of its capacity may still settle near the margin.
