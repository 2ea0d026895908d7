# NumPy batches had 64 rows while a partition was stale

**Found by** an independent model-run test: `connectors-numpy-batches-shrink-with-partitions.py`.

**Symptom.** With one dead partition, or after a pause of 100 ms, a loop with 2 ms of work for each batch got `late` gaps in healthy partitions.

**Cause.** Only fresh partitions share a batch, and a batch ended at the turn of any other.

**Fix.** That turn is skipped. A partition that had work then is not skipped by the next batch, so none starves.

**Test.** `test_batch_takes_the_whole_backlog_of_a_stale_partition`. The fix has no cost.
