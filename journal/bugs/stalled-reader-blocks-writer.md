# A stopped reader kept its host's writer from starting

**Found by** independent model-run tests: `operations/stalled_reader_blocks_new_segment.py`.

**Symptom.** On a tmpfs of under two segments, the writer exited at every start after a change of the configuration, also with the earlier file.

**Cause.** It removed the old segment, whose memory the reader's mapping kept allocated.

**Fix.** Without space for both, the writer removes the old segment, marks its table as unusable, and punches a hole in all but its header. A reader that
resumes there finds no record and no table, keeps the last feed position from the header, and attaches to the new file. If reading the hole finds the
filesystem full, `TruncationGuard` takes the SIGBUS. A first fix continued in the old segment instead, which could not serve another `max_instruments`,
`user_kind_count` or format; it is gone.

**Cost.** In that case the old segment's readers lose its unread records, within the gap that a new segment always costs. A reader of 0.3.0 has no guard, and
needs a few free pages. The writer cannot reach a file that someone else removed, so a stalled reader still keeps that one allocated.

**Test.** `SegmentFileTest.ReaderThatKeepsTheOldSegmentMappedDoesNotStopTheWriter`, which fails with the first fix. It asserted that fix's error and
fallback, and now requires the new geometry and the stalled reader's recovery. The script exits with 0 in 5 of 5 runs, and with `--control`.
