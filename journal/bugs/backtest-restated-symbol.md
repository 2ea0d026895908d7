# A backtest skipped the updates after a restated symbol

**Found by** independent model-run tests: `tools/backtest_skips_updates_after_restated_symbol.py`.

**Symptom.** The C++ `run_to_end` delivered 200 of 400 trades.

**Cause.** A definition with the refresh flag did not end a batch. If it changed the id's symbol, the resulting snapshot replaced the rest.

**Fix.** Any definition that changes a symbol ends the batch.

**Cost.** One table lookup for each restated definition.

**Test.** `BacktestDelivery.RestatedDefinitionOfAnotherSymbolSkipsNoUpdate`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and
with `--control`.
