# A restarted sender followed a step back

**Found by** independent model-run tests: `connectors/sender_restart_follows_clock_step.py`.

**Symptom.** After a step back of 2 s and a restart of the sender, readers were blind.

**Cause.** The session file had only the session start, so it showed only a step that was longer than the session.

**Fix.** It also has the last feed time. A file whose values are no times is left alone.

**Cost.** One `pwrite` every 100 ms. The file has 24 bytes; one of 16 is still read.

**Test.** `SessionClockTest.ALaterProcessContinuesTheClockAfterAStepBackWithinTheSession` fails without the fix. The script exits with 0 in 5 of 5
runs, and with `--control`.
