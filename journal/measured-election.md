# An election by measured delays

## Problem

On 60 virtual machines, two publishers took over from each other 12 to 49 times a minute without a fault, also with a `takeover_timeout` of 300 ms. Both stalled for 10 to 300 ms at random, and both
got the feed late after a burst. The opposite failed too: a publisher that stalled for 10 ms in every 20 was never replaced by a healthy standby. Every rule asked how bad the stream was, and none whether the standby was better.

`tests/simulation/stalled_publishers_test.cpp` has these machines, with the load and the buffers scaled by 1/128. It reproduced both faults.

## The rule

- **Tolerance.** Each publisher records by how much it falls behind its own feed, in either role. It waits twice as long for a silent stream, up to 300 ms, but not until the backlog is too large to continue.
- **Deficit.** One integral replaces the four rules for lag, a late feed, stale hosts and an undelivered stream, and two of their four detectors. The stream's delays add to it, and the standby's own subtract twice, so it falls for equal publishers.
- **Repairs first.** In the real logs, the takeovers that cost snapshots were those of a standby whose own segment was far behind. It now waits up to 300 ms for its repairs, and then continues the stream.

Takeovers in one simulated minute, after 4 s in which the publishers learn their delays. No run had a gap or a blind reader.

| Case | Before | After | Time live before | Time live after |
|---|---|---|---|---|
| Both stall for 20% of the time | 85 | 6 | 99.5% | 94.4% |
| The same with bursts and a ring of 4M slots, three seeds | | 1; 2; 6 | | 93% |
| Both feeds are up to 300 ms late in each burst | 15 | 0 | 92.2% | 91.0% |
| Stalls, bursts and late feeds, with a ring of 1M slots | 87 | 23 | 90.6% | 86.6% |
| Only the active one stalls for 10 ms in every 20, with a `max_age` of 8 ms | 0 | 1 | 77% | 100% after it |

The remaining takeovers with the smaller ring are forced by the backlog: half of what a standby can continue is 39 ms of a burst.

**The simulation favours a takeover at every stall,** because there it costs nothing: 677 handovers in 30 s, each with a stall of the old publisher and of a plain host, had no gap. The real machines decided.
With the live feed's repair, most runs had one epoch. A run without the tolerance had five, and was worse.

## What failed

| Attempt | Result |
|---|---|
| The single longest delay as the tolerance | One pause of 200 ms delayed the next crash's failover by 300 ms. Three separate intervals are needed now |
| The age above a slowly rising minimum | A feed that became constantly late counted as a series of stalls. Only the rise within an interval counts |
| Tolerating the stalls that the stream has recovered from, as an accrual detector does | Not built: each tolerated stall raises the limit for the next, so a healthy standby ends up tolerating 300 ms |
| The active publisher sends its own mean delay | Not built: it misses a stalled sender thread and a slow path |
| A deficit limit of four tolerances | 3 of 3,000 seeds kept a late publisher for over 1 s after the faults |
| Counting only the time after a witness has confirmed a silence | The half-stalled publisher was replaced after 1.5 s instead of 0.6 s |
| Deleting the backoff for stalls that recur within 200 ms | Stalls that follow the active role caused 10 takeovers in 2 s, before any history existed |
| A history of 8 s | On the real machines, a standby whose last delays were older replaced a publisher whose feed was 144 ms late once |

A restarted publisher has no history. On the real machines it replaced the active one within 7 s of its start in three of four restarts, without a gap. That is open.

The backoff levels stay. A link that fails in one direction gives both publishers the same measurements as a dead peer, and only the displacement shows the difference.
