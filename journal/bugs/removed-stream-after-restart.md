# A restart kept a removed stream's segment for good

**Found by** independent model-run tests: `open-operators/removed_stream_keeps_its_segment_after_a_restart.py`.

**Symptom.** The segment kept its memory after its last reader had left.

**Cause.** Only the daemon's memory had the removal.

**Fix.** The removal leaves an empty file `furlong-STREAM.removed`, which a starting daemon reads. Deleting every segment that the cluster file lacks was rejected, because another cluster can share the directory.

**Test.** `test_restarted_receiver_deletes_a_removed_streams_segment_after_its_last_reader`, which fails without the fix.
