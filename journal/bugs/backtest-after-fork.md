# A backtest hung in a forked child

**Found by** independent model-run tests: `reports/backtest_hangs_in_forked_child.py`.

**Symptom.** `run_to_end` and `close` never returned in a `multiprocessing` worker.

**Cause.** They waited for the decoding thread, which the child lacks.

**Fix.** In another process, a read throws unless the input had been decoded whole, and the destructor leaves the thread's data alone. Restarting the
thread would share file offsets with the parent.

**Cost.** The worker must open its own backtest.

**Test.** `test_child_does_not_hang_and_the_parent_is_unaffected`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
