# Removing over 100,000 instruments at once makes their reader stale (open)

**Found by** [the measurement of prefixes](../changing-subscriptions.md#a-prefix-in-a-universe-of-15m-instruments).

**Symptom.** `unsubscribe_prefix` takes 5 to 9 ns for each removed instrument. Above the default `max_age` of 1 ms, the remaining instruments are stale until the next poll. No update is lost.

**Cause.** The call visits every instrument before it returns.

**Why it is open.** A removal in steps was rejected, because a program may free its own state when the call returns. It can remove several longer prefixes instead, if it subscribed to those, with a poll between them.

**Test.** Expected to fail: `LargeRemoval.LeavesTheOtherInstrumentsFresh`. Its call takes about 250 µs of CPU time, at a `max_age` of 50 µs.
