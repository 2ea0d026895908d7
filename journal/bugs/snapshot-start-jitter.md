# Timestamp jitter at a snapshot start was a conflict

**Found by** independent model-run tests: `inputs/timestamp_jitter_at_snapshot_start_is_a_conflict.py`.

**Symptom.** A handler whose first timestamp was 8 ms below the stream's last one got `kFeedConflict` for the rest of the session.

**Cause.** Its running maximum lacks the earlier messages, and marks were compared within `feed.max_delay`.

**Fix.** If a restatement started the handler's session, a mark may be later than its messages, by up to 100 ms after its first one. Its own marks
never have an earlier time than the stream's, so that other handlers see no conflict either.

**Cost.** Such a handler does not detect a later use of the session start that reached its sequence within those 100 ms.

**Test.** `AmbiguousFeed.TimestampJitterAtASnapshotStartIsNoConflict` was an expected failure; `EarlierRunAtASnapshotStartIsAConflict` has the limit. The
script exits with 0 in 5 of 5 runs and with `--control`, also with `--standby`.
