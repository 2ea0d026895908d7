# The example sender published truncated and old lines

**Found by** independent model-run tests: `api/sender_example_publishes_truncated_line.py`, `api/sender_example_restart_makes_backlog_fresh.py`.

**Symptom.** An ask of 18 was fresh for 182.04, and so was a bid that had waited 2 s in the pipe during a restart.

**Cause.** It took any result of `fgets` for a line, and its own start for the arrival of queued input.

**Fix.** A line without a newline, or one that is too long, invalidates the quote. Of the lines that are queued at the start, only the last is sent,
once the input is empty.

**Cost.** An input that is never empty, such as a regular file, gives no quote.

**Test.** The three cases of `test_feed_sender_example.py` fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
