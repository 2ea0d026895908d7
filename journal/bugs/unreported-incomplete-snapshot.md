# An incomplete snapshot had no feed gap event

**Found by.** Independent model-run tests.

**How it showed.** A live reader lacked a volume, a user value or most symbols, with no `kFeedGap`.

**Cause.** `is_incomplete` took a volume of 0 as never stated, and ignored trades and user values. Only known symbols
were counted, and only if a definition or status was invalid. Ring positions of two segments were compared.

**Fix.** An invalid volume always counts, as do a stated trade and user values. A new segment can always hide a loss. A
subscriber of a prefix or of everything gets the event after any feed gap that it has not seen.
partly-restated-user-values.md has the remaining case.

**Tests.** `IncompleteState.*`, except the one that is expected to fail. Each fails on 95b4f1a.

**Changed tests.** Two `Subscription` tests called an invalid volume complete. They now restate it.

**Cost.** Such a subscriber can get the event although nothing is missing. A refresh without trade summaries leaves
`invalid_instruments` above 0.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/incomplete_snapshot_of_new_segment_is_unreported.py` | 0, 0, 0, 0, 0 | 0 |
| `cluster/snapshot_without_most_symbols_has_no_feed_gap.py` | 0, 0, 0, 0, 0 | 0 |
| `guards/snapshot_with_lost_user_value_has_no_feed_gap.py` | 0, 0, 0, 0, 0 | 0 |
| `reports/snapshot_with_lost_volume_has_no_feed_gap.py` | 0, 0, 0, 0, 0 | 0 |
