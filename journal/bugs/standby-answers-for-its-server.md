# A standby took its own probe reply for its recovery server

**Found by** simulation seed 910066090. It has not been shown on real processes.

**Symptom.** A standby whose recovery server was down said that it was ready. It replaced a less complete stream every 900 ms with an epoch that no other host could enter.

**Cause.** If no other server answers its multicast probe, a standby repeats it to every host's writer, its own included. Any status from its own host counted as a sign of its server.

**Fix.** Only a status from the server's port counts.

**Cost.** None.

**Test.** `NeedlessTakeover.StandbyDoesNotTakeItsOwnProbeReplyForItsServer` fails without the fix. The seed passes.
