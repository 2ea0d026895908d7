# An addition slowed the replay, and could have a wrong feed position

**Found by.** Independent model-run tests.

**How it showed.** One `subscribe` behind a backlog caused a `late` gap. After a lap, its snapshot had a feed position
up to 323 messages early.

**Cause.** Every poll until the addition searched the ring from the reader to the cursor for the feed position. That
search took a lapped replay for damage, and used the checkpoint's position.

**Fix.** The addition's own copy has the exact position. `find_feed_position` fails if its replay does.

**Tests.** `PendingWork.AdditionDoesNotSlowTheReplayOfABacklog` and
`DescheduledSnapshot.FeedPositionIsNotTakenFromALappedCheckpoint`. Each fails on 95b4f1a.

**Cost.** None.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/addition_snapshot_has_wrong_feed_position.py` | 0, 0, 0, 0, 0 | 0 |
| `clients/subscribe_with_backlog_causes_gap.py` | 0, 0, 0, 0, 0 | 0 |
