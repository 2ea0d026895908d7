# A Python batch that was not fresh was lost silently

**Found by.** Independent model-run tests.

**How it showed.** The documented loops kept an old bid of a live instrument, after a batch that ended with a gap or one
that they tested after the next read.

**Cause.** A batch that ends with a gap is never fresh, but did not count as expired. Only the last batch could report
its expiry.

**Fix.** Each batch keeps its instruments, and reports itself at the first `is_fresh()` that fails. `STALE` follows,
except after a feed gap, and its changes are repeated. The same holds if the program read the last batch's
`fresh_until_ns` and that time has passed.

**Tests.** In `test_python_subscriber.py`, the two `*_that_ends_with_a_gap_*`, `test_batch_whose_deadline_was_read_*`
and `test_kept_change_batch_*`. Each fails on 95b4f1a.

**Cost.** 4 bytes for each row of a change batch.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `api/kept_change_batch_is_not_repeated.py` | 0, 0, 0, 0, 0 | 0 |
| `clients/change_batch_before_gap_is_lost.py` | 0, 0, 0, 0, 0 | 0 |
| `guards/batch_before_gap_expires_unreported.py` | 0, 0, 0, 0, 0 | 0 |
