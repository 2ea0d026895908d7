# A takeover's backlog gave a busy reader a `late` gap

**Found by** the audit (audit.md, finding F), and shown by independent model-run tests: `cluster/k6_failover_gives_unfaulted_reader_a_late_gap.py`.

**Symptom.** With a `takeover_timeout` of 400 ms, a reader whose callbacks take 70% of its time took a snapshot after a crash.

**Cause.** It needs about 930 ms to replay that backlog, and gave up after being behind for 200 ms, although it was gaining and had not caused the lag.

**Fix.** `LatenessPolicy` notes how old a backlog already was when the reader last had none. It replays while its age keeps below a line that reaches 0 after
three times that age, and after at most 980 ms. A reader that is too slow for this falls back to the earlier rules, as early as before. A program that sets
`max_lag_ns` keeps its limit.

**Cost.** Such a reader cannot both deliver every update and be live within 500 ms of the crash. It now keeps the updates: after an outage of 400 ms it is
stale, and then blind, for up to 1.4 s. After one of up to 125 ms it is still live within 500 ms. A reader that is over about 70 to 75% busy still gets the gap.

**Tests.** `LongTakeoverBacklog.CostsABusyReaderNoGap` was an expected failure. `BecomesASnapshotIfItsReplayWouldTakeOverASecond` shows the bound. RESULT_K6
