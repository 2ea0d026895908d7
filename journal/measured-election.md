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

A restarted publisher has no history. On the real machines it replaced the active one within 7 s of its start in three of four restarts, without a gap.
The feed mark now carries the active publisher's repeated delay, and a new process uses the first value that it hears until its own history is whole (`RestartedStandbyToleratesTheStallsOfTheActivePublisher`, which failed before; not repeated on the real machines).

| Other option | Why not |
|---|---|
| The largest tolerance until there is a history | Every failover in a publisher's first 32 s would take 300 ms |
| The history in the host's segment | Those restarts were power losses |
| Following the active publisher's value continuously | One that starts to stall would raise its own allowance |

The backoff levels stay. A link that fails in one direction gives both publishers the same measurements as a dead peer, and only the displacement shows the difference.

## Stale time

The deficit replaced a half-stalled publisher only after 250 ms of silence, and never if it stalled for less than a ninth of the time. It also counted silences that [harmed nobody](bugs/takeovers-with-250-hosts.md).
It had no term for `max_age`. Now a silence counts only above a sixteenth of that, and a second sum has only the part beyond `max_age` and the tolerance. Its limit is 30 ms by default, and it decays by 1/128 of the time.

`slow-publisher` on 32 cores: 2M updates/s for 5 s, with a `max_age` of 1 ms. The figure is the lowest live fraction. The stale time occurs once, so it is a smaller share of a longer run.

| The publisher stalls in each 20 ms for | Before | A limit of 40 ms | 30 ms, at b9c99a53, with a busy hypervisor |
|---|---|---|---|
| 16 ms | | 98.97% | 98.07% |
| 10 ms | 93.39%; 93.21% | 98.99%; 98.97%; 99.00% | 95.22%; 98.91%; 99.23% |
| 4 ms | 88.88% | 98.87% | 96.95% |
| 2 ms | | 98.51% | 98.25% |

Each of these runs had one takeover and no gap. In the simulation (`SlowPublisher.*`), with a `max_age` of 2 ms, for 3 s:

| Stalls | Stale before, ms | Replaced before | Now |
|---|---|---|---|
| 4 ms in 20 | 315 | No | Replaced after at most 70 ms of stale time |
| 10 ms in 20 | 269 | Yes | The same |
| 10 ms in 200 | 122 | No | The same |
| 18 ms in 600 | Below 100 | No | The same |

If only the sender thread stalls, the publishing thread still answers as a witness. The takeover then comes after 90 to 310 ms of stale time. Stalls below 2 ms are not measured.

**Overload.** The first version made overloaded publishers alternate: a standby whose own receiver was behind saw the stream advance only in statuses, and measured silences between them. A silence now counts only while its host has all that others report.
And a displaced publisher waits 4 s before it acts on stale time, without which stalls that follow the active role caused a takeover back (`ContinuedEpoch.RepeatedStallsLengthenTheTimeout`).

| Scenario at b9c99a53 | Takeovers in each run | Reason |
|---|---|---|
| `definition-flood` | 0; 1; 1 | `deficit` |
| `feed-overload` | 0; 0; 0 | |
| `constant-rate-feed` at speed 2.4 | 0; 0; 0 | |
| The same at 3.5 | 1 | `more_complete` |

No takeover was undone. The one for a deficit remains, because a standby has less work than the active publisher, and so measures itself as better.

**No fault.** `healthy-10-minutes --cores 2` (sleeping daemons, 164,000 updates/s, a `max_age` of 50 ms) had no takeover and no gap, on CPUs that compilers kept busy. That `max_age` leaves no stale time to sum.
Two runs of 70 s with its whole load, a `max_age` of 1 ms and one remote reader had none either.

| Option | Why not |
|---|---|
| A weight for stale time in the deficit | With a `takeover_timeout` of 50 ms, one stall of 30 ms would reach the limit |
| A decay of 1/128 for the whole deficit | Harmless silences would add up sixteen times as easily |
| Only stale time, and no deficit for silences | A publisher that runs for half of the time would stay until a burst exceeds `max_age` |
