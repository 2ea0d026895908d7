# Simulation seeds that miss a rule of liveness (open)

**Found by** the 70,000 seeds from 4,000,000 at b47ffa1. None has a wrong answer, and none is traced.

| Seed | Rule | Circumstances |
|---|---|---|
| 4047522 | P5: 10 epochs in 1.5 s of constant faults | A `max_age` and `takeover_timeout` of 3 ms, 16 retained updates, and handlers with other source times |
| 4049502 | P5: an epoch every 400 ms | An unsequenced feed whose heartbeats have no time. Probably neither publisher can enter the other's epoch without a feed time |
| 4056474 | P7: the stream keeps a later snapshot | The standby with the earlier one is 20 ms late at a `max_age` of 20 ms |

**Test.** Expected to fail: `Simulation/OpenSeeds.*`, with those of the seeds that still draw such a run.
Seed 4056474 no longer reaches its bug, since changes to the mirror's senders and to unicast repairs moved its draws. That is no fix.
