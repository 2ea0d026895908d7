# A size that `%g` had rounded was accepted

**Found by** independent model-run tests: `inputs/rounded_csv_size_is_accepted.py`.

**Symptom.** 1234604, written as `1.2346e+06`, was read as 1234600.

**Cause.** The check needed six digits, but `%g` omits trailing zeros.

**Fix.** Fewer digits are refused too, unless the text is shorter than the integer.

**Cost.** **Still ambiguous:** R writes an exact million as `1e+06`, and `%g` writes 1000001 with the same bytes. That form is read as exact, with a
warning.

**Test.** `CsvIntegrity.SizeThatPrintfRoundedIsRefusedOrReported`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.

**Open.** The remaining case above has an expected failure in `tests/feed/ambiguous_input_test.cpp`.
