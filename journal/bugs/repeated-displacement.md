# Two publishers displace each other without end

**Found by** simulation seeds 110294464 and 110387934 (simulation-exemptions.md). It has not been shown on real processes.

**Symptom.** In a quiet market, two publishers without unicast between them each start an epoch every 400 ms.

**Cause.** Not fully traced. Their tables have different feed gaps, and feed positions that differ only by messages without updates. Neither host
enters the other's epoch, and that backoff is at most 400 ms.

**Fix.** Both seeds pass since [every message takes a slot](empty-messages.md), which removes that difference of positions. That change also alters
the runs, so it does not prove the cause. Seed 70330951 had another cause; it passes now, but no change was aimed at it.

**Test.** `RepeatedDisplacement.EndsUnderConstantFaults` failed before. Two later sweeps, of 6,000 and 20,000 seeds, had no epochs that kept changing.
