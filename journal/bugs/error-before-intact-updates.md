# A backtest threw before it had delivered the intact updates

**Found by** independent model-run tests: `storage/backtest_throws_before_bad_row.py`.

**Symptom.** Up to 4,095 updates before a damaged block were not delivered.

**Cause.** The decoding thread discarded the block that it was filling. The CSV reader did the same with its batch of rows.

**Fix.** Both pass on what they have, and throw at the next read.

**Cost.** None known.

**Test.** `BacktestDelivery.EveryUpdateBeforeADamagedBlockPrecedesTheError` and `CsvIntegrity.EveryRowBeforeABadOneIsRead`, seen to fail without the
fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
