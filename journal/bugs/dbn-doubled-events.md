# A capture of MBP-1 and TBBO still had wrong volumes, books and last trades

**Found by** independent model-run tests: `tools/dbn_capture_without_sequences_doubles_volume.py`, `tools/dbn_doubled_sweeps_pass_the_window.py` and
`tools/dbn_doubled_equal_fills_restore_old_book.py`. The wrong last trade was found by reading.

**Symptom.** Volume 40,200 for 20,100 in a dataset without sequences. Volume 172,500 for 115,000 in a capture with a doubled stretch. After an event with equal
fills, a removed bid was fresh again, or the last trade was not the last fill.

**Cause.** [The first pass](dbn-doubled-trades.md) paired no record with sequence 0, and counted a sweep's single records but only its first pair. The
decoder then kept every other one of equal records, which can be TBBO's late copy.

**Fix.** The first pass counts events, an instrument's trade records with one `ts_recv` and sequence, and names the records that are copies. They are
the later half of equal records, unless the schemas alternate record by record. A repeated record of a doubled instrument gives no book, since MBP-1 has a record for each change.
A doubled instrument with a stretch of 20 events that are mostly single is refused too; before, it had to be 20% of the file.

**Cost.** A doubled capture is read three times. The first version kept 8 bytes for each pair instead: 32 MB for 2M trades, against 16 now. `DbnMerge.MemoryDoesNotGrow*` fails with that version. A capture with mixed schemas and without sequences is now refused in a pipe at its first equal fills, as one
with sequences is. A doubled stretch of under 40 events can still pass for equal fills. No real capture of both schemas was tested.

**Test.** `DbnMerge.CaptureWithoutSequences*`, `DoubledStretchIsRefused*` and `DoubledEqualFills*`, seen to fail without the fix. Each script exits with 0 in 5 of 5
runs, and with `--control`. So do the 14 earlier DBN scripts, once each.
