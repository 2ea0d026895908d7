# The recorder wrote its whole table for each rename

**Found by.** An independent model-run test of the fix in symbol-change-skips-backlog.md. No release had this bug.

**How it showed.** With 40,000 instruments at 2M updates/s, a burst of 100 renames got the recorder lapped, and it lost
2.1M of 10M updates.

**Cause.** Each rename had become its own snapshot event, and a recorded snapshot has the whole table: about 20 ms and 1 MB.

**Fix.** The recorder writes one definition, which gives the new symbol the recorded id of the one that it replaces. A replay
turns that into the same change of symbol. The file format is unchanged.

**Tests.** `RecordedSymbolChange.NeedsNoSnapshotAndGivesTheReadersState` fails without the fix.
`client2/recorder_loses_updates_after_renames.py` exits 0 in five of five runs and with `--control`: with 500 renames, the
file has all 10M quotes in 22 MB.

**Cost.** That definition has a source time of 0. A recorder of listed symbols still writes its table if the new symbol is not
one of them.
