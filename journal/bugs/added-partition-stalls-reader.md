# Adding a large partition makes its reader stale briefly (open)

A subscription change that opens a partition maps its segment, and takes its first snapshot in one step. That took up to 11 ms, in which the thread reads no other partition. The reader is told that it is stale, and loses no update.

**Cause.** Additions to an open partition have steps of an eighth of `max_age`, and a first snapshot has none. [The design](../spanning-subscriber.md#adding-a-partition-without-stalling-the-others) has the figures and the options.

**Workaround.** Subscribe to one symbol of each partition from the start.

**Test.** Expected to fail: `LargePartitions.FirstSnapshotOfAnAddedPartitionIsNoLargerThanAnAdditionStep`. It counts instruments, because the test clock does not advance with work.
