# A snapshot inside a message makes an identical standby differ

**Found by** independent model-run tests: `failover/snapshot_inside_message_makes_standby_differ.py`.

**Symptom.** With messages of 300 updates, a standby sometimes reports `feed_differs` for the rest of a session, and a crash then costs every reader a
gap.

**Cause.** `SegmentView::find_feed_position` counts a message's earlier updates only back to the install, and omits the snapshot's own
`partial_update_count`.

**Open.** `StreamState` should keep that count at each install.

**Test.** Expected to fail: `PartialMessageSnapshot.DoesNotMakeAnIdenticalFeedDiffer`.
