# A step of the source's clock hid a lasting delay

**Found by** independent model-run tests: `recovery/source_step_hides_lasting_delay.py` and `mixed/forward_step_with_slower_probes_makes_feed_late.py`.
`FeedSender`'s clock does not step, so it needs another sender that answers clock probes.

**Symptom.** A line was 70 or 700 ms late, and the source's clock then stepped forward, or back while no publisher ran. The late prices were fresh from then on.
After a first fix, a step forward within 5 s after the probes had become slower made a timely feed late.

**Cause.** A step and slower probes both raise a reply's upper bound. The publisher took every rise that no message passed for slower probes, and measured the round trip
again from a late message. It took every other rise wholly for a step. A restarted publisher knew no round trip.

**Fix.** A step keeps the round trip. The kernel's timestamp gives each reply its local latency, which slower probes raise and a step does not:

- A rise by more than the reply's whole latency proves a step forward.
- A smaller one that comes at once is a step after four replies, if twelve in a row had the same latency to within the margin.
- The latency that the probes had gained before a step is no part of it.
- After a step back, a publisher without a round trip takes the reply's own delay as the best.

**Cost.** Prices can be fresh between the step and those replies. A publisher of a live feed turns on the kernel's receive timestamps, which costs its host a clock reading for
each packet; that was not timed. A timely feed is late until `reset-feed --clock` in two new cases. Its probes become slower just when the replies become faster by the same amount, and the feed does not. Or it is slower than
the replies by over `max_delay`, and the clock steps back while no publisher runs.

**Regression.** The second rule first took a gradually faster return path for a step, if the probes were slow meanwhile, and a timely feed stayed late (`clock/draining_reply_path_makes_feed_late.py`).
It now needs a jump between two replies. `ProbedDelay.GraduallyFasterRepliesToSlowProbesAreNoStep` fails without that, and the script exits with 0 in 5 of 5 runs, and with `--control`.

**Test.** `ProbedDelay.StepForwardOfTheSourceClockHidesNoDelay`, `StepForwardByLessThanALastingDelayHidesNoneOfIt`, `StepForwardJustAfter*` and `StepBackDuringARestartHidesNoDelay` fail without the fix.
`ChangingLatencyOfEitherDirectionIsNoStep` and `GraduallySlowerProbesAreNoStep` check that timely feeds stay timely.

| Script | Exits with 0 |
|---|---|
| The first, with `--back` | 5 of 5 runs; also with `--control`, `--large`, and without an option |
| The first, with a step of 60 ms | 5 of 5, after one setup error. Before the fix, every sample was fresh at 67 to 78 ms |
| The second | 5 of 5, after one setup error; also with `--control` |

Before that regression was fixed, a throwaway test compared `FeedDelay` with and without the fix on 3,000 random histories of 5 minutes, with changing latency, jitter and delay. Without steps, their counts of wrong results were equal.
With a step about every 40 s, late messages that were fresh fell from 305,300 to 128,853, and timely ones that were stale from 132,987 to 112,951, of 9 million. Some histories became worse: 22 and 45, against 609 and 133 better ones.

## Open

- If the replies share the feed's delay and have jitter beyond the margin, a step forward by less than that delay hides that much of it. Any one reply is then also that of a slower probe
  and a faster return. `ProbedDelay.StepForwardByLessThanTheDelayOfRepliesWithJitter*` is expected to fail.
- If they share it, a step back while no publisher runs hides a delay within `clock_tolerance`, because the marks do not carry the round trip. That needs another field in the wire and segment
  formats, and was not tried. `ProbedDelay.StepBackDuringARestartHidesNoDelayOfFeedAndReplies` is expected to fail.
- For the same reason, that step makes a line late that is slower than the replies by over `max_delay` (`clock/step_back_in_restart_makes_slower_line_late.py`). That is the fix's cost, and its alternative is a wrong answer.
  `ProbedDelay.StepBackDuringARestartKeepsALineFresh*` is expected to fail.
- A step back by less than the probes' own latency is not proven, so the feed is late by that step, less 1 ms in 5 s. Inferring it from a steady latency would lower the proven time
  without a proof, and was not tried. `ProbedDelay.StepBackByLessThanTheProbesLatency*` is expected to fail.

**Closed** by [rule 3](../feed-rules.md): a clock is declared or probed, and no delay is learned.
