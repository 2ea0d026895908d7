# A crashed writer was reported as a silent feed

**Found by** independent model-run tests: `operations/dead_writer_reported_as_silent_feed.py`.

**Symptom.** After a crash during a pause of the feed, the whole outage had the cause `feed_silent`.

**Cause.** Readers trusted the writer's last flags.

**Fix.** The writer holds an open file description lock on the file `writer` in the statistics directory. A stale reader whose ring is idle tests it.
Renewing the flags was rejected, because it would fill the ring during a quiet night. A writer that is only stopped keeps its last cause until its
watchdog kills it.

**Cost.** Three system calls every 10 ms in such a reader.

**Test.** `test_writer_that_crashes_while_the_feed_is_silent_is_the_stale_cause`, which fails without the fix.
`test_reader_stays_listed_after_its_forked_child_exits` now counts the `.counters` files instead of all files. The script exits with 0 in 5 of 5 runs,
and with `--control`.
