# A heartbeat without a time made the next late message fresh

**Found by** the simulation (seeds 60521946, 74529850 and 74851259), whose checker then excused it.

**Symptom.** A late message was fresh until `max_age` after the heartbeat before it, also if it was of a later use of the session start.

**Cause.** Such a heartbeat counts from its arrival, and a message got at least its predecessor's origin time.

**Fix.** Only messages and timed heartbeats bound a later message's origin time. Receivers, the wire's offsets and the stall detectors all rely on
origin times that never decrease within an epoch, which defeated a first attempt. So the active publisher continues the stream in a new epoch before
it writes an older time. A standby retains no time of an untimed heartbeat.

**Cost.** One epoch change without a gap for each such message, and untimed heartbeats then prove nothing for 50 ms. A quiet market can be stale for 800 ms
after a delay of several messages has ended.

**Regressions of this fix.**

| Found by | Symptom | Fix | Test |
|---|---|---|---|
| Seed 1575 | A feed that stayed late had an epoch for each message | From the second late message on, heartbeats count as a quarter later than the last one, until one is timely or none has come for 800 ms | `KeepsAQuietMarketStaleForLessThanASecond` |
| `publisher/one_late_message_stales_quiet_market.py` | That rule first applied to one message, with twice its delay, so readers were stale after a fresh message | As above | `QuietLinkedFeed.MessageThatIsLateWithinMaxAge*` |
| `publisher/late_messages_cost_paused_host_a_gap.py` | A host that missed over four such epochs had a gap | They keep the incarnation, and take one entry of the list of continuations | `CostsAHostThatMissesManyOfItsEpochsNoGap` |

**Test.** The tests of `LateUntimedHeartbeat` and `AmbiguousFeed.LateMessageAfterAnUntimedHeartbeatIsNotFresh`. The age checker's allowance for
later runs is deleted. With that checker, seed 60521946 fails without the fix. The two other seeds no longer draw the trigger. All three pass, and so
do 110898951, 1,500 new seeds, and 1,500 that all have untimed heartbeats.

**Replaced tests.** `ElectionWithUntimedHeartbeats.LateFeedsOfBothPublishersCauseNoTakeover` required the first epoch to last, and live readers although
the feed was 150 ms late. It now requires, of the same run, at most one more epoch, no takeover, no gap, and live readers once the delay has ended.
`CheckingFeedSink` lets an update, and nothing else, lower the origin time, down
to that of the last message or timed heartbeat.
