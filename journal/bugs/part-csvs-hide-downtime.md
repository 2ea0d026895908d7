# One CSV for each part hid the recorder's downtime

**Found by** independent model-run tests: `inputs/part_csvs_hide_recorder_downtime.py`, `files2/part_csvs_hide_new_session.py`,
`files2/csv_gap_resets_other_files_symbols.py`, `files2/split_csv_at_refresh_row_resets_volumes.py`.

**Symptom.** A trade was missing with no gap, and the old quote stayed fresh.

**Cause.** A merge applied a later file's opening state like any refresh.

**Fix.** An opening state that contradicts the end of an earlier file, or lacks one of its symbols, makes the time between them stale and a gap. If a
third file spans that time, the merge is refused. `convert` marks a whole state with a restated definition in its first row. The first version emptied
the whole table at any contradicting refresh, which gave other files' symbols a wrong volume; now only the contradicted file's symbols lose their
values.

A whole state also has the source time of each quote, trade and user value, so one that changed and changed back is a contradiction too. `MarketTable` also
keeps the time of each status, so the same holds for the statuses of a range, and of a recorder's later parts.

**Cost.** A merge keeps a table of the state; not measured. **Still undetected:** a recorder's downtime in which nothing happened but a status that changed back, because
the segment, from which it starts, has no time of a status, and `InstrumentState` has no room for one; and a lost symbol if either opening state is empty or from release 0.3. CSV does not record the downtime itself.

**Test.** `CsvIntegrity.OpeningStateThatContradictsTheEarlierFileIsAGap`, `HoleBetweenRangesIsAGapAlsoIfAValueChangedBack`,
`AmbiguousInput.HoleBetweenCsvRangesWithOnlyAStatusThatChangedBack`, `GapInvalidatesOnlyTheSymbolsOfTheContradictedFile` and
`SplitAtARefreshRowIsNoGap`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.

**What stayed open.** The remaining case above has an expected failure in `tests/feed/ambiguous_input_test.cpp`. Two such CSV files can be equal, byte for byte, to those of two consecutive parts, so only a new mark
in the file could tell. The recorder's start time as the time of each status is no such mark: it is not on the feed's clock, and would make every CSV of a replay unsorted. Convert all recordings with one command.

**Resolution.** [Such a merge is refused](../csv-exports.md), and the inference is deleted. The tests are in `tests/feed/hole_between_inputs_test.cpp`.
