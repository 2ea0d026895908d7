# A CSV of merged ranges defined a symbol before its time

**Found by** independent model-run tests, as a lead of the fuzzer `mixed/load/fuzz_csv_output.py`, and then `tools/merged_csv_has_default_volume_before_opening.py`.

**Symptom.** Ranges with a hole were merged into one CSV. A symbol that began in the hole or after it had a fresh volume of 0 and the default status before its first row, also beside a fresh bid. A status that changed in the hole played before it.

**Cause.** A CSV row plays at its own time, or at once if that is past. After a gap, a new symbol's defaults are restated with time 0. The writer omitted the definition before them,
and a definition in an opening state has time 0 as well.

**Fix.** The writer keeps a definition whose next row is a refresh with an earlier time. A merge gives the time of a later opening to its new symbols, and to the definitions after a hole.

**Retest.** The first fix also kept a definition on another clock than its quotes, and the CSV was then refused as unsorted (`files/csv_keeps_definition_with_later_time.py`; `CsvStart.DefinitionOnAnotherClock*`).

**Cost.** One more row for each such symbol.

**Test.** `CsvIntegrity.CsvOfRangesWithAHoleDefinesALaterSymbolAtItsFirstRow`, seen to fail without either of the first two changes, and `CsvOfRangesWithAHoleRestatesNoStatus*` without the third. The fuzzer had a wrong result for 17 of 283 merges before, and for none of 940 after.
The script exits with 0 in 5 of 5 runs, and with `--control`.
