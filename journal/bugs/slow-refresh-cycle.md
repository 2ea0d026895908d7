# The refresh cycle was slow with few calls

**Found by** independent model-run tests: `connectors/sender_refresh_cycle_is_too_slow.py`.

**Symptom.** A cycle of 1 s took 3.4 s.

**Cause.** A call sent at most one batch.

**Fix.** It sends what is due, up to the part of a cycle that `max_age` covers. The limit keeps a stall from causing one burst of a whole cycle.

**Cost.** After a pause, a call's updates wait for those batches.

**Test.** `FeedSenderTest.AFewHeartbeatsPerMaxAgeCompleteTheRefreshCycle` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
