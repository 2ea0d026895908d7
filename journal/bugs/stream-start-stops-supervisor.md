# One stream that could not start stopped all publishers of a host

**Found by** independent model-run tests: `open-operators/stream_that_cannot_start_stops_all_publishers.py`.

**Symptom.** With one feed port in use, `furlong publisher --supervise` exited 284 times in 13 s, and no stream was published.

**Cause.** The failed start of any first child was fatal.

**Fix.** For the publishers of several streams it is fatal only if none can start, as in a receiver. The supervisor reports readiness without the failing ones, and restarts them at least every second.

**Test.** `test_supervisor_runs_the_other_streams_until_one_can_start`, which fails without the fix, and `test_supervisor_exits_if_no_stream_can_start`.
