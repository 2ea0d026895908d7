# Overlapping CSV files split the events of a book

**Found by** an independent model-run test: `connectors-overlapping-csv-splits-book-event.py`.

**Symptom.** A trade and its quote were fresh beside the earlier book.

**Cause.** The merge takes common quotes and trades from the first input, and levels from the input of the last reset. The first input's quote ended the event before the second one's levels.

**Fix.** Once two inputs have updates of one book at one time, the remaining updates of that time are one event. Letting the book follow the first input lost: it would be invalid from that input's end until the next reset.

**Cost.** In the overlap, events with one time are delivered as one.

**Test.** `RecordedEvent.OverlappingCsvFilesKeepAQuoteWithItsLevels`.
