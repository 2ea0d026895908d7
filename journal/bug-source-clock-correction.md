# A correction of the source's clock blinds readers (open)

**Found by** independent model-run tests: `inputs/slewed_source_clock_blinds_readers.py`, `connectors/seen_clock_step_blinds_readers.py`.

**Symptom.** After the source's clock steps or slews back, readers are stale for 5 s for each millisecond beyond `max_delay` and `max_age`.
`FeedSender` does not cause it.

**Cause.** The feed times fall behind the best delay.

**Fixed for a sender that answers clock probes.** A reply whose upper bound is below the proven time shows the step, and the publisher forgets the best
delay by itself (`ProbedFeedClock.StepBackOfTheSourceClockNeedsNoOperator`).

**Why it is open for other sources.** A clock that is 80 ms ahead and is corrected gives the same datagrams, at the same times, as one that stays ahead while a queue
fills to 80 ms: give each message the delay by which its time was set back. The publisher has no other input, so it decides both alike.
The earlier inference [made late prices fresh](bug-inferred-clock-step.md). Crediting the length of a standstill would hide any delay
that grows during it. The readers' cause names the remedy, `furlong reset-feed --clock`, which keeps all prices.

A second, model-run review found no way around that. Even a standstill of heartbeats fits both histories, because a sender with a backlog repeats the time up to which it has
read its input. Both scripts have senders of their own, which answer no probe. `FeedSender`, its C interface, `examples/feed_sender.c` and `furlong feed` share one implementation, which
answers; Python has no sender. The ITCH example is a linked handler, and MoldUDP64 has no such request. Drift within `clock_drift_ppm` blinds no reader of a sender that answers
(`ProbedFeedClock.DriftOfTheSourceNeitherAddsNorHidesDelay`), and those of another source [only beyond the tolerance](bug-decayed-feed-delay.md#open).

**Test.** `FeedClock.StepBackOfTheSourceClockNeedsNoOperator` and `SlewBackOfTheSourceClockNeedsNoOperator` are expected to fail. Both scripts exit
with 1. So does the second one's control, which is a step too.
