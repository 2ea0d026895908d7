# A reader forgot its feed position with a damaged segment

**Found by** an independent model-run test: `segment/damaged_header_lets_reader_go_back.py`.

**Symptom.** After a truncation or a damaged checkpoint, and the restart of a handler that rewinds, a reader had an earlier bid as fresh and got a trade twice.

**Cause.** It took the position that a new segment must reach from the old one's header, and only once that segment was idle.

**Fix.** It reads that position at each check, every 10 ms. If it has had later updates than the last readable state when it leaves a segment, it counts one
message for each, which is an upper bound.

**Cost.** A live reader replays up to 512 records every 10 ms; that was not timed. After damage within 10 ms of a message with several updates, it waits for that
many more messages.

**Test.** `TruncatedSegment.ReaderKeepsItsFeedPosition`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
