# A recorded symbol change broke replays and CSV files

**Found by** independent model-run tests: `tools/replay_loses_renamed_symbol_after_restart.py`, `tools/csv_with_early_rename_starts_in_1970.py`.
Both were regressions of recording a symbol change as one definition.

**Symptom.** After a gap of the recorder, a renamed symbol was never fresh in a replay. A CSV whose first event was a rename started in 1970.

**Cause.** A snapshot is played as a feed gap, after which defaults must be restated; that was done only for an id's first definition. The recorded
definition has no source time, and a CSV's schedule started at it.

**Fix.** After a snapshot, the conversion keeps the input's table, and restates what is valid in it for each new symbol. A definition with time 0 does not end a
CSV's opening state.

**Cost.** That table is applied to every update after a gap; not measured.

**Test.** `FlatTraceAfterASnapshot.*` and `CsvIntegrity.DefinitionWithoutATimeDoesNotStartTheSchedule`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
