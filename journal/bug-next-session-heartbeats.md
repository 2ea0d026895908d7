# Heartbeats do not apply a restatement at the start of the next session (open)

**Found by** independent model-run tests: `clients/next_session_restatement_ignores_heartbeats.py`.

**Symptom.** A running handler restates the next session at sequence 1, and forwards its heartbeats. Readers are blind until that session's first message.
The manual said that 500 ms of heartbeats suffice.

**Cause.** A state at sequence 1 counts as empty, and an empty state precedes every other, so that a stray heartbeat discards nothing. Every host would
refuse the new epoch.

**Why it is open.** A restated table at sequence 1 needs a position of its own in the order that publishers, hosts and readers share. Only one handler may
have restated, so the publishers' positions would then differ. That was not tried. No price is wrong, and the manual now states the wait.

**Test.** `QuietLinkedFeed.HeartbeatsApplyARestatementAtTheStartOfTheNextSession` is expected to fail.
