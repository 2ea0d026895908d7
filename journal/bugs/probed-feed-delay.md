# Time, or a lead of the source's clock, hid a delay

**Found by** a model-run comparison of P6's limits with those of 0.3.0.

**Symptom.** A feed that stayed 40 ms late became fresh, by `clock_drift_ppm` of the time since its last timely message. A feed that was late from the start
of its session was fresh within `clock_tolerance` plus the lead of its source's clock.

**Cause.** The best delay is a lower bound of the source's clock, so it must run slow. Probes were sent only while the feed was late or disagreed with the wall
clock, and a reply could only lower the reference.

**Fix.** The publisher probes all the time. `SourceRoundTrip` keeps the tightest upper bound, and its distance from the proven time: the best round trip. The bound less
that round trip raises the proven time, so the marks carry it to standbys and successors. What the best round trip exceeds `clock_tolerance` by counts as delay. A step
of the source's clock keeps the round trip, so it no longer makes the present delay the best one.

An error of the upper bound makes a timely feed late, so three rules limit it:

- The result has a margin of 1 ms plus `max_age`/16, and needs four consecutive replies within that of the bound. Without the second condition, 50 ms of jitter made a
  timely feed 13 ms late in the test; with it, by at most 0.3 ms in the 4 of 200 runs that had any excess.
- After 1 ms of drift with only slow replies, their latency counts as changed, and the round trip is measured again.
- No round trip is measured from a proven time that a reply has raised, because those errors would add up.

**Cost.** Ten probes a second to each line, and a sender's receive call for each socket every 1 ms instead of 10 ms; neither was timed. A sender whose round trip exceeds
`clock_tolerance` needs a larger one. A line that is slower by more than `max_delay` stays late, where it used to become timely by 1 ms in 5 s. So does a feed whose probes'
latency grows more slowly than the drift limit, because that is the same history as a growing delay and a drift.

**Test.** Seven of the ten `ProbedDelay` tests fail without the fix; the other three check that timely feeds stay timely. `test_probed_feed.py` has a real publisher.
With `furlong feed` behind a relay that added 40 ms, and `clock_drift_ppm = 900`, the excess was 0 after 40 s before the fix. With it, the excess was 33 to 40 ms for
35 s, 29 to 32 ms after both publishers were killed and restarted, and 0 once the delay had ended.

## Regressions of this fix

| Found by | Symptom | Fix | Test |
|---|---|---|---|
| `recovery/queued_probes_make_next_session_late.py` | Probes waited at an idle sender, so its next session had a round trip of the idle time, and was stale for 1.6 s | A probe from before the session counts for nothing, and one call reads all replies | `FeedClock.ReplyToAProbeFromBeforeTheSession*`, `UdpSourceTest.OneCallReadsTheReplies*` |
| `recovery/slower_probes_after_outage_make_feed_late.py` | After 80 s without replies, ones that were 15 ms slower fitted the loosened bound, and a timely feed stayed late | The bound ends once the feed has flowed for 1 ms of drift without a reply | `ProbedDelay.SlowerRepliesAfterMissingOnes*` |

The first script exits with 0 in 5 of 5 runs, and the second in 3 of 3, after one run with a setup error. Both do with `--control`. If the feed was down too, slower replies still count as a delay, until `furlong reset-feed --clock`. That is the same history as a drift and a feed that returns on a slower path.

## Open

For a source that answers no probe, such as a linked handler's exchange, no rule keeps readers both safe and live. The publisher has only each message's feed time and arrival, and these pairs
give the same:

| Late | Timely, and within the documented limits |
|---|---|
| The delay rises by 50 ms over 10 minutes | The source's clock is 83 ppm slow |
| The clock is 90 ms ahead, and the feed 170 ms late from its start | The clock is right, and the path takes 80 ms |

A delay that rises at once is visible at first. But 5 minutes later the same messages also come from a queue that has drained at the rate at which the clock fell behind.
Keeping that feed stale is possible, but would leave no bound on the recovery from a true drift. The same holds for a probed sender until its first reply.

`FeedClock.DelayWithinTheToleranceOfASourceWithoutProbesStaysStale` and `LeadOfASourceWithoutProbesHidesNoInitialDelay` are expected to fail.

**Closed** by [rule 3](../feed-rules.md): a clock is declared or probed, and no delay is learned.
