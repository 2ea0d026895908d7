# A standby continued a stream whose restatement had changed the ids

**Found by** independent model-run tests: `standby/former_publisher_continues_other_ids.py`. In a quiet market it was a regression of
[verifying by former symbols](restarted-standby-restatement.md). In a moving market it is older.

**Symptom.** After a stated loss, a restarted standby restated two symbols with each other's ids, and took over to publish them. The former publisher was then ready, and after a crash it
continued that stream. One symbol's bid was the other's fresh bid.

**Cause.** The comparison skips the stream's restatements, so nothing compared their definitions with the standby's table.

**Fix.** A restated definition that the standby's table lacks causes [a comparison of all symbols](unchecked-ids.md), which includes those from before its own feed gap.

**Test.** The quiet case of `RestartedStandbyWithOtherIds.IsNotContinuedByTheFormerPublisher` failed before; only the script showed the moving one. The script exited with 0 in 5 of 5 runs, and with each of `--control`, `--moving`,
`--at-once` and `--handover`.

**Regression.** `standby/symbol_moved_in_loss_leaves_standby_differing.py` showed that a symbol which really moved within a gap then left the standby differing for the session. That difference
now ends once its own table has the symbol at the stream's id, and all symbols are compared again. `RestartedStandby.IsReadyAgainOnceItHasRestatedASymbolThatMovedInALoss` failed before. The script
exited with 0 in 5 of 5 runs, and with `--stated` and `--control`.

**Cost.** A linked standby reads both tables after each batch of the stream that restates a symbol which it lacks. If a symbol moves to another id within a gap, and the active handler
restates it first, the standby differs until its own handler has too. A takeover in that time costs a gap.
