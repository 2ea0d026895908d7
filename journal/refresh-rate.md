# The rate of the default refresh cycle

## Problem

The live feed's default restated every instrument once a second, in four updates. With 1.2M instruments that is 4.8M updates/s for every host, in an idle market too. Both lines and both publishers must number the
updates alike, and a replay must have the same sequences in each run, so no receiver's state may influence the schedule.

## Options

| Option | Verdict |
|---|---|
| Refresh when a publisher asks | The numbering would depend on losses |
| Skip instruments that have not changed | A feed gap invalidates all of them, so the quiet ones are those that need the cycle |
| A fixed limit of the rate | A cycle takes 24 s also under load, which is when gaps occur |
| **A fixed rate plus a share of the feed's** | Chosen: 50,000 instruments a second, plus one for every 32 updates, and at most one cycle a second |

A `refresh_cycle` in the cluster file keeps its exact period.

## Measurement

`furlong feed --sleep` with the generator on loopback, without a publisher. Each figure is the difference between a longer and a shorter run, which removes the opening. Old and new alternated.

| Market | Measure | Before | After |
|---|---|---|---|
| 1.2M instruments, 100 updates/s | Updates/s sent, three runs | 4.80M; 4.80M; 4.80M | 0.20M; 0.20M; 0.20M |
| The same | The sender's cores | 0.99; 1.00; 1.00 | 0.40; 0.44; 0.39 |
| 40,000 instruments, 100 updates/s | Updates/s sent, one run | 0.16M | 0.16M |
| The same | The sender's cores | 0.40 | 0.32 |
| 1.2M instruments, 5M updates/s | Refresh updates/s, one run | 4.8M by its schedule | 0.83M |

## Cost

After a gap that nothing else repairs, or a late start of every publisher, the last of 1.2M instruments is valid after 24 s in an idle market and 5.8 s at 5M updates/s, instead of 1 s.
These follow from the rates. Up to 50,000 instruments, nothing changes.
