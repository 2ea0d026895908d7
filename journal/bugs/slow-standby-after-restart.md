# A slow unsequenced standby takes a price back after the active handler restarted

**Found by** independent model-run tests: `failover/slow_unsequenced_standby_after_restart.py`, in 4 of 4 runs. Release 0.3.0 does not show it.

**Symptom.** The standby's feed is behind. The active handler restarts, and crashes again before it has restated a field. Readers had bid 90, and then the
standby's older bid 100 is fresh.

**Cause.** [The standby drops fields that may be older](private-session-order.md) by comparing with the stream's table, which the restart has emptied.

**Same mistake.** The stream's progress was the highest source time of its last 64 records, of quotes, trades and statuses only. A late trade lowered it
(`failover/late_trade_lets_slow_standby_go_back.py`). User-defined values did not raise it, and whole seconds made a slow feed look equal (`failover/user_values_let_slow_standby_go_back.py`).
Independent model-run tests found these too. Each needs only one crash.

**Fix.** `SourceTimeProgress` has one rule: a feed has reached the stream if it has had the stream's last event, or one with a higher source time than any of the stream's.
A mark that the feed has not reached stays when the stream's source times fall, for whatever reason. Until then, a field is valid only if the stream has the same valid value, or a lower volume.

**Retest.** The four scripts of these symptoms exit with 0 in 5 of 5 runs, and with `--control`. Independent model-run tests then found four more ways, in `publisher/`. Each test failed before its fix.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `stalled_standby_misses_mark.py` | After a stall, the last 64 records were heartbeats | A sample searches back to the previous one | `StandbyThatStalledDuringTheLastQuotesTakesNoneBack` |
| `two_venue_clocks_let_standby_go_back.py` | An earlier event of a leading clock counted as a later one | Only a time above all of the last 2 to 4 s counts | `SecondClockTakesNoQuoteBack` |
| `refresh_with_own_clock_goes_back.py` | A refresh's time made an old value newer | While the feed is behind, only the stream's own value is valid | `RefreshWithTheHandlersClockTakesNoQuoteBack` |
| `repeated_last_event_lets_standby_go_back.py` | The last event had occurred earlier in that second | Up to seven other events of that time must match too | `RepeatedEventWithinASecondTakesNoQuoteBack` |

The third fix first let no refresh restore a price in a quiet market, and each cost an epoch (`publisher/refresh_after_takeover_stays_stale.py`). A refresh with a higher time now passes the floor
after 2 s without a market event (`RefreshesRestoreAQuoteInAQuietMarket`, which failed before), [unless the feed may be stalled](slow-standby-after-refresh.md).

**Limits.** Source times can restart, so the higher mark ends after 2 s of lower events. A standby that starts after the handler's restart knows only the new session. Equal source times count as
reached after 2 s, which is [still open](slow-standby-without-source-times.md).

**Cost.** A standby that is behind loses the fields that the stream lacks. Each unsequenced standby has memory for one more table. One that has missed a wrong source time of the
stream's last 2 s waits for that time, or for `furlong reset-feed`.

**Test.** `ParallelSessions.SlowFeedTakesNoQuoteBackAfterARestartOfTheActiveHandler`, which failed before, and `ParallelSessionsWithASlowFeed`.
