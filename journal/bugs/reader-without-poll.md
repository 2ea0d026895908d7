# A reader that never polled raised no alert

**Found by** independent model-run tests: `operations/reader_without_first_poll_raises_no_alert.py`.

**Symptom.** No alert fired for a strategy that hung after it constructed its subscriber.

**Cause.** `furlong_poll_age_seconds` had no sample before the first poll.

**Fix.** Until then it counts from the time at which the reader attached.

**Cost.** `FurlongReaderStalled` also fires during a start-up that takes over 5 s after the construction.

**Test.** `test_reader_has_a_poll_age_before_its_first_poll`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
