# A callback found another partition expired, and no status followed

**Found by** an independent model-run test: `span_strategy_keeps_old_order_with_partitions.py`, `live_before_other_partition_is_read.py`.

**Symptom.** After a late wake-up, a strategy skipped its orders in one partition's callback, because the combined deadline had passed. It then kept an order at the old price while live.

**Cause.** The other partition was not read yet. Its deadline was recorded for the callback only if it had not passed, and its turn then renewed it.

**Fix.** A deadline that has passed is recorded too, so `kStale` and `kLive` follow.

**Test.** `Partitions.UnreadPartitionThatACallbackFindsExpiredIsReported`.

**Cost.** A wake-up that is later than `max_age` can report a short stale period, where one partition would read first and report none.
