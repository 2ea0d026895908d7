# A CSV that was cut inside its last number was read silently

**Found by** independent model-run tests: `inputs/k9_truncated_csv_and_mixed_dbn_schemas.py`.

**Symptom.** Volume 15 for 1,500. It was a known limit before the script showed it.

**Cause.** A last line needs no line break.

**Fix.** A file that ends inside an unquoted value of a known column causes a warning with that value.

**Cost.** **Still ambiguous:** a complete file without a last line break, which is valid and common, has the same bytes. So the value is read, and no
refusal is possible.

**Test.** `CsvIntegrity.FileThatEndsInsideAValueIsReported`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.

**Open.** The remaining case above has an expected failure in `tests/feed/ambiguous_input_test.cpp`.
