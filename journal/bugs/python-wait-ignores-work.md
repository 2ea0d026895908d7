# Python's `wait` ignored work

**Found by.** Independent model-run tests.

**How it showed.** With a `sleep_interval_ns` of 20 ms or more, it returned only at its timeout.

**Cause.** It inferred work from an early return, but the sleep filled each interval between two checks for signals.

**Fix.** It calls `has_work`.

**Tests.** `test_wait_with_a_long_sleep_interval_returns_on_work`. Each fails on 95b4f1a.

**Cost.** None.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/python_wait_ignores_work.py` | 0, 0, 0, 0, 0 | 0 |
