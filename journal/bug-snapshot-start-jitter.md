# Timestamp jitter at a snapshot start is a conflict (open)

**Found by** independent model-run tests: `inputs/timestamp_jitter_at_snapshot_start_is_a_conflict.py`.

**Symptom.** A handler whose first timestamp is 8 ms below the stream's last one gets `kFeedConflict` for the rest of the session.

**Cause.** Its running maximum lacks the earlier messages, and marks are compared within `feed.max_delay`.

**Why it is open.** The same comparison detects an earlier use of the session start, so a wider default would trade this staleness for wrong prices.
Nothing was tried. A `max_delay` above the jitter avoids it.

**Test.** `AmbiguousFeed.TimestampJitterAtASnapshotStartIsNoConflict` is expected to fail. The script exits with 1.
