# A wrong session together with a clock step needs two commands

**Found by** a model-run review of the simulation, whose operator had become more lenient than that of 0.3.0.

**Symptom.** If a source both used a wrong session start and stepped its clock back, readers stay stale after `furlong reset-feed`, until
`furlong reset-feed --clock`. Seven of the seeds 1 to 5,000 showed it, of which 2761 and 3275 still do.

**Cause.** The feed's reset [keeps the best delay](reset-forgets-feed-delay.md). In 0.3.0 it forgot that, which made a late line fresh.

**Open.** A step back and a delay are [the same history](source-clock-correction.md), so only the operator can tell them apart. The second
symptom shows only once the first is gone. Three rules for a reset were considered, and each makes a late line fresh:

| After a reset | Fails if |
|---|---|
| Forget the best delay, as 0.3.0 did | The source is still ahead, and its line is late by that lead |
| Keep it only if the source was over `clock_tolerance` ahead | The same with a smaller lead. Seed 3275, with 154 ms, would also still need two commands |
| Keep only what the run after a conflict has proven | A late line still has the earlier run, whose clock was ahead |

No other rule can do better, and neither can the text that a reader prints. Take a source that is 80 ms ahead and restarts under its old session start, after which the operator resets the feed:

| | Its clock after the restart | Its line | Feed time at arrival t |
|---|---|---|---|
| A | Corrected | Timely | t |
| B | Still ahead | 80 ms late | t |

Every process has the same input in both, including the command. If that command ends the staleness of A, it makes the late prices of B fresh, as 0.3.0's did
(`inputs/k2_late_line_is_fresh_after_reset.py` exits with 1 there, and with 0 now). `--clock` is the operator's statement that A is true. The runbook's first remedy for a conflict, a restart of the
source with a later session start, needs neither command. All 7 failures in 2,000 further seeds with `--with source_clock_steps` were this bug.

**A sender that answers clock probes needs one command**, because its reply shows the step (`ProbedFeedClock.OneResetEndsAConflictAndAStepBackOfTheSourceClock`). That includes
every sender that Furlong ships. The simulation's source answers none. With replies added to it for one experiment, seeds 2761, 3275 and six others of this bug all passed.

**The simulation.** It excuses none of that, and these checks are again as strict as in 0.3.0, or stricter:

- The operator has one command in all after the faults.
- A step of the source's clock is no longer a cause for a reset of the feed, and the commands do not alternate.
- A handler whose messages the simulation withholds counts as late again.
- After a clock reset, a standby must keep its best delay until the stream has told it of that reset.
- A stated loss excuses fields only while the stream has that loss's feed gap, and not after a reset of the feed.

**Test.** Expected to fail: `Simulation/OpenSeeds.KeepEveryPromise/2761` and `/3275`.

**Closed** by [rule 3](../feed-rules.md): a clock is declared or probed, and no delay is learned.
