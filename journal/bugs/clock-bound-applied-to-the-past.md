# A clock's bound was applied to feed times for which it did not hold

**Found by** an independent model-run test: `clocks/common_step_back_hides_feed_delay.py` and `clocks/rounded_feed_time_makes_probed_bound_too_tight.py`.

**Symptom.** A quote of 1.02 s was fresh for a second after a leap second. With a sender whose clock ticks every 20 ms, one of 108 ms was fresh 5% of the time. `max_age` was 100 ms.

**Cause.** `SourceClock` converted every feed time with its newest bound. After a step back, that bound is wrong for earlier times. It also took a reply that was rounded down for an upper bound.

**Fix.**

- If the bounded clock falls back by more than drift, the times that it may have shown keep the earlier offset. Two entries suffice for a continuous slew: one is in use, and one collects what follows.
- A feed time that was once ahead of the bound is never fresh. A source repeats such a time while its own clock is below its running maximum.
- A reply counts as rounded down by the greatest common divisor of its value and one second. That needs no state and no key, and is a few nanoseconds for a fine clock.
- A reply that is not later than the one that gave the bound is ignored. So a clock that stands still ages, and a repeated reply loosens nothing.
- Eight sessions keep their bounds, instead of two. The publisher reads the wall clock also while no message arrives.

**Test.** `ClockProperty`, `FeedAge.CountsAcrossCommonSteps*`, `DeclaredFeedClock.CommonStepBackHides*` and `FeedTimeThatWasAhead*`, `ProbedFeedClock.ClockThatStandsStill*` and `RepeatedReply*`.
The property test found two mistakes in the fix: the allowance for drift was rounded up in each reading, and a correction forgot a slew that preceded it.

**Cost.** A step back of a publisher's wall clock by up to 1.1 s adds its size to the ages for that long. The wall clock is read every 100 µs instead of every millisecond.

## What no publisher can decide

| History A | History B, with the same datagrams, replies and clock readings |
|---|---|
| The publisher's wall clock was an hour ahead, and is corrected. The feed is timely | Both clocks step back by an hour, and the feed is an hour late |
| A publisher starts, and the feed is timely | It starts just after a common step back, and the feed is late by that step |
| A probed source is timely | Its clock steps forward between two replies, and the feed becomes late by that step |

P4 requires fresh prices in A, and P6 forbids them in B. The first row is decided for B up to 1.1 s, which covers a leap second within P4's second, and for A beyond. The others are decided for A, since B would never allow a fresh price.
`DeclaredFeedClock.CommonStepBackOfAnHour*` and `ProbedFeedClock.StepForwardHidesNoDelay*` are the expected failures. `age_from = "arrival"`, a clock that is ahead of its declaration by less than the feed's delay, and a hidden suspension give the publisher no evidence at all.
