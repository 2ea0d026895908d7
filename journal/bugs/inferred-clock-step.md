# A backlog was taken for a step of the source's clock

**Found by** independent model-run tests: `connectors/sender_backlog_is_taken_for_clock_step.py`.

**Symptom.** Quotes of 112 ms were fresh at a `max_age` of 30 ms.

**Cause.** Equal feed times that arrived late, followed by a time that agreed with the wall clock, counted as a step back. A sender that is ahead and
stalls inside a batch gives the same.

**Fix.** The inference is deleted. Only an operator's `furlong reset-feed --clock` raises the step count, which the marks carry to the standbys.

**Cost.** A true step back [now needs the operator](source-clock-correction.md).

**Test.** `FeedClock.BacklogOfEqualFeedTimesIsNoStepOfTheSourceClock` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.

**Replaced tests.** Three simulation tests, `test_step_back_of_the_source_clock_*` and the audit's `step_source_clock` relied on the inference. They
now run the command, with the same deadlines. The simulation's operator runs it for lateness, at most once after the faults, and ignores a handler
whose feed the simulation withholds.
