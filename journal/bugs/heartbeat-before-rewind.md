# A heartbeat before a rewind discards the table

**Found by** an independent model-run test.

**Symptom.** In a quiet market the only handler restarted, forwarded a heartbeat and then rewound. Readers got a feed gap, and the rewind's messages were ignored as repeats.

**Cause.** A heartbeat at the segment's position moved the handler there, because the segment has that state. A linked handler can use it only once its ids are verified, so the takeover installed an empty table.

**Fix.** It moves only if the segment is empty, or is verified and at least as complete as its own table, or if it has reported a loss. Until then it is `feed_unverified`. A delay of 500 ms was rejected: a login for a rewind can take longer.

**Cost.** After a restart without a rewind or a snapshot, readers of a quiet market are blind until the next message, instead of live without any valid field.

**Test.** `QuietSoleHandler.HeartbeatsBeforeARewindDiscardNothing`.
