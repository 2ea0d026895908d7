# A step of the source's clock hid a lasting delay (partly open)

**Found by** independent model-run tests: `recovery/source_step_hides_lasting_delay.py`. `FeedSender`'s clock does not step, so it needs another sender that answers clock probes.

**Symptom.** A line was 70 or 700 ms late, and the source's clock then stepped forward by more than that. The late prices were fresh from then on.

**Cause.** The step ended the upper bound, and the round trip was measured again from a late message.

**Fix.** A step forward keeps the round trip, as a step back does. Prices can still be fresh between the step and the next reply.

**Test.** `ProbedDelay.StepForwardOfTheSourceClockHidesNoDelay` fails without the fix. The script exits with 0 in 5 of 5 runs, with `--large`, and with `--control`.

**Open.**

- A step forward by less than the delay hides that much of it. Replies and messages are then the same as after slower probes and a faster feed.
  `ProbedDelay.StepForwardByLessThanALastingDelayHidesNoneOfIt` is expected to fail.
- A step back while no publisher runs hides a delay within `clock_tolerance`, because the marks do not carry the round trip. That needs another field in the wire and segment
  formats, and was not tried. `ProbedDelay.StepBackDuringARestartHidesNoDelay` is expected to fail, and the script exits with 1 with `--back`.
- The fix has a cost. If the probes' path becomes slower and the clock steps forward within 5 s, a timely feed is late until `reset-feed --clock`
  (`mixed/forward_step_with_slower_probes_makes_feed_late.py`). Undoing it would make late prices fresh again. `ProbedDelay.StepForwardJustAfter*` is expected to fail.
- Untried: a step does not change a reply's local round trip, so that could tell it from slower probes, in this case and the first.
