# A blocked or closed log stopped the supervisor

**Found by** independent model-run tests: `operations/closed_log_kills_cluster.py`, `operations/blocked_log_stops_restarts.py`.

**Symptom.** With a full log pipe, a crashed daemon was not restarted. With a closed one, SIGPIPE ended `furlong up` and every daemon.

**Cause.** The supervisor logged on its only thread.

**Fix.** It uses the daemons' logger, whose thread blocks all signals and drops the oldest lines.

**Cost.** Like a daemon, it finishes its own exit only once its last lines are written or the log is closed. Its children stop regardless.

**Test.** `test_daemon_is_restarted_while_the_log_is_blocked_or_closed`, which fails without the fix. Each script exits with 0 in 5 of 5 runs, and
with `--control`.
