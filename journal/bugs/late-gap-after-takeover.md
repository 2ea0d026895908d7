# A takeover's backlog gave a busy reader a `late` gap

**Found by** the audit (audit.md, finding F), and shown by independent model-run tests: `cluster/k6_failover_gives_unfaulted_reader_a_late_gap.py`.

**Symptom.** With a `takeover_timeout` of 400 ms, a reader whose callbacks take 70% of its time took a snapshot after a crash.

**Cause.** It needs about 930 ms to replay that backlog, and gave up after being behind for 200 ms, although it was gaining and had not caused the lag.

**Fix.** `LatenessPolicy` notes how old a backlog already was when the reader last had none, and replays while its age keeps below a line that reaches 0 after three times that age.
Unless the epoch has changed since the reader was last fresh, the line also ends after 980 ms, so that a host's own outage ends within P4's second. A reader that is too slow for its line
falls back to the earlier rules. A program that sets `max_lag_ns` keeps its limit.

**Tried and undone.** A factor of 19 for takeovers kept every update for a reader that is 90% busy, which was then live 4 s after the crash instead of 0.5 s. It made saturated hosts blind.
With 22 hosts of 20 readers on 14 CPUs of a busy machine, and the faults and rates of `full-scale`, two runs each:

| Rule for a takeover | Failover, s | Blind reader-seconds |
|---|---|---|
| A factor of 19 | 2.5, 3.4 | 27, 179 |
| A factor of 3, and 980 ms | 0.6, 0.8 | 7, 16 |

The present rule, a factor of 3 without the 980 ms, was not measured there.

**Cost.** A busy reader cannot both deliver every update and be live within 500 ms of the crash. Up to about 70% busy it keeps the updates, and is stale and then blind until it has caught up:
for 1.3 s after an outage of 400 ms.

**Tests.** `LongTakeoverBacklog.CostsABusyReaderNoGap` and `VeryLongTakeoverBacklog.*`. The `BecomesASnapshot*` tests show the bounds.
The script exits with 0 in 5 of 5 runs at a load average of 21, and with `--control`. Its reader is near the bound, and its callback sleeps, so each wait for a CPU adds to it: on a busier machine,
with the 980 ms, it passed 1 of 7 runs.

**Open.** These are expected to fail:

| Test | What happens |
|---|---|
| `LongTakeoverBacklog.CostsAVeryBusyReaderNoGap` | A reader that is over about 70% busy gets a `late` gap; 73% did |
| `LongTakeoverBacklog.LeavesABusyReaderLiveWithinHalfASecond` | One that is 70% busy misses P5's 500 ms |
| `LongOutageBacklog.OfARestartedReceiverCostsABusyReaderNoGap` | A reader cannot tell its receiver's restart from an outage of the link, so the 980 ms apply |

**Why they stay open.** A reader that is busy for a share *b* of its time needs *b* / (1 − *b*) times an outage to deliver its backlog. At 70% and 400 ms that is 930 ms, so no rule gives it both every
update and P5's 500 ms; the first two tests each need the opposite choice to a test that passes. Only a second position would: the table would follow the writer, while callbacks get the backlog as past updates.
That was not built, because a query in `on_update` would then see a later state than its update while the status is live. A program chooses with `replay_until_lapped`, `max_lag_ns` or `conflate`.

The reader of `cluster/k6_failover_gives_unfaulted_reader_a_late_gap.py` is 70% busy, which is at this limit. The script had the gap in 6 of 11 runs at d20f522b, and in 3 of 6 at 81d5521. Its control passes.

A process that exits beside a running recovery server now [causes no backlog](../crashes-at-the-peak.md). The open tests crash a whole host or restart a receiver, so they still hold.
