# A stopped reader kept its host's writer from starting

**Found by** independent model-run tests: `operations/stalled_reader_blocks_new_segment.py`.

**Symptom.** On a tmpfs of under two segments, the writer exited at every start after a change of the configuration, also with the earlier file.

**Cause.** It removed the old segment, whose memory the reader's mapping kept allocated.

**Fix.** Without space for both, the writer renames the old segment, so that running readers unmap it, and waits up to 500 ms for a write lease. If
the kernel refuses that, it restores the segment and continues in it, with its `ring_slots` and a `max_age` that is no higher. If the old segment
cannot serve, the error names the cause, and the earlier configuration still starts. Punching holes was rejected, because the resumed reader would
read zeros or get SIGBUS.

**Cost.** The new value waits for the next start. A change of `max_instruments`, `user_kind_count` or the format still needs the space, or that
reader's end.

**Test.** `SegmentFileTest.ReaderThatKeepsTheOldSegmentMappedDoesNotStopTheWriter`, which fails without the fix. The script exits with 0 in 5 of 5
runs, and with `--control`.
