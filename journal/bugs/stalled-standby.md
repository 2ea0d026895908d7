# A stopped standby was reported as ready

**Found by** independent model-run tests: `operations/frozen_standby_raises_no_alert.py`.

**Symptom.** A linked standby under SIGSTOP stayed ready in `top` and in the metrics, and no alert fired.

**Cause.** Both repeated its last counters.

**Fix.** A publisher that has not polled for 1 s has the readiness `stalled`, and its metrics `is_active` and `is_standby_ready` are 0. The existing
alerts then fire.

**Cost.** None.

**Test.** `test_stopped_standby_is_not_ready`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
