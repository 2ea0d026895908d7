# A size that `%g` had rounded was accepted

**Found by** independent model-run tests: `inputs/rounded_csv_size_is_accepted.py`.

**Symptom.** 1234604, written as `1.2346e+06`, was read as 1234600.

**Cause.** The check needed six digits, but `%g` omits trailing zeros.

**Fix.** Every form that `%g` can give a rounded number is refused. A first attempt read forms like `1e+06` with a warning, although `%g` writes 1000001 so.

**Cost.** R writes an exact million with the same bytes, so such a file needs `options(scipen = 99)`. The error says so.

**Test.** `CsvIntegrity.SizeThatPrintfMayHaveRoundedIsRefused`, seen to fail without the fix. `Csv.ReadsASizeWithAnExponentUnlessItMayBeRounded` took
`1.25e+09` for exact, and now expects its refusal. The script exits with 0 in 5 of 5 runs, and with `--control`.
