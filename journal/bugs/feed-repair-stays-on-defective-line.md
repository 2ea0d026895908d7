# Feed repair never left a line that dropped only large datagrams

**Found by** an independent model-run test: `reports/feed_repair_never_leaves_line_that_drops_large_datagrams.py`.

**Symptom.** Line A had a lower MTU, and line B lost one burst. That was a feed gap after 500 ms, although line B would have repaired it at once.

**Cause.** Only a timeout changed the line. Line A passed each small status, which ended the wait.

**Fix.** A request that ends without its first sequence passes the turn to the other line, unless its status brought a new cookie or a refusal.

**Cost.** If the other line is dead, a lost first datagram costs one timeout.

**Test.** `FeedRepairTest.LineThatDropsOnlyLargeDatagramsYieldsToTheOther`, which fails without the fix.
