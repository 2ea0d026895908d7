# A standby continued a stream whose restatement had changed the ids

**Found by** independent model-run tests: `standby/former_publisher_continues_other_ids.py`. In a quiet market it was a regression of
[verifying by former symbols](bug-restarted-standby-restatement.md). In a moving market it is older.

**Symptom.** After a stated loss, a restarted standby restated two symbols with each other's ids, and took over to publish them. The former publisher was then ready, and after a crash it
continued that stream. One symbol's bid was the other's fresh bid.

**Cause.** The comparison skips the stream's restatements, so nothing compared their definitions with the standby's table.

**Fix.** A restated definition that the standby's table lacks causes [a comparison of all symbols](bug-unchecked-ids.md), which includes those from before its own feed gap.

**Test.** Both cases of `RestartedStandbyWithOtherIds.IsNotContinuedByTheFormerPublisher` failed before. The script exited with 0 in 5 of 5 runs, and with each of `--control`, `--moving`,
`--at-once` and `--handover`.

**Cost.** A linked standby reads both tables after each batch of the stream that restates a symbol which it lacks. If a symbol really moves to another id within a loss, and the active handler
restates it first, the standby differs, and its takeover costs a gap.
