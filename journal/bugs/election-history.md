# Tolerances and backoffs delay the better publisher

**Found by** independent model-run tests. Tests: `ElectionHistory.*`.

| Symptom | Cause | Fix |
|---|---|---|
| A restarted publisher took over with a feed gap before the ready standby | The standby waited for its tolerance of 300 ms, and the other for 250 ms | A standby has no tolerance once the restarted process has probed it |
| A failover took up to 923 ms if the crashed host returned meanwhile | Its unsent updates counted as progress, and the tolerance began again | The same |
| After shared delays of the feed, a publisher with a slow path stayed for 850 ms | The deficit's limit has the tolerance twice | A stream that advances but is fresh on no other host is replaced after six election timeouts |
| A slow publisher that had taken over in a stall stayed for 4 s, then 16 s | Each displacement of the healthy one raised its backoff, however long it had served | After an epoch that lasted 20 election timeouts, that rule waits at most 400 ms |

A publisher's exit signal had hidden the first two wherever its recovery server survived.

| Option | Why not |
|---|---|
| Take over at once after the restarted publisher's probe | A trial changed epochs without end in 1 of 3,000 seeds |
| A less complete publisher always waits 350 ms | It lengthens every recovery without a standby |
| A fixed 1 s for an epoch that lasted | An independent model-run test found that with a timeout of 200 ms, two slow publishers then alternate without end (`TakeoverPlan.OutageKeepsTheBackoff*`) |
| Cap every backoff at 400 ms | In a trial, two slow paths caused 11 takeovers in 4 s |
| Count the six timeouts without a pause after a silence or a late feed | Equal delays of both feeds caused a takeover (`StalledPublishers.EqualFeedDelaysCauseNoTakeover`) |

**Cost.** One more rule of the election, and one more probe to each publisher in a restarted one's silence. A recovery that hosts report only after 300 ms can cause a takeover that the tolerance had avoided.
