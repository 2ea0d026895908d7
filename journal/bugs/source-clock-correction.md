# A correction of the source's clock blinds readers

**Found by** independent model-run tests: `inputs/slewed_source_clock_blinds_readers.py`, `connectors/seen_clock_step_blinds_readers.py`.

**Symptom.** After the source's clock steps or slews back, readers are stale for 5 s for each millisecond beyond `max_delay` and `max_age`.
`FeedSender` does not cause it.

**Cause.** The feed times fall behind the best delay.

**Fixed for a sender that answers clock probes.** A reply whose upper bound is below the proven time shows the step, and the publisher forgets the best
delay by itself (`ProbedFeedClock.StepBackOfTheSourceClockNeedsNoOperator`).

**Why it is open for other sources.** A clock that is 80 ms ahead and is corrected gives the same datagrams, at the same times, as one that stays ahead while a queue
fills to 80 ms: give each message the delay by which its time was set back. The publisher has no other input, so it decides both alike.
The earlier inference [made late prices fresh](inferred-clock-step.md). Crediting the length of a standstill would hide any delay
that grows during it. The readers' cause names the remedy, `furlong reset-feed --clock`, which keeps all prices.

A second, model-run review found no way around that. Even a standstill of heartbeats fits both histories, because a sender with a backlog repeats the time up to which it has
read its input. Both scripts have senders of their own, which answer no probe. `FeedSender`, its C interface, `examples/feed_sender.c` and `furlong feed` share one implementation, which
answers; Python has no sender. The ITCH example is a linked handler, and MoldUDP64 has no such request. Drift within `clock_drift_ppm` blinds no reader of a sender that answers
(`ProbedFeedClock.DriftOfTheSourceNeitherAddsNorHidesDelay`), and those of another source [only beyond the tolerance](decayed-feed-delay.md#open).

## Against 0.3.0

| The source's clock is 80 ms ahead, and then | 0.3.0 | Now |
|---|---|---|
| Steps to 10 ms behind (`seen_clock_step_blinds_readers.py`) | Blind | Blind |
| Steps to the true time (its `--control`) | Live | **Blind** |
| Is slewed to the true time (`slewed_source_clock_blinds_readers.py`) | Blind | Blind |
| Stays ahead (its `--control`) | Live | Live |

So one case is less available than in 0.3.0. That control is itself a step, and passed only by the deleted inference: a standstill, followed by a feed time within 5 ms of the wall clock.
With that rule, 0.3.0 fails `sender_backlog_is_taken_for_clock_step.py`, where quotes of 121 ms were fresh at a `max_age` of 30 ms.

No rule can restore it safely. In milliseconds of the publisher's clock, let the source's clock be 80 ahead until time 0, and let a call that arrives at time t have these feed times:

| Arrival t | Feed time | A: the clock steps back at 0 | B: the clock stays ahead, and the source's input stalls at 0 |
|---|---|---|---|
| Before 0 | t + 80 | Timely | Timely |
| 0 to 80 | 80 | The running maximum. Timely | The rest of a batch from time 0, and heartbeats with the time up to which it has read. Late by t |
| After 80 | t | Timely | Produced at t - 80, behind a backlog that stays. Late by 80 |

Both are within `clock_tolerance` and the feed's rules. Every call has the same content and arrival, and no clock of any publisher differs, so every process has the same state in both. A reader that is
live after A, as P4 of 0.3.0 required, has a fresh price of 80 ms after B, which P6 forbids at any `max_age` below 75 ms. A slew is the same with a backlog that grows at its rate. P6 takes precedence, because a stale reader knows that it is stale.

**Test.** `FeedClock.StepBackOfTheSourceClockNeedsNoOperator` and `SlewBackOfTheSourceClockNeedsNoOperator` are expected to fail. `BacklogOfEqualFeedTimesIsNoStepOfTheSourceClock` has a backlog like that of B.

**Closed** by [rule 3](../feed-rules.md): a clock is declared or probed, and no delay is learned.
