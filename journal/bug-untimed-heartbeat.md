# A heartbeat without a time makes the next late message fresh (open)

**Found by** the simulation (seeds 60521946, 74529850 and 74851259), whose checker then excused it.

**Symptom.** A late message is fresh until `max_age` after the heartbeat before it, also if it is of a later use of the session start.

**Cause.** In a quiet market such a heartbeat counts from its arrival, and origin times never decrease.

**Why it is open.** An attempt let a late message lower the origin time to its own. With the age checker's allowance deleted, seed 60521946 then had
stale readers on the publisher's host, but still a fresh one elsewhere. The receiver raises each update's origin time to its predecessor's, and the
wire's offsets are not negative. The attempt was undone. Left to try: a continued epoch at such a message.

**Test.** `AmbiguousFeed.LateMessageAfterAnUntimedHeartbeatIsNotFresh` is expected to fail. The checker's allowance remains.
