# A DBN snapshot record repeated a trade

**Found by** independent model-run tests: `inputs/dbn_snapshot_trade_counts_twice.py`.

**Symptom.** Volume 1,000 for 500.

**Cause.** The snapshot flag was ignored, and the record has a new `ts_recv`.

**Fix.** Such a record gives only its book. As a restated trade it would invalidate the volume of a file that is read alone.

**Cost.** None known.

**Test.** `DbnMerge.SnapshotRecordAddsNoVolume`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
