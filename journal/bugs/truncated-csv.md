# A CSV that was cut inside its last number was read as valid

**Found by** independent model-run tests: `inputs/k9_truncated_csv_and_mixed_dbn_schemas.py`.

**Symptom.** Volume 15 for 1,500. It was a known limit before the script showed it.

**Cause.** A last line needed no line break.

**Fix.** Reading the field in which the file ends is an error that names the remedy. A status is exempt, since none is a prefix of another, and so are a
quoted field, one that the row does not use, and a gzip or zstd stream, which shows its own truncation (`files/complete_gzip_csv_is_refused.py`). A first attempt only warned, and still gave the wrong volume.

**Cost.** A complete file without a last line break has the same bytes, so it is refused too until one is added.

**Test.** `CsvIntegrity.FileThatEndsInsideAValueThatItsRowUsesIsRefused`, seen to fail without the fix. One case of `Csv.ReadsCommonVariantsAlike` was
such a file, and now ends with its carriage return. The script exits with 0 in 5 of 5 runs, and with `--control`.
