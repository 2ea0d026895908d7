# A sender's feed gap needed a later update

**Found by** independent model-run tests: `connectors/sender_feed_gap_needs_a_later_update.py`.

**Symptom.** After `report_feed_gap()` and only heartbeats, readers were blind without a gap.

**Cause.** The sender only skipped a sequence, and a heartbeat moves no position.

**Fix.** If the next call has no update, it sends a placeholder.

**Cost.** None.

**Test.** `FeedSenderTest.HeartbeatAfterAFeedGapShowsTheJumpWithAnUpdate` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.

**Replaced tests.** `RestatesNothingThatAnInvalidUpdateOrAGapCouldHaveChanged` expects exactly that placeholder, instead of nothing.
