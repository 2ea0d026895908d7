# A new segment erased a reader's stale periods and totals

**Found by** independent model-run tests: `operations/replaced_segment_erases_stale_history.py`.

**Symptom.** An outage of 4 s was listed as 0.9 s, and `blind_transitions` was 0.

**Cause.** The reader replaced its statistics file with each segment, before the new writer had collected its events.

**Fix.** It keeps the file, and creates it again with the same content if it was removed.

**Cost.** None.

**Test.** `test_reader_keeps_its_events_and_totals_with_a_new_segment`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
