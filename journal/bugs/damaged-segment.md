# A damaged segment was resumed, served and read

**Found by** independent model-run tests: `recovery/damaged_table_is_resumed_and_served.py`, `inputs/k20_damaged_cursor_survives_restart.py` and, after the
first fix, `client2/damaged_older_record_survives_restart.py` and `client2/overwritten_damage_blocks_snapshots.py`.
The segment fuzzer had found the cursor case, and had excluded it since ([epoch-model-and-fuzzing.md](../epoch-model-and-fuzzing.md)).

**Symptom.** One bit of a bid changed while a recovery host's receiver was stopped. After the restart, that host and a new one had a fresh
bid of 95.705 instead of 100. One changed bit of the cursor left a surviving reader blind through any number of restarts.

**Cause.** Nothing in a segment had a checksum. A snapshot's checksum was computed from the server's own copy.

**First fix.** Checksums, which only a starting writer and a server verified. A reader still got 204.29 for 200 from a damaged record. The writer adjusted
an entry's checksum by the difference to the damaged field, so it stayed wrong after that field was overwritten, and new hosts stayed blind.

**Fix.** docs/segment-format.md, "Damage", has the rules.

- `SegmentView` verifies whatever it reads, so every user of a segment does. A slot's checksum is in its version word, because readers are ahead of the
  commit that wrote the separate array. Index keys, the geometry and the position of the last change of symbol are covered too.
- `TableWriter` computes each change from a private copy of the table, and `SegmentScrubber` has it rewrite damaged entries. That loses no state and
  is the same in every role. Discarding the table instead would cost a sole publisher all of its state for one bit.
- A subscriber and the sender skip a slot that stays incomplete below the cursor, and a standby skips its comparison of a damaged record.

The repair first left out the position of the last change of symbol, so a restarted standby was never ready
(`segment/unrepaired_symbol_mark_keeps_standby_unready.py`, which now exits with 0 in 2 of 2 runs, and with `--control`). `HeaderGivesNoWrongSnapshot` fails without that part.

**Limits.** Damage to a process's private memory is not detected, nor is an older intact copy of an entry. A starting writer has no private copy, so it
discards a damaged table.

**Cost.** Segment format 5, of the same size as 4 apart from the former symbols. The writer has up to 128 more private bytes for each instrument, and its user values.
In two runs of `update_cost zipf` on a busy machine, an update took the publisher 26 to 27 ns instead of 23 to 24, and a subscriber 14 ns instead of 11.
With `filtered-400` that was 28 to 33 ns instead of 20 to 23, and 1.3 to 1.5 ns instead of 0.9. Both are against the first fix. A filtered reader's first
snapshot reads whole entries instead of symbols, and waits for a writer that stopped inside any of them.

**Tests.** Each kind of `RunningWriterDamage`, and `DamagedTable.IsExactOnceAnUpdateHasOverwrittenTheDamage`, fails with the first fix alone. The other `DamagedTable`,
`DamagedHeader` and `DamagedServer` tests failed with that fix's checks disabled. `SenderTest.SendsNoDamagedRecordAndContinuesAfterIt` and
tests/cli/test_segment_repair.py need the repair, so they were not run without it. The four scripts exit with 0 in 5 of 5 runs, and with `--control`.

Tests that changed:

- Two that damaged a volume now damage a field that no later update overwrites, since a trade repairs a volume.
- `SegmentFileTest` stores the checksums with another stream id or clock, and expects an error for the same change without them.
- `Allocation` installed entries that were ahead of their table's sequence, which now counts as a damaged cursor.
- The memory-model tests and the planted bug `no_second_version_check` ignore checksums, which would hide what they look for.
