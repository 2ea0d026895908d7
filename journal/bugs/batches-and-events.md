# NumPy batches lost trades and mixed events

**Found by** an independent model-run test: `numpy_batch_loses_trades_of_split_events.py`, `fresh_change_batch_has_part_of_event.py`, `open_event_batch_is_never_followed_by_status.py`.

| Symptom | Cause | Fix |
|---|---|---|
| 0.2 to 0.3% of trades became `INVALIDATION` rows, without a gap, if a trade and its quote took two calls | The subscriber took each feed mark and flags record for a pause of the feed, which opens the event. A batch masked the rows of an open event, and nothing delivered them again | Only a heartbeat is a pause. The updates of an open event keep their values, and their batch is not fresh |
| Nothing followed the batch of an open event, so an order stayed at the old price | Its rows counted as those of invalid instruments, which a restatement follows | They count as expired, so `STALE` follows as documented. `EventEnd` is the batch's form of `on_event_end`, also after a snapshot inside an event |
| 7 to 10% of fresh `read_changes` batches had rows from before and after one event | A poll's changes end after 20 µs, and the batch's next poll read the ring first | A batch is one poll, whose changes have no time limit |
| A fresh batch ended inside an event | `max_count`, or a status between two of its updates | `max_count` cuts only at an event's end, or in a batch that is not fresh. A batch that ends inside an event is not fresh |

The first fix reported `LIVE` directly after that `STALE`, so a program with its own state quoted from half of the event (`live_inside_open_event_of_batch.py`). `LIVE` now waits for the end.

A held event now hides the host's later flags from the reader, so the diagnosis of a stale period reads them from the segment's head.

| Option that lost | Why |
|---|---|
| Keep an open event's rows back until it ends | The program would not learn that its order is old, the resume position would pass undelivered rows, and memory has no bound |
| Report the end as a `Snapshot` | With `updates_only` its queries are empty |
| Repeat `LIVE` at the end | A program with its own state cannot tell that from a recovery inside the event |
| End the batch before an event that does not fit `max_count` | An event can be larger than `max_count` |

**Tests.** `tests/python/test_python_batch_events.py`, `FeedEvent.HostsOwnRecordsInsideAnEventKeepItHeld` and `FlagsBehindAHeldEventExplainItsStalePeriod`.

**Cost.** A batch can exceed `max_count` by the rest of an event. A program that tests the freshness of an open event's batch gets `STALE`, and so has no orders until the event ends.
A batch of changes that `max_count` cuts still leaves other instruments of its events for the next one, as `on_change` does.
