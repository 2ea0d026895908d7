# The sender's clock suited neither way of bounding it

**Found by** an independent model-run test: `clocks/sender_feed_time_drifts_from_its_wall_clock.py`, `clocks/sender_slew_exceeds_probed_clock_bound.py`,
`clocks/leap_second_makes_old_price_fresh.py` and `connectors/feed_time_stands_still_after_reboot.py`.

**Symptom.** Quotes of 103 ms to 3 s were fresh at a `max_age` of 100 ms, and timely ones were not. It took an oscillator that is 180 ppm off, a leap second, or a reboot with a slow wall clock.

**Cause.** `SessionClock` slewed a monotonic clock toward the wall clock, at half of `clock_drift_ppm`. A declared bound is about the wall clock, which that clock could leave without a limit.
A probed bound allows for drift, and the slew came on top of it. The session file also carried the offset from the monotonic clock across boots, so the feed time could stand still for the old uptime.
The slew dates from the time when publishers inferred a delay from the wall clock, and nothing needed it any more.

**Fix.** A feed time is read from the clock that its bound is about.

- With `max_clock_error` it is the running maximum of the wall clock, which each call reads. The sender answers no probe.
- Otherwise it is `get_time_ns()` plus one offset, chosen so that the session starts at its start. The file carries only that start, and is written once a session instead of ten times a second.
- A sender and a publisher can have different files. A probing publisher then gets no reply. A declaring one drops datagrams with the new flag 2, and logs the remedy. Either way readers are stale.

**Test.** `ClockProperty` runs both real classes under steps, slews of up to 8.3%, drift, reboots, rounding, backlogs, and late or lost probes. It asserts that no age is below the true one, and that a timely feed
recovers in 1.01 s. `SessionClockTest.ProbedClock*`, `DeclaredClock*` and `LiveFormat.DeclaredClockRefuses*` have the single cases.

**Replaced tests.** `FollowsASmallStepSlowlyAndALargeOneNotAtAll` required the slew, and `ALaterProcessContinuesTheClock*` the stored offset. Both are causes of this bug. No component compares the feed times of two sessions.

**Cost.** With `max_clock_error`, a call reads two more clocks, and a step back of the sender's wall clock makes readers stale for its size, or until the next session. Adding or removing that key needs a restart of the sender.

**Options that lost.** A publisher could probe whatever its file declares, but the key is the remedy for a firewall that drops probes. The minimum of both clocks is safe under both bounds, and late under both once they differ.
