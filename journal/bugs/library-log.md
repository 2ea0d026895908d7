# A blocked or closed log stopped senders and linked handlers

**Found by** independent model-run tests: `api/sender_log_stops_the_feed.py`, `api/k21_blocked_log_stops_handler_control.py`,
`api/itch_standby_stops_at_takeover_on_failed_log.py`.

**Symptom.** `FeedSender::send` blocked or died of SIGPIPE. A linked handler ignored `reset-feed`, and its destructor never returned. A standby of the
ITCH example stopped when it printed its takeover.

**Cause.** The library's default logger and the examples wrote with blocking calls.

**Fix.** They test the descriptor with `poll`, and drop the line unless it is writable. The library consumes its own SIGPIPE. A logging thread was
rejected, because it would not survive the program's `fork`, and would hold up its exit.

**Cost.** Lines are lost while the log is blocked. Another writer that fills the same pipe between the `poll` and the `write` can still block one.

**Test.** `test_library_does_not_wait_for_its_log`, `test_handler_takes_over_while_its_log_is_blocked_or_closed`, which fail without the fix. Each
script exits with 0 in 5 of 5 runs, and with `--control`.
