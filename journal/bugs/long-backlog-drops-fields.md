# A takeover with a long backlog dropped the stream's fields

**Found by** simulation seed 950083312. It has not been shown on real processes.

**Symptom.** After a takeover by a restarted standby that was ready, fields that had been valid were invalid. No answer was wrong.

**Cause.** A standby that has restated a field which the stream lacks does not copy the segment's table, since that would drop the field. A continuation keeps both. But if the
retained updates exceed three quarters of the ring, the standby starts from its own table, which lacked everything from before its restart.

**Fix.** It then builds the table that a continuation would have left: the segment's, the retained updates, and its own unpublished fields (`merge_segment_table`).

**Test.** `RestartedStandby.KeepsTheStreamsFieldsInATakeoverWithALongBacklog` failed before, and the seed passes. `KeepsItsOwnFields*` checks the other half.

**Cost.** Such a takeover copies the table once more, and allocates an update for each unpublished field. Like a continuation, it keeps no field of an id whose definition is
invalid in the standby's table ([seed 980056260](open-simulation-seeds.md)). Such a field cannot be fresh until the feed states the definition again.
