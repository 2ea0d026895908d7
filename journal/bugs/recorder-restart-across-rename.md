# A symbol's change makes a recorder's whole downtime a gap (open)

**Found by** an independent model-run test, as a lead, and shown by the test below. Release 0.4 has it too.

**Symptom.** If any id changes its symbol while the recorder is down, the recording has a `symbol_change` gap and a snapshot instead of the updates that the ring still has.

**Cause.** A subscriber reads its history with the symbols of its first snapshot, which would give an id's earlier updates to its later symbol. So it refuses a history with such a change.

**Options.** The history could follow the ring's definitions from the earlier bindings. A recorder has its own ids and not the stream's, and the ring's definition lacks the former symbol, so that needs one of them stored. It was not tried.

**Test.** `ResumedRecording.HasNoGapAfterASymbolChangeInItsDowntime`, expected to fail.
