# A lasting delay, or one after a quiet period, was fresh

**Found by** independent model-run tests: `inputs/lasting_feed_delay_becomes_fresh.py`, `inputs/quiet_period_hides_feed_delay.py`.

**Symptom.** After 15 minutes of delay or of a quiet market, quotes that were 170 ms late were fresh.

**Cause.** The best delay decayed by `clock_drift_ppm` without a limit, and the wall clock was ignored once one message had agreed with it.

**Fix.** `FeedDelay` always has a second bound: the wall clock less `clock_tolerance`. It subtracts the wall clock's steps and fast slews, so those
still do not affect a running publisher. A source that has been ahead by more than the tolerance keeps that lead. Each process checks its own wall
clock, because the stream's bound may have decayed for hours.

**Cost.** A publisher whose wall clock is over the tolerance ahead at its start, or drifts that far, makes nothing fresh. Both clocks are read at
least every 10 ms.

**Test.** `FeedClock.LastingDelay*`, `QuietPeriodHidesNoDelay` and `StepOfTheWallClockNeitherAddsNorHidesDelay` fail without the fix. Each script
exits with 0 in 5 of 5 runs, and with `--control`.

**What remains.** A delay within the tolerance, plus the source's lead, still decays. A source whose clock drifts by as much sends the same datagrams
at the same times. A source that is far ahead is accepted without a message.

**Open.** Two earlier tests state the lost availability, and are expected to fail: `SessionClockTest.NoStepOfTheWallClockAddsToTheAge`
(`unsynchronized-feed-clock`), whose wall clocks drift 90 ppm apart, and [one about a restart](bug-restart-after-clock-step.md).
