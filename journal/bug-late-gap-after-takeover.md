# A takeover's backlog gives a busy reader a `late` gap

**Found by** the audit (audit.md, finding F), and shown by independent model-run tests: `cluster/k6_failover_gives_unfaulted_reader_a_late_gap.py`.

**Symptom.** With a `takeover_timeout` of 400 ms, a reader whose callbacks take 70% of its time takes a snapshot after a crash.

**Cause.** It would need about 930 ms to replay that backlog, and a reader gives up after being behind for 200 ms.

**Open.** No fix was tried. Such a reader cannot both deliver every update and be live within 500 ms. With the default of 20 ms it has no gap in the
simulation (`ShortTakeoverBacklog.CostsABusyReaderNoGap`).

**Test.** Expected to fail: `LongTakeoverBacklog.CostsABusyReaderNoGap`.
