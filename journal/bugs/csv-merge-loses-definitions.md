# A merge dropped the invalid fields of a `definition` row

**Found by** independent model-run tests: `storage/merged_csv_loses_definition_rows.py`.

**Symptom.** A halted symbol was fresh, with a valid volume of 0 for 500.

**Cause.** The merge replaced each input's definitions with its own.

**Fix.** It passes them on. If another file has defined the symbol, the invalid fields become an invalidation.

**Cost.** None known.

**Test.** `CsvIntegrity.MergeKeepsTheInvalidFieldsOfADefinition`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
