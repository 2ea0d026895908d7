# A gap advanced a backtest's clock

**Found by** independent model-run tests: `storage/backtest_gap_advances_clock.py`.

**Symptom.** After a gap within 100 µs of a snapshot, updates were delivered 100 µs after their time.

**Cause.** The backtest waited out the subscriber's limit on the rate of snapshots.

**Fix.** A segment that is not real-time has no such limit after a successful snapshot.

**Cost.** None known.

**Test.** `BacktestDelivery.GapsTakeNoRecordedTime`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
