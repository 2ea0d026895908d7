# A step forward of the sender's clock hid its backlog

**Found by** independent model-run tests: `connectors/sender_clock_step_forward_hides_backlog.py`.

**Symptom.** Quotes of 500 ms were fresh at a `max_age` of 100 ms.

**Cause.** `SessionClock` added the step to the feed times at once, which publishers took as a better delay.

**Fix.** Within a session the offset only slews, in both directions. A step of over 100 ms is logged and not followed, since a slew toward it would
leave `clock_tolerance`.

**Cost.** A sender that started with a clock over 100 ms behind stays behind, so publishers [must probe it](decayed-feed-delay.md).

**Test.** `SessionClockTest.FollowsASmallStepSlowlyAndALargeOneNotAtAll` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.

**Replaced tests.** That test replaces one that required the step.
