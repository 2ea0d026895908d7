# A heartbeat without a time made the next late message fresh

**Found by** the simulation (seeds 60521946, 74529850 and 74851259), whose checker then excused it.

**Symptom.** A late message was fresh until `max_age` after the heartbeat before it, also if it was of a later use of the session start.

**Cause.** Such a heartbeat counts from its arrival, and a message got at least its predecessor's origin time.

**Fix.** Only messages and timed heartbeats bound a later message's origin time. Receivers, the wire's offsets and the stall detectors all rely on
origin times that never decrease within an epoch, which defeated a first attempt. So the active publisher continues the stream in a new epoch before
it writes an older time. A standby retains no time of an untimed heartbeat.

**Cost.** One epoch change without a gap for each such message. Untimed heartbeats then prove nothing for 50 ms, which limits the changes to 20 a
second. A quiet feed that stayed 150 ms late had about four a second in the simulation.

**Test.** The three tests of `LateUntimedHeartbeat` and `AmbiguousFeed.LateMessageAfterAnUntimedHeartbeatIsNotFresh`. The age checker's allowance for
later runs is deleted. With that checker, seed 60521946 fails without the fix. The two other seeds no longer draw the trigger. All three pass, and so
do 110898951, 1,500 new seeds, and 1,500 that all have untimed heartbeats.

**Replaced tests.** `ElectionWithUntimedHeartbeats.LateFeedsOfBothPublishersCauseNoTakeover` required the first epoch to last. It now requires, of the
same run, live readers, no takeover by either publisher and no gap. `CheckingFeedSink` lets an update, and nothing else, lower the origin time, down
to that of the last message or timed heartbeat.
