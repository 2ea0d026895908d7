# A lasting delay, or one after a quiet period, was fresh

**Found by** independent model-run tests: `inputs/lasting_feed_delay_becomes_fresh.py`, `inputs/quiet_period_hides_feed_delay.py`.

**Symptom.** After 15 minutes of delay or of a quiet market, quotes that were 170 ms late were fresh.

**Cause.** The best delay decayed by `clock_drift_ppm` without a limit, and the wall clock was ignored once one message had agreed with it.

**Fix.** `FeedDelay` always has a second bound: the wall clock less `clock_tolerance`. It subtracts the wall clock's steps and fast slews, so those
still do not affect a running publisher. A source that has been ahead by more than the tolerance keeps that lead. A successor gets
[the same bound](restart-after-clock-step.md) from the stream.

**Cost.** Both clocks are read at least every 10 ms.

**Test.** `FeedClock.LastingDelay*`, `QuietPeriodHidesNoDelay` and `StepOfTheWallClockNeitherAddsNorHidesDelay` fail without the fix. Each script
exits with 0 in 5 of 5 runs, and with `--control`.

## Unsynchronized clocks

That fix made readers stale once a source had drifted by the tolerance, which 0.3.0 did not. A publisher now sends a clock probe to the live feed's
sender while they disagree. The reply bounds the sender's clock from above whatever the path's delay, and replaces the wall clock. `FeedSender` and
`furlong feed` reply. It costs the sender one receive call for each socket every 10 ms, and needs a return path.

`SessionClockTest.NoStepOfTheWallClockAddsToTheAge` was an expected failure; its sender now replies. `ProbedFeedClock.*`,
`UdpSourceTest.ProbesTheClockOfASenderThatIsBehindTheWallClock` and `test_publisher_that_starts_with_a_wall_clock_ahead_probes_the_sender` are new.

A source that is far ahead was accepted without a message. It is now logged and counted (`FeedClock.SourceThatIsFarAheadIsReported`).

## Open

For a source that answers no probe, such as a linked handler's exchange, two histories are the same. In one, its clock runs 150 ppm slow and the delay is
constant. In the other, its clock is right and the delay grows by 150 ppm. Each message has the same feed time and the same arrival in both, and the
publisher has no other input. Accepting the first therefore makes an arbitrarily late price fresh in the second. Readers are stale beyond the tolerance,
within which 0.3.0 also required such a source's clock to be. `FeedClock.DriftOfASourceWithoutProbesNeedsNoOperator` is expected to fail.

For the same reason, such a source's delay within the tolerance, plus its lead, [still decays](probed-feed-delay.md#open).
