# Source times alone did not order private sessions (partly open)

**Found by** independent model-run tests of [the first fix](bug-private-session-failover.md), in `failover2/`.

**Symptom.** With equal source times, or after a handover, a takeover took fresh quotes or a halt back. With a clock offset, or after a handover, no
standby took over in a quiet market. An unsequenced standby without any valid field was ready.

**Cause.** The standby compared only the newest source times, and knew none of its own after it had been active.

**Fix.** Two replays are ordered by their feed sequences. An unsequenced standby waits only while it has a field that may be older than the stream's,
and invalidates those that remain when it takes over. After its own feed gap, it is not ready until its feed has stated a definition.

**Test.** `ParallelSessions.ReplayWithoutSourceTimesWaitsUntilItHasCaughtUp`, `FormerActiveReplayTakesOverInAQuietMarket`,
`ClockOffsetOfTheStandbyDoesNotPreventATakeover`, `StandbyIsReadyAfterAFeedGapOfBothHandlers` and `EqualSourceTimesKeepNoOlderQuote`
failed before the fix. The ten scripts of these symptoms each exited with 0 in at least 2 runs, and once with `--control`.

**Cost.** A replay that started later waits for that long, also if only refreshes remain.

**Open.** Each has a test that is expected to fail.

- A restarted file or generator publisher replays from the beginning, so fresh values go back after an epoch change (`replay_goes_back.py --restart`,
  `RestartedReplayTakesNoQuoteBack`). Nothing tells that from an intended new run; an identity of the input in the session id is untried.
- An unsequenced standby that missed the last quote, and has an older one, takes over only at the feed's next update
  (`StandbyTakesOverInAQuietMarket`). A timeout would let a slow feed take prices back.
- An unsequenced standby that was cut off has published its own session. When it returns, the stream gets a feed gap, which ends volumes and default statuses
  (`isolated_standby_ends_fresh_prices.py`, `IsolationOfTheStandbyCostsNoVolume`). The first fix caused this, and no remedy was tried.
