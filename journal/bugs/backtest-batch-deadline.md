# Reading a batch's deadline made a backtest stale

**Found by.** An independent model-run test of the fix in skipped-python-batch.md. No release had this bug.

**How it showed.** A Python backtest that read `fresh_until_ns` got 199 false `STALE` events for 200 quotes.

**Cause.** The deadline was compared with the clock at the next read, after `advance_clock` had passed the quiet period.

**Fix.** Only a real-time subscriber makes that comparison. It costs nothing.

**Tests.** `test_reading_a_batch_deadline_leaves_a_quiet_period_live` fails without the fix.
`client2/backtest_batch_deadline_causes_stale.py` exits 0 in five of five runs and with `--control`.
