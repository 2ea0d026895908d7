# A reload after a logout stopped a supervised daemon

**Found by** independent model-run tests: `guards/reload_after_logout_stops_supervised_daemon.py`.

**Symptom.** SIGHUP stopped a daemon under `--supervise` whose terminal had been closed earlier.

**Cause.** Every supervisor took SIGHUP without a terminal for a hangup.

**Fix.** Only `furlong up` does, as documented.

**Cost.** `--supervise` outlives its terminal, as a plain daemon does.

**Test.** `test_supervised_daemon_reloads_after_its_terminal_was_closed`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
