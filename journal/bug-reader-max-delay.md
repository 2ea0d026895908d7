# A reader ignores the configured `feed.max_delay` (open)

**Found by** independent model-run tests: `inputs/k27_reader_ignores_configured_max_delay.py`.

**Symptom.** With a `max_delay` of 50 ms and a jitter of 20 ms, a reader that outlived its segment is blind in a quiet market.

**Cause.** It compares marks within the default, because the segment does not have the setting.

**Why it is open.** The [attempt for `clock_drift_ppm`](bug-changed-clock-drift.md) fixed this too, and was undone.

**Test.** `ReusedSessionStart.EarlierFeedTimeWithinThePublishersMaxDelayIsFollowed` is expected to fail; a fix must also pass it the setting. The
script exits with 1.
