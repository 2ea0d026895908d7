# An id that moves to another partition causes feed gaps without a loss (open)

A whole-stream `FeedSender` or `furlong feed` gives an id a symbol of another partition. A subscriber of the former symbol, or of all of its partition, then gets a `feed_gap` after each snapshot, until a new instrument
of that partition takes the id. No value is wrong, and no other instrument is affected.

**Cause.** No update undefines an id, so the router invalidates the former symbol, and an invalid instrument looks like a loss. The fix is a new kind of update, in every format.

**Workaround.** Give a renamed instrument a new id.

**Test.** Expected to fail: `PartitionRouter.IdThatMovesToAnotherPartitionLeavesNoIncompleteInstrument`.
