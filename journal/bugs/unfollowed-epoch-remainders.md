# The rule for unfollowed epochs ended too early, and reclaimed too much

**Found by** independent model-run tests of [that rule](unfollowed-epoch.md), in `cluster/`.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `staged_return_of_standby_costs_a_gap.py` | A standby that could receive again before it could send cost every host a gap | Any status ended `kUnfollowedFlag` | Only a host in its own epoch ends it |
| The same with `--link` | A standby that reached plain hosts first gave them its incomplete table | The healthy publisher learned of the higher epoch without its flag | A host that waits to enter an unfollowed epoch tells the publishers |
| `deaf_standby_wins_at_session_change.py` | Healthy hosts were blind for up to 64 s after a session change | For 1 ms after an epoch's start, or if it could not continue its segment, a publisher did not reclaim the stream. Each displacement raised its backoff | It records the epoch at its start, reclaims with a new session's table too, and restores its backoff |
| `publisher_without_feed_reclaims_stream.py` | Two publishers displaced each other 40 times a second | A reclaim ignored the publisher's own feed in a quiet market | It needs a message or heartbeat since the last reclaim |
| `election/standby_returns_between_heartbeats.py` | A standby that returned between sparse heartbeats cost every host a gap | The first version of that rule also required a feed within `max_age` | That condition is removed, so a dead feed costs one needless reclaim |
| `election/deaf_standby_wins_at_late_message.py` | As at a session change | A late message also starts an epoch | The monitor reads the active publisher's epoch from the segment |
| `election/deaf_standby_wins_after_feed_pause.py` | The same after a pause of the feed | The publisher counted as stalled, because the standby had the new session first | Only a later position of its own session shows a stall |

**Test.** `IsolatedPublisher.StandbyThatReceivesAgainBeforeItCanSendCostsOtherHostsNoGap`, `StandbyThatReachesPlainHostsBeforeThePublisherCostsThemNoGap`,
`StandbyThatCannotReceiveDoesNotWinASessionChange` and `PublisherWithoutAFeedDoesNotReclaimAQuietStream` failed before the fix. So did
`LateUntimedHeartbeat.StandbyThatReturnsBetweenHeartbeatsDoesNotKeepTheStream`. `StandbyThatCannotReceiveDoesNotWinAtALateMessage` fails in a build without its fix, now that it delays the publisher's poll until the standby's
status has arrived. The last case has no test in the project that fails without the fix. Each script exits with 0 in its final runs (1 to 3 each), and with `--control`; one run of the last ended with a setup error. One earlier run of `deaf_standby_wins_at_session_change.py`, on a busy machine, exited with 1; its
log was not kept.

**Cost.** A host sends each publisher a status every 2 ms or so while it waits, which lasts 30 to 60 ms.
