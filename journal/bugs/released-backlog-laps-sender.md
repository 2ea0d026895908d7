# A publisher lapped its own sender with a repaired backlog

**Found by** the scenario `feed-loss`, and shown by an independent model-run test: `limits/released_feed_backlog_laps_sender_thread.py`.

**Symptom.** After a feed outage of 1.5 s at 1M updates/s that was fully repaired, every other host took a snapshot, and its readers had a gap.

**Cause.** The publisher admitted the repairs and the held updates at its full speed. Its sender thread is a reader of the ring like any other, and was overwritten.

**Fix.** From when its stream is stale until it has caught up with its input, `furlong publisher` reads its live feed only while the sender is within a quarter of the ring.
It waits at most 100 ms for a sender that has stopped, and only while the backlog shrinks by half of the elapsed time, so a slow link cannot keep its host stale or cause a feed gap.

**Rejected.** Ending with the first fresh price: the updates of a `max_age` of 100 ms still lapped a ring of 65,536 slots. Waiting as long as the backlog does not grow: a sender at 1.01 times the feed's rate would keep every host stale for minutes. Half of the ring: from there on the sender ignores the rotation's window. Deciding by the arrival time: the socket of a burst is never empty, although its prices are fresh.

**Cost.** The publisher's own host catches up at the sender's rate, like the others. One store in each pass of the sender, and one comparison for each message.

**What stays.** A linked handler's calls never wait, so a handler that passes a backlog of more than a ring at once can still lap the sender. So can any backlog if the sender has under 1.5 times the feed's rate.

**Test.** `BacklogPacer.*`. With rings of 65,536 slots, the script fails without the fix and passes with it. Expected to fail: `BacklogOfALinkedHandler.DoesNotLapTheSender`.
