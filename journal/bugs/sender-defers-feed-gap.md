# A sender deferred a reported gap, and sent one before its first update

**Found by** an independent model-run test: `connectors/sender_destructor_drops_feed_gap.py` and `connectors/second_feed_gap_of_idle_sender_supersedes_feed.py`.

**Symptom.** After `report_feed_gap()` and an exit, readers got no gap. A spare sender that called it twice replaced the running feed with an empty session.

**Cause.** The call set a flag, on which the next `send` added a placeholder update. It set that flag at any sequence but 1, although the first gap had moved the sequence to 2.

**Fix.** The call sends the placeholder itself, with the last feed time, if the session has had an update. Until then its heartbeats stay at sequence 1:
a second model-run test found that a publisher without a state took a spare's heartbeats at sequence 2 for a session with a gap, which superseded the true sender before the opening.
`end_session()` and the destructor also repeat the last position, so that a loss of the last datagram shows.
They do not with `age_from = "arrival"`, where that heartbeat would make the state of a program that had hung fresh.

**Test.** `FeedSenderTest.FeedGapNeedsNoFurtherCall`, `FeedGapsBeforeTheFirstUpdateSendNoUpdate`, `EndOfASessionAndOfTheSenderRepeatTheLastPosition` and `NoHeartbeatOfItsOwn*`.
`TheNextSessionIsLaterAndHasNoInstruments` now skips the old session's last heartbeat.

**Cost.** Each gap takes one more sequence and datagram.

**Options that lost.** Flushing the flag in the destructor, `exit`, `fork` and `end_session()` has four places, and tells readers nothing while the program blocks.
