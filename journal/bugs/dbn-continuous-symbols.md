# Two continuous symbols of one contract lost records

**Found by** independent model-run tests: `storage/dbn_continuous_symbol_keeps_old_quote.py`, `storage/dbn_second_symbol_loses_trades.py`.

**Symptom.** One kept a quote of three days as fresh, or had a valid volume of 0.

**Cause.** An id had one symbol, and trades were matched by the vendor's id.

**Fix.** Each mapped symbol gets the record, and trades are matched by symbol and venue sequence.

**Cost.** None known.

**Test.** `DbnMerge.EachContinuousSymbolOfAContractHasItsRecords`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with
`--control`.
