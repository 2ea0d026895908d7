# An export opened with the previous day's prices as fresh

**Found by** an independent model-run test: `operators/export_of_restarted_part_has_previous_session_as_fresh.py`.

**Symptom.** The CSV or `--fixed-records` file of a restarted recorder's first part delivered the earlier run's table as fresh updates. So did that of a range which began in the downtime.

**Cause.** Such an input opens with a stale snapshot. These formats have no stale marker, so the export wrote it as ordinary events, 1 ns before the feed gap.

**Fix.** The export holds what it reads while stale. If a gap ends the period, all of that becomes one event which the gap cuts, so nothing of it is fresh and no trade is dropped.
A stale snapshot can also be inside an event, so it plays with the next event unless a live marker follows it. If the input ends there, a feed gap follows, unless the snapshot was current, whole and the last thing read. Flag 2 of the begin marker says that it was not.

Another model-run test found two mistakes in the first version. Only a range had that flag, so a part inside a paused event stayed fresh. And the cut event played at the period's start, up to 3.6 s before its trades happened.
It now plays at its last update's time, between two gaps.

Dropping the snapshot lost: the updates after it need its definitions.

**Cost.** Up to 2^20 updates in memory. The earlier updates of a longer stale period play at their own times, as those of a period without a gap do.

**Test.** `RecordedEvent.ExportHasNothingFreshOfTheRunBeforeItsPartOrRange`, `RecordedEvent.ExportOfAPartInsideAnEventHasNothingFresh` and `FlatTrace.UpdatesOfAStalePeriodBeforeAGapAreNeitherFreshNorEarly`.
