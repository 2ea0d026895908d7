# A takeover's backlog gave a busy reader a `late` gap

**Found by** the audit (audit.md, finding F), and shown by independent model-run tests: `cluster/k6_failover_gives_unfaulted_reader_a_late_gap.py`.

**Symptom.** With a `takeover_timeout` of 400 ms, a reader whose callbacks take 70% of its time took a snapshot after a crash.

**Cause.** It needs about 930 ms to replay that backlog, and gave up after being behind for 200 ms, although it was gaining and had not caused the lag.

**Fix.** `LatenessPolicy` notes how old a backlog already was when the reader last had none, and replays while its age keeps below a line that reaches 0.
If the epoch has changed since the reader was last fresh, the line ends after 19 times that age, which a reader needs that is 95% busy. For any other backlog it ends
after three times that age, and after at most 980 ms. A reader that is too slow for its line falls back to the earlier rules. A program that sets `max_lag_ns` keeps its limit.

The first fix had the shorter line for takeovers too, so that the reader was live within 1 s. The script's reader is at that bound, and passed in only 1 of 7 runs.
P8 has no such limit, and the second of P4 starts at a gap. The longer line is not used after a host's own outage, where no promise forbids the snapshot that ends it sooner.

**Cost.** Such a reader cannot both deliver every update and be live within 500 ms of the crash. It now keeps the updates, and is stale and then blind until it has caught up: after an
outage of 400 ms for 1.3 s if it is 70% busy, and for 8 s at 95%.

**Tests.** `LongTakeoverBacklog.CostsABusyReaderNoGap` and `IsReplayedForOverASecondWithoutAnOldFreshPrice`. The latter replaces a test that required the gap for the same reader.
`BecomesASnapshotIfTheReaderOnlyKeepsPace` and `LongOutageBacklog.OfTheHostsLink*` show the bounds. The script exits with 0 in 5 of 5 runs at a load average of 56, and with `--control`.
At a load of 98, with two clusters on its four CPUs, 4 of 5 runs passed. Its callback sleeps, so each wait for a CPU adds to it.

**Open.** A reader cannot tell the restart of its host's receiver from an outage of the link, so it has the shorter line there.
`LongOutageBacklog.OfARestartedReceiverCostsABusyReaderNoGap` is expected to fail.
