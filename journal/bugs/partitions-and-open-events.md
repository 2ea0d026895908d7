# Another partition's `on_event_end` passed for the end of an open event

**Found by** an independent model-run test: `connectors-event-end-of-other-partition.py`.

**Symptom.** While one partition had an open event, a strategy for one partition ordered from half a book, or forgot the instruments that it had to quote again.

**Cause.** `on_event_end` has no partition, and other partitions have their turns inside an open event.

**Fix.** While one of several partitions has an open event, the combined status is `kStale`, and `kBlind` after 1 s, which a review found missing. The combined deadline has passed. Queries and `on_partition_status` are unchanged.
Withholding the others' `on_event_end` lost, because a publisher that dies inside an event would stop them all. An argument lost, because the existing programs would not read it.

**Test.** `Partitions.OpenEventIsAStalePeriodOfTheCombinedStatusOnly`.

**Cost.** A program that uses only `on_status` cancels the orders of every partition in an open event.
