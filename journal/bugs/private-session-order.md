# Source times alone did not order private sessions

**Found by** independent model-run tests of [the first fix](private-session-failover.md), in `failover2/`.

**Symptom.** With equal source times, or after a handover, a takeover took fresh quotes or a halt back. With a clock offset, or after a handover, no
standby took over in a quiet market. An unsequenced standby without any valid field was ready.

**Cause.** The standby compared only the newest source times, and knew none of its own after it had been active.

**Fix.** Two replays are ordered by their feed sequences. An unsequenced standby waits only while it has a field that may be older than the stream's,
and invalidates those that remain when it takes over. After its own feed gap, it is not ready until its feed has stated a definition.

**Test.** `ParallelSessions.ReplayWithoutSourceTimesWaitsUntilItHasCaughtUp`, `FormerActiveReplayTakesOverInAQuietMarket`,
`ClockOffsetOfTheStandbyDoesNotPreventATakeover`, `StandbyIsReadyAfterAFeedGapOfBothHandlers` and `EqualSourceTimesKeepNoOlderQuote`
failed before the fix. The ten scripts of these symptoms each exited with 0 in at least 2 runs, and once with `--control`.

**Cost.** A replay that is behind the stream takes over only when it has [caught up](restarted-replay.md).

## A standby that missed the last update

**Symptom.** In a quiet market, an unsequenced standby with an older quote never replaced a crashed publisher (`StandbyTakesOverInAQuietMarket`).

**Cause.** It waited for the stream's source time without a timeout, because a slow feed looks the same, and would deliver older values after the takeover.

**Fix.** It takes over after 150 ms in which the stream is silent and its own feed has only heartbeats. `SourceTimeFloor` keeps the stream's last state, to which
each later update is compared until the feed has passed the stream's source time.

**Test.** `ParallelSessionsWithAMissedQuote.StandbyTakesOverInAQuietMarket`, which failed before, and `SlowFeedTakesNoQuoteBackAfterTheTakeover`.
`unsequenced_missed_update_prevents_takeover.py` exits with 0 in 5 of 5 runs, and once with `--control`.

**Retest.** The first version set no floor if no valid field differed yet, and ignored values that the stream had invalidated
(`publisher/slow_unsequenced_standby_goes_back.py`, `slow_unsequenced_standby_after_loss.py`). Every takeover by a feed that is behind now sets one, by symbol
(`SlowFeedWithoutTheInstrumentTakesNoQuoteBack`, `FeedGapOfTheStreamKeepsNoOlderQuote`).

The floor first published an update that may be older as an invalidation, which the simulation's rule "an invalidation replaced a valid update" forbids. Such an update
now ends the publishing instead: the publisher waits as before a takeover, and installs its table again. `SourceTimeFloorSeeds.PublishEveryValidUpdate` has seeds that failed before.

**Cost.** The missed fields are invalid until the feed states them again. Readers are stale while a slow feed catches up, and then get a snapshot. A standby whose own clock
is 3 s behind looks like such a feed (`unsequenced_clock_offset_prevents_takeover.py --busy` takes 2.7 s, and took 2.5 s before this change).

That form of the script is wrong to expect 0.5 s. Its standby gets bid 100 with the source time T - 3 s, and then 101 with times below T, while the stream has 100 at T. Those are exactly the calls
of a feed that is 3 s slower, in a market that went from 100 to 101 and back, where a takeover is a wrong answer. P5 requires a ready standby, and this one reports `feed_behind`.
`ParallelSessions.StandbyWithALaggingClockIsNotReadyAndTakesOverAfterTheLag` asserts that report, the readers' status, and the recovery.

## A standby that returns from isolation

**Symptom.** Half a second of isolation of the standby ended every reader's volumes and default statuses. The first fix caused this.

**Cause.** The standby had published its own session for its own readers. On its return, its host demanded a feed gap from the healthy publisher, as from any
unsequenced session that replaces another.

**Fix.** A host whose own epoch had no follower demands no gap from a session that started before that epoch.

**Test.** `ParallelSessions.IsolationOfTheStandbyCostsNoVolume`, which failed before. `isolated_standby_ends_fresh_prices.py` exits with 0 in 5 of 5 runs, and once with `--control`.
