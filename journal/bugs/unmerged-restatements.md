# Fields that only one handler had restated were lost or stayed invalid

**Found by** independent model-run tests: `failover/takeover_by_standby_without_valid_fields.py`, `failover/standby_restatement_lost_in_failover.py`,
`connectors/standby_restatement_is_lost_at_takeover.py` and `connectors/itch_volumes_stay_invalid_after_reset.py`.

**Symptom.** After a feed gap of both linked handlers, fields stayed invalid until the active handler restated them, although a running publisher had
them. No wrong value was fresh.

**Cause.** Tables were ordered by `complete_from` alone, but a restatement belongs to one handler. A continuation discarded the standby's own table,
and an install discarded the stream's.

**Fix.** `UnpublishedFields` marks what the standby's own handler restates, and the standby copies no table over it.

- Every continuation ends with a restatement of the marked fields that the stream lacks. Both tables are then at one feed position.
- A standby with such a field takes over after three reads of the tables, 100 ms apart, without a restatement in the stream, or after 16 reads.
- A standby with the earlier feed gap continues the stream if that has fields of its own, instead of installing its table.
- A publisher that steps down marks its whole table.
- An unmarked field is not restated at an equal feed gap, because the active handler may have withdrawn it.

Tables with different ids are not merged: the one with the earlier gap replaces the stream, unless it has fewer valid definitions. Nor is an instrument whose
definition is invalid in the standby's table. None of its fields could be fresh.

**The simulation.** The new kind `split_restatements` and the rule "a handler has restated it" failed in 346 of 500 seeds before the fix, and in none
after it. The check of a restated update had to change, since it knew only the source times that the simulated handlers give. It now also accepts the
original time of the same value, and the last trade without a summary. That holds only for what a continuation writes
at its start. Values are compared as before. Where no handler restates, only such a start after a feed gap may, and it excuses no gap.

**Test.** `RestatementFailover.StandbyWithoutValidFieldsDoesNotReplaceRestatedOnes`, `TakeoverKeepsTheStandbysRestatement` and
`VolumeThatOnlyTheStandbyRestatesReachesReaders` failed before. `ValueThatTheActiveHandlerWithdrewDoesNotReturn` and
`HandlersThatRestateAtDifferentTimesCauseNoTakeover` guard the new rule. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** A takeover without a fault, which costs no gap. While a standby has marks, it reads both tables every 100 ms, and once more at a takeover. The
restatement is one burst, so a ring that is smaller than it costs snapshots. After its own stated loss, a standby waits 100 ms longer than before.
