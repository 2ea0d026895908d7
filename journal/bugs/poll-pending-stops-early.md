# `poll_pending` left pending work

**Found by.** Independent model-run tests.

**How it showed.** A call delivered about 200 of 16,000 queued changes. It also stopped after 4,096 polls and at a new
epoch, against the documents.

**Cause.** It ended once it had read a recent record, or at a fixed count for a stream that has none.

**Fix.** It reads to a recent record or, after 16 polls, to the writer's cursor of that time, and then delivers the
changes that are queued. Only Python's batches end at an epoch.

**Tests.** `PendingWork.*ByOneCall` and `ContinuedEpoch.EachUpdateHasItsOwnEpochAndStaysFresh`, which used to expect two
calls. Each fails on 95b4f1a.

**Cost.** A long call loads the cursor once.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/conflating_poll_leaves_pending_changes.py` | 0, 0, 0, 0, 0 | 0 |
