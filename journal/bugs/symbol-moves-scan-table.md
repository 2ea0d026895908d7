# Each move of a symbol scanned the reader's table

**Found by.** An independent model-run test of the fix in symbol-change-skips-backlog.md. No release had this bug.

**How it showed.** After 20,000 symbols moved to new ids, a reader with `replay_until_lapped` was not live for 1.7 s.

**Cause.** A moved instrument is incomplete, and the feed gap event after its snapshot counted every incomplete instrument.

**Fix.** The count is skipped if the snapshot's own instrument is incomplete. It costs nothing.

**Tests.** `PendingWork.MovesOfSymbolsTakeLinearTime` fails without the fix.
`client2/symbol_moves_blind_reader.py` exits 0 in five of five runs and with `--control`.
