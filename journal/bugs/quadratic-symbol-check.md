# A restarted standby hung in its symbol check

**Found by** 200 crashes and handovers at 10M updates/s, on a contended machine ([crashes at the peak](../crashes-at-the-peak.md)).

**Symptom.** A restarted standby stayed not ready, and its readers blind, for 12 to 81 s. Each crash of the other publisher in that time lost feed updates.

**Cause.** `compare_symbols` searched the updates by which its feed led the stream for a later definition of each instrument. If the feed had defined all 40,000 again, in a lead of 1M updates, that was 10^10 steps under the core's lock.
The scenarios' trace does so in each repetition of its opening.

**Fix.** One pass marks the defined ids, for each block of 131,072.

**Test.** `StandbyState.ComparesSymbolsInLinearTimeIfItsFeedHasRedefinedThemAll`, which needs 10^11 steps with the search. It was not run against the old code.
A crash of the active publisher at 15M/s followed by a pause of the standby hung for 37 s before the fix, and not after it.
