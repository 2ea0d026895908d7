# Fields that only one handler has restated are lost or stay invalid

**Found by** independent model-run tests: `failover/takeover_by_standby_without_valid_fields.py`, `failover/standby_restatement_lost_in_failover.py`,
`connectors/standby_restatement_is_lost_at_takeover.py` and `connectors/itch_volumes_stay_invalid_after_reset.py`.

**Symptom.** After a feed gap of both linked handlers, fields stay invalid until the active handler restates them, although a running publisher had
them. No wrong value is fresh.

**Cause.** Tables are ordered by `complete_from` alone, but a restatement belongs to one handler. A continuation discards the standby's own table.

**Open.** A prototype continued the stream and restated the fields that only the standby had. It fixed the four scripts, but 4 of 5,000 simulation
seeds broke P1 and 2 repeated epochs, so it was not adopted. Those seeds are untraced.

**Test.** Expected to fail: `RestatementFailover.StandbyWithoutValidFieldsDoesNotReplaceRestatedOnes`, `TakeoverKeepsTheStandbysRestatement` and
`VolumeThatOnlyTheStandbyRestatesReachesReaders`.
