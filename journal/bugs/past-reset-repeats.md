# A past `reset-feed` repeated by itself

**Found by** independent model-run tests: `recovery/past_reset_repeats_after_publisher_reboot.py`, `recovery/returning_host_resets_feed_of_cluster.py`,
`operations/returning_host_resets_cluster.py`, `operations/old_reset_repeats_after_restart.py` and `failover/reboot_after_old_reset_forgets_opening.py`.
`cluster/k15_surviving_reader_needs_second_reset.py` shows a limit that [feed-order.md](../feed-order.md) had recorded as open.

**Symptom.** After any reset, a publisher with a new segment discarded its session as soon as a host with an old segment probed it. Without a refresh
cycle, nothing was fresh again. Conversely, a reader that outlived every segment ignored new resets until their count passed its own.

**Cause.** A reset was a count in the epoch's high bits. It said neither when it happened nor which states it concerned, and it restarted at 0.

**Fix.** Each state carries `StateTimes`: when its table was empty, and the latest reset that its publisher knew. Copies, snapshots and continuations keep
both. A reset voids exactly the states that started before it, in the one order that publishers, hosts and readers share (`StateVersion::may_replace`).
Statuses and probes spread the latest reset. A publisher whose state started after it only records it. Epochs are plain times again, so an old segment
no longer outranks a running stream, and the reader's special case for a repeated reset is gone.

| Option | Result |
|---|---|
| The reset's time in the epoch's counter | Seconds are too coarse, milliseconds do not fit, and adopting a reset still costs an epoch. Not built |
| Its time in the incarnation | Leaves 22 random bits to keep epochs distinct. Not built |
| Fields of their own, on the raw wall clock | 2 of 3,000 seeds needed a second reset. In 200000395, a clock that was an hour ahead had dated a state that only a reader still knew |
| The same on the clock of the epoch counters | Chosen: 0 of the same 3,000 seeds (from 200000001). A table never starts after its epoch, and a reset follows every epoch that its publisher has heard of |

**Cost.** 24 more bytes in a status and a probe, and 16 in a snapshot chunk (wire and segment format 5). A publisher that starts within the wall clocks'
difference of a reset, and has not heard of it, can misjudge which came first; a second reset then helps.

**Regressions of the first fix,** found by independent model-run tests:

- A paused standby read a wrong session's message after the reset, dated the session then, and kept it. A session now starts at its first call's
  arrival time (`FeedClock.SessionThatArrivedBeforeAResetHasStartedBeforeIt`).
- No reset voided a surviving reader's state that a clock an hour ahead had dated. A reader now also accepts a reset that followed its attachment to the
  segment, by its own wall clock (`RemovedSegment.ResetOfTheNextOneVoidsAStateThatStartedInTheFuture`).

**Changed checks.**

- The simulation allowed one more reset for each that all hosts had forgotten. It now allows one in all.
- Its age checker excused a host until its segment had the highest reset count. It now does so only while the host has a state from before the reset.
- `ResetThatAWipedHostLearnsAgainDoesNotTakeItsReadersBack` expected the repeated reset, and that the reader then named `reset-feed`. The publisher now
  keeps the later session, so it expects that the reader is not live on the earlier one, and that it recovers after a real reset.

**Tests.** Both cases of tests/simulation/past_reset_test.cpp fail on the fix's parent. Each of the six scripts exits with 0 in 5 of 5 runs, and with `--control`.
