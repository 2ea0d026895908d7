# A refresh after the stream's last event blocks an unsequenced standby, or lets it take prices back

**Found by** independent model-run tests of [the fix for refreshes](slow-standby-after-refresh.md), which caused both forms and was not released:
`unsequenced/own_clock_in_tail_blinds_busy_market.py` and `unsequenced/tail_replaces_mark_with_equal_time.py`.

**Symptom.** Source times count from midnight, a refresh has the handler's wall clock, and the standby takes over before the first market event. Readers are then blind while the market is busy.
With source times in whole seconds, a loss, a restatement and a crash let a standby that is 0.7 s slower make the bids 100 to 109 fresh after 110.

**Cause.** The mark of the tail replaced that of the last market event. Its source time had no limit without such an event, and it never expired. With an equal source time, the event's mark was dropped.

**Fix.** The tail is a further mark, so the feed must still reach the last event. It counts only after a market event of the stream. It expires at the feed's first event 2 s after its adoption if its
source time is of another clock, and once the feed's events have had one source time for 2 s. A review found that constant source times, or ones that start again, could not pass it either.

**Test.** These failed before: `ParallelSessionsBeforeTheFirstEvent.OwnClockRefreshDoesNotDelayATakeover`, `ParallelSessions.RefreshWithinTheSecondOfTheLastEventTakesNoQuoteBack`,
`ParallelSessionsWithAConstantSourceTime` and `ParallelSessionsAfterARefresh.SourceTimesThatStartAgainDelayTheTakeoverByAtMostTwoSeconds`.
Each script exits with 0 in 5 of 5 runs, and once with `--control`. So do the second with `--complete`, and the first once each with `--crash`, `--zero` and `--quotes`.

**Cost.** Refreshes order no standby [that has seen no market event](slow-standby-before-first-event.md), and none that is over 2 s slower if they have another clock.
