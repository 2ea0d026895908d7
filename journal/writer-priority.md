# A writer that its own readers starve

## The problem

In [`full-scale`](full-scale.md), readers were blind for seconds and the failover never ended before the workload did. The machine is saturated there, but a reader that is short of CPU
takes snapshots, and should be live between them. A part of the scenario showed why not: 15 such hosts on five CPUs, beside 45 paused ones that keep the sender's batches as large.

On ten of the 15 hosts all 20 readers were blind, and even those of a few instruments got their median update 90 to 630 ms late. So the receivers were late. With every reader runnable, the
scenario's nice values give a receiver 44% of its host's share, which is its mean need. It therefore never works off a burst. Its readers use the rest to replay a ring whose newest record is stale,
and no snapshot of it can make them live. The systemd unit's `Nice=-10` gives it only 32% against 20 readers at 0, unless they are in another control group.

## Options

| Option | Why not |
|---|---|
| Readers sleep longer while the ring is late | The work stays the same until they are 200 ms behind and take a snapshot. It would also delay the backlog of every takeover |
| A real-time policy | A flood of datagrams could then stop the host |
| `Nice=-20` in the unit alone | It does nothing for daemons that are started otherwise |
| **A daemon with `idle = "sleep"` lowers its nice value by 10, if it may** | Chosen. It is relative, so an operator's order among daemons stays. A spinning daemon has its own core |

## Result

This gain is of scheduling, and saves no CPU time. It needs root, `CAP_SYS_NICE` or the unit's `LimitNICE`. Runs on an idle Zen 3 machine with 32 vCPUs, on which the hypervisor withheld at most 6 CPU-seconds:

| Build | Runs | Violations | Blind reader-seconds | Last reader live after the crash, s | Gaps | Network snapshots |
|---|---|---|---|---|---|---|
| bfa04fb | 3 | 1,835 to 2,236 | 1,125 to 2,887 | 3.9 to 4.6 | 5,819 to 6,845 | 67 to 81 |
| With [cheaper stages](stage-costs.md) and the priority | 5 | 298 to 648 | 50 to 313 | 1.6 to 4.3 | 10,614 to 12,244 | 59 to 61 |
| dfd5020; a third run lost 44 CPU-seconds and had 804 violations | 2 | 195 and 437 | 69 and 41 | 1.7 and 2.2 | 10,898 and 10,962 | |

The cheaper stages without the priority had 1,176 violations and 647 blind reader-seconds, in a run that lost 17 CPU-seconds, and over 3,000 violations in two that lost over 100.
On the five CPUs, nice values of 15 and 19 for the readers
alone took the blind reader-seconds from 1,173 to 7.

The cost is in the gaps: the readers now lag instead of the receiver, and skip what they cannot replay. Those that still break a deadline wait for the CPU for up to 2 s.
In two of the eight runs, one or more of them also reported blind late, which no run without the priority showed.
