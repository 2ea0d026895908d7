# One crash of the feed stopped `furlong up`

**Found by** independent model-run tests: `tools/up_exits_after_feed_crash.py`. It was a regression of [stopping at a crash before readiness](crash-before-readiness.md).

**Symptom.** SIGSEGV in `furlong feed` or `furlong metrics`, at any time, stopped every daemon.

**Cause.** These services report no readiness, so every crash counted as a failed start.

**Fix.** They have started after one second, which is the supervisor's limit of a short run.

**Cost.** None.

**Test.** `test_crash_of_the_feed_restarts_only_the_feed`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
