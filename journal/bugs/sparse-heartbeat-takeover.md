# Sparse heartbeats caused a takeover although every host was fresh

**Found by** independent model-run tests: `failover/false_failover_with_sparse_heartbeats.py`.

**Symptom.** With a `max_age` of 1.2 s and one heartbeat a second, a slightly slower standby took over.

**Cause.** Its copy of a heartbeat started the measurement of staleness, and a fresh host ended it only with new progress.

**Fix.** Any fresh host with live data ends it.

**Cost.** None known.

**Test.** `QuietMarketWithLongMaxAge.SlowerStandbyDoesNotTakeOver` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
