# A reader ignored the configured `feed.max_delay`

**Found by** independent model-run tests: `inputs/k27_reader_ignores_configured_max_delay.py`.

**Symptom.** With a `max_delay` of 50 ms and a jitter of 20 ms, a reader that outlived its segment was blind in a quiet market.

**Cause.** It compared marks within the default, because the segment did not have the setting.

**Fix.** The feed mark has the publisher's setting, in milliseconds. A reader uses it if it exceeds the default.

**Cost.** A field of the mark, in wire format 5 and segment format 5.

**Test.** `ReusedSessionStart.EarlierFeedTimeWithinThePublishersMaxDelayIsFollowed` was an expected failure, and its marks now have the setting.
The script exits with 0 in 5 of 5 runs, and with `--control`.
