# An instrument that was removed and added again got no snapshot

**Found by.** Independent model-run tests.

**How it showed.** After a `read_batch` that ended at `max_count`, a removed instrument kept its state, and adding it
did nothing.

**Cause.** A removal waited for the end of the open batch, and was dropped if the symbol was listed again by then.

**Fix.** Outside a callback, a removal applies at once and drops the instrument's undelivered updates. A deferred one
applies even if the symbol or prefix was added again.

**Tests.** `Resubscription.*`. Each fails on 95b4f1a.

**Cost.** None.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/resubscription_gets_no_snapshot.py` | 0, 0, 0, 0, 0 | 0 |
