# A CSV that cannot show a hole is not merged

## The problem

The CSV of a recording or of a range opens with a state. A merge compared that state with the end of the earlier file, and inferred a gap from a difference.
Each bug report added a case: values that changed back, status times, invalid openings, missing symbols. The inference had over 200 lines and 25 tests, and still had three open bugs. Two more had the same
cause: the format lacked a fact.

## Why no inference can be right

1. **A hole and no hole give the same bytes.** Let a recorder stop at 10 and start at 40, and let an instrument be halted from 20 to 30. The second file opens with the status `trading`, and a subscriber's state has
   no time of a status. Without the halt and without the downtime, the two parts of one run give the same two files. The first history needs a gap. The second must have none, or every rotation loses all prices.
   A merge is a function of the bytes, so it is wrong for one of them ([the bug](bugs/part-csvs-hide-downtime.md)).
2. **Other symbols and a new session give the same bytes.** A later range without any symbol of the earlier one is of another file, whose symbols stay valid, or of the next session, which ends them
   ([the bug](bugs/range-of-other-symbols.md)).
3. **Source times do not give the schedule.** A feed gap has no source time, and a refresh has that of an older value. So a halt that was lost and restated at 5 s, and one at 30 s, give the same rows
   ([the bug](bugs/csv-plays-restated-status-early.md)).

## Options

| Option | Result |
|---|---|
| More inference | Impossible, by 1 and 2. Taking every field that became invalid for a change had given 22 false gaps |
| Always a gap between two exports | Safe for consecutive ranges, but it ends the prices of a range of other symbols, and an overlap needs the comparison again. Not built |
| A run id, an end time and stale rows in the CSV | It would be a second recording format, and a spreadsheet can drop any of them. Not built |
| Refuse the merge | Chosen. The recordings and binary ranges have the facts, and already join with a gap exactly where a part is missing |

A CSV is refused in a merge if it has `scheduled_time_ns`, or if its first row is a refresh or a feed gap, as in every export of release 0.3 that has a state. The test is on one row, so it precedes all output.
It also applies after a repeated header, because `cat` of two exports would hide the same hole.
A vendor's daily files have neither, and merge as before.

## The two new fields

**`scheduled_time_ns`** answers 3. It also replaces the definition row that carried a range's start on the source's clock, whose look-ahead [had been wrong twice](bugs/csv-start-before-refresh.md).
The reader still infers the start of a file without the column, because exports of release 0.3 must not start to play at the time 0.

- The first attempt wrote the column only if the output opens with a state. A new test showed that two joined feed files, of which the first has no opening state, then played the second one's state during the hole. So every binary input gives the column.
- Writing it always would have made the CSV files of DBN days unmergeable.
- With true times, a snapshot's feed gap would play at the end of a hole, whose old prices the CSV would keep valid. It is scheduled at the start of the stale period instead.

**`UpdateKind::kLastTrade`** restates the last trade without a volume, which a flagged `kTrade` [used to do](bugs/replayed-last-trade.md). A reserved volume in `kTradeSummary` needs no new kind, but an existing strategy would read it as a volume.
An existing strategy ignores a new kind. Stored snapshots are converted when they are replayed.

## Cost

`merged_trace.cpp` has 107 lines instead of 341, and keeps no table of the state. A piece of a split CSV that happens to start with a refresh row is refused too; the pieces can be joined under one header.
