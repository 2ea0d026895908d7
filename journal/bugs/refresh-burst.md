# A refresh burst overflowed the send buffer

**Found by** independent model-run tests: `feed2/refresh_burst_causes_feed_gaps.py`.

**Symptom.** With a `max_age` of 3 s and buffers of 1 MiB, every cycle caused feed gaps.

**Cause.** The [fix for slow cycles](slow-refresh-cycle.md) let one call send a whole cycle.

**Fix.** A call stops after half of `socket_buffer_bytes`.

**Cost.** With small buffers and few calls, the cycle takes longer than configured.

**Test.** `FeedSenderTest.OneCallsRefreshFitsTheSocketBuffer` fails without the fix. The script exits with 0 in its one completed run, and with
`--control`.
