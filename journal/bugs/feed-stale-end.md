# `furlong feed --exit-at-end` never exited after a stale end

**Found by** independent model-run tests: `storage/feed_never_exits_after_stale_end.py`.

**Symptom.** The command ran for ever on a recording that ends stale.

**Cause.** The end was checked only after a message, and a stale source has no heartbeats.

**Fix.** It is also checked when there is no message.

**Cost.** None known.

**Test.** `test_feed_exits_after_a_recording_that_ends_stale`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
