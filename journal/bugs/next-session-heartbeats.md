# Heartbeats did not apply a restatement at the start of the next session

**Found by** independent model-run tests: `clients/next_session_restatement_ignores_heartbeats.py`.

**Symptom.** A handler restated the next session at sequence 1, and forwarded its heartbeats. Readers were blind until that session's first message.
The same held for a handler that started then, if any host still had the previous session.

**Cause.** A state at sequence 1 counts as empty, and an empty state precedes every other, so that a stray heartbeat discards nothing.

**Fix.** Against another session, a table with instruments counts as a part of the first message (`StateVersion::get_order_position`). Within its session it has no position
of its own, so publishers agree although only one has restated. Heartbeats enter such a session after 500 ms without a message of the current one, or at once if the stream has.

**Test.** `QuietLinkedFeed.HeartbeatsApplyARestatementAtTheStartOfTheNextSession` and all `NextSession` tests but `DoesNotEndAPreviousOneThatStillHasMessages` failed before.
The script exited with 0 in 5 of 5 runs, and with `--control`.

**Regression.** `standby/early_restatement_ends_running_session.py` showed that a restarted handler's restatement then ended a session that still had messages. It now waits, as a running
handler's does (`NextSession.OfRestartedHandlersWaitsForTheRestOfThePreviousOne` failed before). The script itself was wrong: it expected a fresh bid although its handler had neither
rewound nor restated the running session, which is a feed gap. Its replacement restates that session after ten messages. It requires that all 20 are accepted, that the last bid is fresh, and that
the next session's bid is fresh only once that session starts. It exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** A status uses one padding byte. Once such a restatement is published, a message of the previous session is superseded.
