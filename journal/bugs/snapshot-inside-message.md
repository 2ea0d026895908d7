# A snapshot inside a message made an identical standby differ

**Found by** independent model-run tests: `failover/snapshot_inside_message_makes_standby_differ.py`.

**Symptom.** With messages of 300 updates, a standby sometimes reported `feed_differs` for the rest of a session, and a crash then cost every reader a
gap.

**Cause.** `SegmentView::find_feed_position` counted a message's earlier updates only back to the install, and omitted the snapshot's own
`partial_update_count`.

**Fix.** `StreamState` keeps that count at each install.

**Test.** `PartialMessageSnapshot.DoesNotMakeAnIdenticalFeedDiffer` failed before. The script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** Eight bytes in each checkpoint of segment format 5.
