# An early restatement dropped a message, or was dropped

**Found by** independent model-run tests: `inputs/early_restatement_drops_message.py`, `connectors/next_session_restatement_is_superseded.py`.

**Symptom.** A snapshot channel that was one message ahead cost a trade and a feed gap. A restatement at sequence 1 of the next session was refused,
so that session had no instruments.

**Cause.** A restatement was applied at once or never.

**Fix.** It waits in `PendingRestatements` until the feed reaches its position. Refusing it would have broken handlers that skip a hole with a
snapshot. A first version let one heartbeat skip to it, and the script still failed: a heartbeat can be ahead too.

**Cost.** Without a message, the skip takes 500 ms of heartbeats. A linked handler reserves address space for two restatements of every instrument,
and a batch is admitted update by update while any wait.

**Test.** Four `EarlyRestatement` tests fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
