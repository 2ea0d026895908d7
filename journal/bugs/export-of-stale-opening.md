# An export opened with the previous day's prices as fresh

**Found by** an independent model-run test: `operators/export_of_restarted_part_has_previous_session_as_fresh.py`.

**Symptom.** The CSV or `--fixed-records` file of a restarted recorder's first part delivered the earlier run's table as fresh updates. So did that of a range which began in the downtime.

**Cause.** Such an input opens with a stale snapshot. These formats have no stale marker, so the export wrote it as ordinary events, 1 ns before the feed gap.

**Fix.** The export holds what it reads while stale. If a gap ends the period, all of that becomes one event which the gap cuts, so nothing of it is fresh and no trade is dropped.
A stale snapshot can also be inside an event, so it plays with the next event unless a live marker follows it. A range that is stale throughout, without an update, ends with a feed gap; its opening marker has flag 2 for that.

Dropping the snapshot lost: the updates after it need its definitions.

**Cost.** Up to 2^20 updates in memory. The earlier updates of a longer stale period play at their own times, as those of a period without a gap do.

**Test.** `RecordedEvent.ExportHasNothingFreshOfTheRunBeforeItsPartOrRange`.
