# A failover in a quiet market discards the active handler's snapshot

**Found by** a model-run review of changed tests, and shown on the real programs.

**Symptom.** Both handlers had a feed gap, only the active one loaded a snapshot, and no update followed. After its crash every field was invalid.

**Cause.** A new table needs new evidence that both handlers have the same ids. Only an update or a valid symbol counted, and after its gap the standby had neither.

**Fix.** A symbol from before the standby's gap counts, if the stream has it at the same id and no symbol at another id. That is the evidence that one matching update gives.

**Test.** `QuietLinkedHandlers.FailoverKeepsTheSnapshotOfOnlyTheActiveOne`. `NeedlessTakeover.LaterSnapshotOfTheStandbyCausesNone` loads its second snapshot 1 ms sooner, since the standby then needs none.
