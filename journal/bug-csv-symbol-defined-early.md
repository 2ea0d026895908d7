# A CSV of merged ranges defined a symbol before its time

**Found by** independent model-run tests, as a lead of the fuzzer `mixed/load/fuzz_csv_output.py`.

**Symptom.** Ranges with a hole were merged into one CSV. A symbol that began in the hole or after it had a fresh volume of 0 and the default status before its first row.

**Cause.** A CSV row plays at its own time, or at once if that is past. After a gap, a new symbol's defaults are restated with time 0. The writer omitted the definition before them,
and a definition in an opening state has time 0 as well.

**Fix.** The writer keeps a definition whose next row has an earlier time. A merge gives a new symbol of a later opening the time of that opening.

**Cost.** One more row for each such symbol.

**Test.** `CsvIntegrity.CsvOfRangesWithAHoleDefinesALaterSymbolAtItsFirstRow`, seen to fail without either change. The fuzzer had a wrong result for 17 of 283 merges before, and for none of 940 after.
It has no `--control`.
