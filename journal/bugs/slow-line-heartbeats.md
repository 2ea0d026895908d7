# A slow line's heartbeats made the feed late

**Found by** independent model-run tests: `connectors/slow_line_heartbeats_make_feed_late.py`.

**Symptom.** With a perfect line A, the standby was unready half of the time.

**Cause.** Each of line B's copies of a heartbeat set the excess delay.

**Fix.** A heartbeat whose feed time is over `max_delay` below an earlier one's is not measured.

**Cost.** None.

**Test.** `FeedClock.SlowerLinesCopyOfAHeartbeatDoesNotMakeTheFeedLate` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
