# The watchdog killed a receiver that installed millions of instruments

**Found by** independent model-run tests: `cluster/watchdog_kills_long_install.py`.

**Symptom.** With 16,000,000 defined instruments, a supervised receiver was killed at every attempt, and its host stayed blind.

**Cause.** `SegmentWriter::install` copies the table and builds the symbol directory in one pass of the loop, and the watchdog's timeout is 1 s. A server's
build of a snapshot and a standby's copy of the table are such passes too.

**Fix.** `LoopProgress` keeps the keepalives going after a pass for as long as the configured table can need: 16 ns for each of its bytes. Progress reports from inside
each loop over a table were not built; there are several in three roles, and one is a single call of the hash function.

**Tests.** tests/cli/test_long_install.py stops the main thread of a receiver and of a server, and requires that the keepalives continue and then end. It replaces a test that
required a short pass, extrapolated from 500,000 instruments, which was one possible fix and not the promise. The script passed five times, with passes of 3.3 to 13.5 s on a
machine with a load average of 40, and once with `--control`. Those runs allowed 8 ns a byte, which the slowest nearly used up.

**Cost.** Above 300,000 `max_instruments`, a loop that hangs in a running process is killed later: after 28 s at the limit. That includes a linked handler that makes no call. A stopped process is killed as before.
