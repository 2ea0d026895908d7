# Open: recovery from heavy loss collapses on a busy machine

**Found by** the scenarios `loss-20-percent` and `nak-storm` ([fast-repair.md](fast-repair.md)).

**Symptom.** The first was live for 78% of its worst run. The second had an amplification of 9 to 98 in four of seven runs under load.

**Trace.** Only in `TimedCluster`; the scenarios were not run again. Random pauses of 1 to 10 ms cause neither collapse (`RecoveryUnderStalls`).
A delay of 1 ms on one host's link for 40 ms does end the redundant copies for every host, and they are still off 200 ms later.
`RedundancyPolicy` takes one congestion report for a link that cannot carry them, and waits 0.5 s, then 2 s, then 8 s. The reported delay includes the
backlog of a busy sender or receiver. That is a probable cause of the first collapse, but is not shown to be. The second is untraced.

**Not fixed; nothing was tried.** Ignoring one host's report would let the copies overrun a narrow link.

**Test.** `RecoveryUnderStalls.KeepsRedundantCopiesAfterAPassingDelayOfOneHost` is expected to fail. No test shows the second collapse.
