# The ITCH example repeated a session after an idle day

**Found by** independent model-run tests: `connectors/itch_idle_session_gets_another_date.py`.

**Symptom.** A handler that restarted after 25 hours of heartbeats delivered every trade again.

**Cause.** It took the session's date from the wall clock, which is right only if the newest message is less than a day old.

**Fix.** If that message was not received live, and the stream's session began at the same nanosecond of the day and is not ahead, the handler uses
the stream's date. `Publisher::get_feed_position` gives it. A file of session starts was rejected, because a new standby's host would lack it.

**Cost.** The handler ignores the heartbeats of a running session for its first second, in which its host receives the stream's state. A host that
takes longer, and has no segment of that session, falls back to the wall clock.

**Test.** `test_session_that_is_idle_for_25_hours_keeps_its_date`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
