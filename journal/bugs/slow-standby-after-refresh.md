# A slow unsequenced standby takes back what follows the stream's last market event

**Found by** independent model-run tests: `publisher/refresh_after_loss_lets_standby_go_back.py` and `cluster/slow_standby_undoes_rename_or_invalidation.py`.

**Symptom.** The active handler loses a burst, restates bid 110 with the refresh flag, and crashes before the next market event. A standby whose feed is slower then makes 101 fresh.
If the last update invalidates a quote, or gives its id to another symbol, that standby makes the quote fresh again.

**Cause.** Only market events moved [the stream's mark](slow-standby-after-restart.md), so the standby counted as current and set no floor.

**Fix.** `SourceTimeProgress` also samples the tail: the refreshes, invalidations and definitions of used ids after the last market event. At a takeover, its highest source time becomes
[a further mark](refresh-replaces-stream-mark.md) if the tail has a loss or ends a value, or if the tables differ although the feed has had every event. Other refreshes repeat known values, so a handler's own clock in
them still makes no standby look slow. The mark is at most 2 s above the last event's source time plus the time since then, which bounds the wait for a clock that is far ahead.

**Test.** `ParallelSessionsAfterARefresh.SlowFeed*` and `ParallelSessionsWithAnEndedQuote` failed before. `RefreshWithALeadingClockDoesNotDelayATakeover` guards availability.
Each script exits with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** After such a tail with a handler's own clock, the takeover waits for that clock's lead, up to 2 s. The fix needs [an earlier market event](slow-standby-before-first-event.md). A standby that never gets the
invalidation takes over up to 150 ms later, without the fields that the stream lacks.

## A refresh with the handler's own clock ended the floor

**Found by** a review, and by independent model-run tests: `clients/refresh_after_two_seconds_goes_back.py`.

**Symptom.** The standby's feed is stalled, or over 2 s slower. Its handler refreshes any field with its own clock, and the bid then goes from 110 back to 105 or 100.

**Cause.** After 2 s without a market event, any refresh with a higher source time cleared the whole floor.

**Fix.** Only the feed's events end the floor. After those 2 s, a refresh passes it if it has the stream's last value, valid or not. Any other needs a refresh that a stalled handler
cannot produce, since that has constant values and rising times: one that changes a value, or whose higher source time has been constant for 2 s.

**Test.** `ParallelSessionsWithAStalledFeed`. Four of its tests failed before. The script exits with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** If a handler stamps refreshes with its own clock, and repeats a value that the stream did not have, each such refresh costs an epoch until the next market event.

**Limit.** A handler that refreshes a new value with a source time above the stream's is believed after 2 s. If its value is in fact older, its calls are still exactly those of
`RefreshesRestoreAQuoteInAQuietMarket`, in which it is newer.
