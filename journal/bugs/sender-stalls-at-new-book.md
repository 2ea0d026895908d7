# A new book stalled the sender

**Found by** an independent model-run test: `connectors-sender-stalls-at-new-book.py`.

**Symptom.** With 32,768 books, `FeedSender::send` took 7 ms for the next one, which makes every reader stale.

**Cause.** The refresh cycle allocated its states at the start, but its books and user values grew by doubling, with rows for the largest depth.

**Fix.** The sender allocates and touches them when a session is prepared, with the stream's `book_depth` and `user_kind_count`.

**Test.** `FeedSender.NewBooksAndUserValuesCauseNoPageFaults`.

**Cost.** A sender with a refresh cycle holds those rows for all of `max_instruments`: 16 bytes for each level and side, and 32 for each user-defined kind.
