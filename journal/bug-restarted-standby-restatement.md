# A restarted standby keeps its restatement in a quiet market (open)

**Found by** independent model-run tests: `standby/restarted_standby_keeps_restatement.py`.

**Symptom.** After a stated loss and one message, the standby's handler restarts and restates everything, and the active handler restates nothing. Readers are live without a price
until the feed's next message or the active handler's restatement. No price is wrong.

**Cause** (from reading). The stream has no valid symbol, so nothing shows that the standby has the same ids. An unverified standby takes over for its fields only if its last feed gap is the stream's, and its own is later.

**Open.** No fix was tried. It could take over whenever the stream has no valid field that it lacks.

**Test.** Expected to fail: `RestatementFailover.RestatementOfARestartedStandbyReachesReadersInAQuietMarket`.
