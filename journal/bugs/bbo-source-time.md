# A CSV of a BBO file had quotes from the future

**Found by** independent model-run tests: `inputs/bbo_csv_has_future_quotes.py`.

**Symptom.** A bid played ten minutes early, and a CSV of two symbols was refused as unsorted.

**Cause.** In BBO and CBBO, `ts_event` is the last trade's time, and CSV keeps only source times.

**Fix.** These quotes have `ts_recv` as their source time.

**Cost.** The time of the last trade is no longer available from these schemas. Earlier CSV conversions must be repeated.

**Test.** `DbnSampling.QuoteHasTheSampleTimeAndNotThatOfTheLastTrade`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
