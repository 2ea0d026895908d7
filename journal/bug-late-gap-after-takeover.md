# A takeover's backlog gave a busy reader a `late` gap

**Found by** the audit (audit.md, finding F), and shown by independent model-run tests: `cluster/k6_failover_gives_unfaulted_reader_a_late_gap.py`.

**Symptom.** With a `takeover_timeout` of 400 ms, a reader whose callbacks take 70% of its time took a snapshot after a crash.

**Cause.** It needs about 930 ms to replay that backlog, and gave up after being behind for 200 ms, although it was gaining and had not caused the lag.

**Fix.** `LatenessPolicy` notes how old a backlog already was when the reader last had none. It replays while its age keeps below a line that reaches 0 after
three times that age, and after at most 980 ms. A reader that is too slow for this falls back to the earlier rules, as early as before. A program that sets
`max_lag_ns` keeps its limit.

**Cost.** Such a reader cannot both deliver every update and be live within 500 ms of the crash. It now keeps the updates: after an outage of 400 ms it is
stale, and then blind, for up to 1.4 s. After one of up to 125 ms it is still live within 500 ms. A reader that is over about 70 to 75% busy still gets the gap.

**Tests.** `LongTakeoverBacklog.CostsABusyReaderNoGap` was an expected failure. `BecomesASnapshotIfItsReplayWouldTakeOverASecond` shows the bound.
The script's reader is at that bound. On a busy machine its callbacks of 400 µs took about 500 µs, which is 76% of its time and needs 1.3 s. It exited with 0 in
only 1 of 7 runs, and with 0 with `--control`. With callbacks of 300 µs it exits with 0 in 5 of 5 runs, and with 1 on 95b4f1a.

**Limit.** No fix is possible for a reader beyond the bound: it cannot deliver every update and be live within 1 s. `replay_until_lapped` chooses the updates.
