# The CSV of a DBN file split an event with several source times

**Found by** reading, with [the DBN events](dbn-interleaved-events.md).

**Symptom.** A trade was fresh beside the earlier book, if the book's record had a later `ts_event`.

**Cause.** Such a CSV has only source times, and a file's event ends where time advances.

**Fix.** The earlier rows of such an event get flag 16, which had no meaning on them, and play with its last row. Scheduled times lost, since the files of several days could not be merged with them.

**Test.** `DbnEvent.WithSeveralSourceTimesIsWholeInItsCsv`.
