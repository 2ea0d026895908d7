# A restart across a change of the boundaries lost updates silently

**Found by** asking what `start_after_partitions` assumes: that each index means what it meant when the positions were saved.

**Symptom.** A program saved its positions, the boundaries changed while their number stayed, and its symbol moved to a partition that it had not read. It restarted with a snapshot and no gap (P2).

**Cause.** That partition's position was zero, which meant "start at the snapshot". Positions do not name their rule.

**Fix.** If any partition has a position, each subscribed one without a position starts with an `epoch_change` gap. That is also true of a wider subscription, which gets no earlier updates of the added partition.

**Test.** `Partitions.SymbolThatHasMovedToAPartitionWithoutAResumePositionStartsWithAGap`.

**The same with `starts_empty`.** Such a gap was dropped for every partition that the options did not subscribe to. So a program that passed `start_after` and called `subscribe` before its first poll got neither the updates
nor a gap, although it does with one partition. The gap now stays until the subscriber's first snapshot (`Partitions.SymbolThatIsAddedBeforeTheFirstSnapshotHasTheGapOfTheStartPosition`).
