# The only publisher of an unsequenced feed restarted without a feed gap

**Found by** reading the fix of [the failover](private-session-failover.md), which applied only with two or more publishers.

**Symptom.** After a restart, a fresh volume counted only the trades since then, and a halt was forgotten.

**Cause.** The publisher and the hosts both exempted a cluster with one publisher from the rule that an unsequenced session needs a feed gap to replace another.

**Fix.** Both exemptions are deleted.

**Test.** `SoleUnsequencedPublisher.RestartGivesNoPartialVolume`, with and without the publisher's own segment. Both cases fail with `volume=0` when the exemptions are put back. No script on real processes exists.

**Cost.** A handler that starts while a host has an earlier run's segment must state a status for each instrument, and trade summaries. Otherwise no price, or no volume,
is fresh. Keeping the default status for a feed that has never stated one was rejected, because its first halt can fall into the downtime.
