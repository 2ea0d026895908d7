# Continuing a recording, and merging DBN files

| Problem | Choice | Rejected |
|---|---|---|
| A restarted recorder refused its parts | It writes the next part, under a lock | Appending to one file, which must truncate data that cannot be replaced |
| The monotonic clock drifts, so a restart could overlap the last part | Slew by at most 1,000 ppm, and start after that part's end | Clamping in the reader, which would hide real overlaps |
| Handles exceeded `max_instruments` after a few sessions | The reader maps ids between snapshots | A fix in the writer alone, which leaves stored files unreadable |
| Two DBN schemas doubled each trade | Merge records; a trade counts as often as the origin that has it most often | A set of trades, which drops equal fills |

[CSV files that overlap](overlapping-files.md) came later. Undetectable: TBBO and MBP-1 have the same rtype, so inside one
file their copies of a trade look like equal fills.
