# Last values of user-defined kinds

Firms need their own data under the same sequence and freshness as prices, and a stream without any should not pay for it. These
options were compared by size; none was timed.

| Option | Why not |
|---|---|
| The values inside `InstrumentState` | 16 kinds make the entry 616 bytes instead of 104, for every stream |
| An instrument id for each (instrument, kind) | Ids are dense, so snapshots would carry 17 entries an instrument, and a change of symbol would touch all of them |
| A table of values with a sequence for each | Lazy invalidation works, but each value grows from 32 to 40 bytes and needs a seqlock of its own |

Chosen: a table of bare values, and a 16-bit mask in two reserved bytes of the entry. One validity bit covers the mask, so feed gaps,
invalidations and new definitions clear user values by the code that they already had. A snapshot sends only the values in the mask.

The values need no version. A copy is followed by a replay from a checkpoint that precedes it, and a user update replaces its whole
value, so replaying all of them, whatever the entry's sequence, overwrites any value that was torn. A failed copy can leave one torn,
so a subscriber hides its values until a snapshot succeeds. The first version had a fence of its own for that load; the weak-memory check
reported it as unproven, and it now shares the one that `peek_symbol` needs for the same reason.
