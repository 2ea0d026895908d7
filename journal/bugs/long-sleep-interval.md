# A long `sleep_interval_ns` was ignored in Python, and delayed `kBlind`

**Found by** an independent model-run test: `python_ignores_long_sleep_interval.py`, and its reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| 100 wake-ups in 2 s with an interval of 200 ms | Python sleeps in slices of 20 ms, for signals, and returned if there was work after one | The end of a slice does not count before the interval has passed |
| A stale subscriber reported blind only after the interval | Only the freshness deadline limited a sleep | So does the time until blind |

**Tests.** `test_wait_keeps_a_sleep_interval_that_is_longer_than_its_signal_checks` and `Expiry.LongSleepEndsWhenTheSubscriberBecomesBlind`. The fixes have no cost.
