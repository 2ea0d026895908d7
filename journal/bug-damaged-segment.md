# A damaged segment was resumed and served

**Found by** independent model-run tests: `recovery/damaged_table_is_resumed_and_served.py` and `inputs/k20_damaged_cursor_survives_restart.py`.
The segment fuzzer had found the cursor case, and had excluded it since ([epoch-model-and-fuzzing.md](epoch-model-and-fuzzing.md)).

**Symptom.** One bit of a bid changed while a recovery host's receiver was stopped. After the restart, that host and a new one had a fresh
bid of 95.705 instead of 100. One changed bit of the cursor left a surviving reader blind through any number of restarts.

**Cause.** Nothing in a segment had a checksum. A snapshot's checksum was computed from the server's own copy.

**Fix.** Entries with their user values, checkpoints, former symbols and ring records have checksums (docs/segment-format.md, "Damage").
A writer replaces a file whose header is inconsistent, and discards a damaged table. A server verifies the table for each snapshot, and each
record that it repairs. The fuzzer's exclusion is gone.

The checksum is linear, and an update adjusts it by the words that it changes. Hashing the whole entry after each update, with XXH3 for
example, would give damage under a running writer a valid checksum at the instrument's next update. One checksum at a clean stop would cover
neither a crash nor a server.

**Limits.** Subscribers do not verify checksums, so damage under a running writer reaches that host's own readers until the writer restarts.
A server that refuses a snapshot answers "pending", and does not log why; if it is the only server, new hosts stay blind until its writer restarts.
This part is open, and nothing was tried. `DamagedTable.GivesNoWrongStateToAReaderOfARunningWriter` is expected to fail.

**Cost.** Segment format 5, with 4 more bytes for each slot. A quote now writes both cache lines of its entry, and a server reads the table
twice for a snapshot. A host with a damaged table needs a snapshot, and a sole publisher loses that state.

**Tests.** `DamagedTable` and `DamagedHeader` in tests/segment/damaged_segment_test.cpp, and `DamagedServer`. They were not run without the fix.
Both scripts exit with 0 in 5 of 5 runs, and with `--control`.
