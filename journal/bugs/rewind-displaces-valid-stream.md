# A handler that rewinds displaces a stream that lacks nothing

`FeedCoverage` ranks a table without a gap above any other. So a handler that starts by a rewind takes over from an active one whose snapshot or refresh
has made every field valid. Every reader gets a gap, and misses the updates of that moment. No value is wrong.

The audit with `linked rewind` reports it as `update_lost`, if a feed gap and a snapshot precede a restart that rewinds. Its handler chooses that at random.

## What was tried

The standby compared the two tables, and counted them as equal unless it could supply a value. That passed the test, but not the simulation:

| Variant | Result |
|---|---|
| Compare as soon as the segment is usable | The standby's table was still empty, so it never supplied the volumes that a GLIMPSE snapshot lacks |
| Compare once, after the rewind has reached the stream | After a gap, a later definition has no valid status or volume, and in a table without a gap it has. The standby did not supply them |
| Compare every 100 ms | In 1 of 2,500 seeds with rewinds and snapshots, the only table without a gap was lost before such a definition |

So two tables with the same valid fields are not equal: they differ in what a later listing gives. A fix must either let a definition after a whole snapshot start valid,
or let the stream take the better coverage in a continuation, when the tables have the same values.

## What the continuation needs

It was designed, and not built. A table's feed gap mark decides whether a later definition starts with a valid status and volume, and every host and reader has its own copy of that mark.

| Design | Obstacle |
|---|---|
| The epoch record clears the mark | A host that is ahead of the takeover enters the epoch at its own sequence, after it may have applied a definition under the old mark. Its table then differs, and no compared update shows that |
| A sequenced record clears it | Every host that is ahead has another update at that sequence, and takes the snapshot that this was to avoid. Only a handover has no such host |
| The mark stays, the epoch takes the better coverage, and its publisher flags each later definition as a new listing | It is safe, since a host that is ahead sees the flag differ. It changes `EpochStart`, the epoch record, `apply_fields`, the comparison of two feeds and the recorder |

The third is not enough either. A table from a snapshot also lacks the former symbols, and the statuses that preceded a definition. A publisher that copied it would flag a moved symbol as a new listing, with a valid volume of 0.

## Fix

A standby without a gap copies the stream's table, as any other does, if that has each of its valid fields and the session's messages have had a trade summary. Nothing claims a better coverage than it has, so no value can be wrong.
What it gives up is the default volume of a later listing. A feed with trade summaries states that itself, by its refresh or with the listing, as it must after any gap. A feed without them is still replaced, which is the case of the table above.

Deferring the takeover until a listing needs it was rejected: readers would get the gap at a random time of the day, instead of at the operator's restart.

**Tests:** `RewindAfterASnapshot.*` and `test_handler_that_rewinds_costs_no_gap_if_a_snapshot_has_made_every_field_valid`. `test_promises_hold` of `tests/audit/test_mistakes.py` has no mark any more.
