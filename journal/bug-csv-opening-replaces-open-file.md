# A CSV's opening state replaced the values of another open file

**Found by** independent model-run tests: `tools/ranges_of_quotes_and_trades_reset_volume.py`, `tools/part_csvs_count_trade_twice.py`.

**Symptom.** Merged ranges of a quote file and a trade file had a volume of 2,900 for 6,000, and lost a halt. Consecutive parts whose source times overlap
at the cut counted trades twice. A part whose first update was a refresh got a false gap.

**Cause.** A range restated defaults that its input had never stated, and the merge compared an opening state only with files that had ended.

**Fix.** A range omits the statuses or volumes if its input has had none. An opening state that contradicts an open file, or already counts one of its
next trades, is refused with the remedy. The opening ends at the second value of a field.

**Cost.** Such pieces must be converted with one command.

**Test.** `CsvIntegrity.RangesOfAQuoteFileAndATradeFileMergeLikeTheWholeFiles`, `OpeningStateThatDisagreesWithAnOpenFileIsRefused` and
`RefreshThatFollowsAnOpeningStateIsNoGap`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
