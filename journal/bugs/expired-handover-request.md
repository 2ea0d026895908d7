# A handover request expired unserved

**Found by** independent model-run tests: `connectors/handover_never_ends_in_quiet_market.py`, and their reading of `furlong handover`.

**Symptom.** With heartbeats over 1 s apart, a linked handler's documented stop loop never ended. A `--timeout` above 1 s had no effect.

**Cause.** A standby acted only just after a feed message, and every request expired after 1 s.

**Fix.** A ready standby that can continue the stream serves a request between heartbeats. A linked handler's request lasts until it is served, and
the command repeats its own until the timeout.

**Cost.** A linked handler cannot withdraw its request.

**Test.** `QuietMarket.ReadyStandbyServesAHandoverBetweenHeartbeats` and `test_handover_timeout.py` fail without the fix.
`ReadinessOfStandby.LinkedHandlersRequestLastsUntilAStandbyIsReady` covers the lasting request. The script exits with 0 in 5 of 5 runs, and with
`--control`.
