# A feed gap before the first message repeated the day's trades

**Found by** independent model-run tests: `connectors/early_feed_gap_call_discards_the_session.py`.

**Symptom.** A restarted handler called `publish_feed_gap()` and rewound, and readers got every trade twice.

**Cause.** The call opened a private session at sequence 2, which outranked the stream.

**Fix.** Admission keeps the loss until the first session, of either kind, and applies it there.

**Cost.** An unsequenced feed's readers get such a gap with its first update.

**Test.** `LinkedFeedTest.FeedGapBeforeTheFirstMessageOpensNoPrivateSession` and `EarlyLoss.ReportBeforeTheFirstMessage*` fail without the fix. The
script exits with 0 in 5 of 5 runs, and with `--control`.
