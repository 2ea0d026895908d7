# `furlong up` restarted a daemon that crashed at each start

**Found by** independent model-run tests, once and without a script.

**Symptom.** It did not exit with the documented error.

**Cause.** Only an exit status counted as a failure to start.

**Fix.** SIGABRT, SIGBUS, SIGFPE, SIGILL and SIGSEGV count too. A daemon that another process kills is still restarted, because that says nothing
about its next start.

**Cost.** None.

**Test.** `test_crash_before_the_first_readiness_stops_the_supervisor`, which fails without the fix.
