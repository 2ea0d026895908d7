# A standby that starts from a large snapshot is not ready in a quiet market

**Found by** independent model-run tests: `cluster/large_snapshot_start_never_gets_ready.py`.

**Symptom.** A linked standby restates 40,000 instruments while the feed has only heartbeats, and reports `stream_behind` until the next message. A rolling upgrade waits for it.

**Cause.** Readiness counted the retained restatements as a backlog of the stream, although the segment had the same feed position.

**Fix.** At that position it is ready whenever it can continue the stream.

**Test.** `Restatements.OfALargeSnapshotMakeARestartedStandbyReadyInAQuietMarket` failed before. The script exits with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** None.
