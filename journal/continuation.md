# A failover that continues the stream

## Problem

At 7e4c913 a new epoch began with a table. Every host took a snapshot and every reader had a gap, although the standby had
each missing update. That made a needless takeover expensive, so the timeout was 50 ms.

## Decisions

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Where does the new epoch start? | At the standby's own segment | At the furthest host, which needs every host's answer |
| A host is ahead of that point | It compares the new epoch's updates with its ring | Skipping them is wrong if the old publisher had a feed gap there. A running digest costs every update |
| A bound on the new clock | The epoch names a bound of the difference of the two clocks, which any live datagram gives the standby | Probing each standby all the time: a probe stalls the receiving thread |
| Origin times of repairs across the change | The server sends the epoch's first origin time, and the host keeps its own for the old epoch | "Unknown": the codec stores offsets from a datagram's first time |
| The standby's feed is behind the stream | It stops following, and waits for its feed | Skipping its feed: a restart under the same session id would give wrong prices |
| A restarted writer | At first it resumed only after a clean stop; [now after a crash too](standby-roles.md#a-crashed-writer-resumes) | |

The epoch record carries an origin time and the clock offset itself, so no reader is stale between two records.

## Back-to-back failovers

`furlong-simulate --only clean_failovers --count 300`, after each step:

| Step | Seeds with a gap |
|---|---|
| An epoch names the one that it continues | 68 |
| It names the last four | 51 |
| A host in an abandoned epoch may repair | 50 |
| A server that has just started is not the last one asked | 36 |
| The comparison stops at the host's own sequence | 1 |

The guess was that missed epochs caused most of them. The last step, a plain bug, had hidden the gain of the third.

## The timeout

Two publishers without a fault, at 2M updates/s with bursts. One run each, and no reader had a gap in any.

| Machine | Timeout | Duration | Takeovers |
|---|---|---|---|
| Quiet | 1 ms | 20 s | 0 |
| Quiet | 2 ms | 20 s | 0 |
| Quiet | 3 ms | 30 s | 0 |
| Busy, load 60 to 120 | 1 ms | 30 s | 6 |
| Busy, load 60 to 120 | 3 ms | 30 s | 1 |

With 3 ms, 15 crashes at 2M/s on the quiet machine had the other hosts live after 3.7 ms at the median and 4.1 ms at worst. So 3 ms
is the default. It grows with `max_age`: at first to three times that, [which was wrong](full-scale.md#continuation-made-its-failover-slower), and now to a quarter. A displaced publisher quadruples
its timeout for 10 s, which took 20 simulated stalls of 8 ms from 10 takeovers to 1.

## What failed: a constant 10M updates/s

Shortened runs of `failover-50` passed on a busy development machine, and the full one failed on the quiet machine.

| Commit | Scenario | Violations | Other hosts live, median |
|---|---|---|---|
| 1b29ebe | `failover-50` | 122 | 13.6 ms |
| 1b29ebe | `handover-50` | 103 | 9.2 ms |
| e17f07c, CPUs contended for 68 s in total | `failover-50` | 176 | 505 ms |
| e17f07c, CPUs contended for 22 s in total | `handover-50` | 179 | 1,260 ms |

The development machine shows the same symptoms at 15M/s. There the standby's one thread is saturated, so a restarted standby
has not caught up when the next crash comes a second later. Its private table took 22% of that thread, the admission 13%,
retaining the feed 8% and the comparison 7%. That this is also the cause on the quiet machine is an inference.

Four changes followed. They were not measured separately, because the machine's load varied more than their effect:

- While feed and stream are far apart, the table waits, and later follows from the retained feed or a copy of the segment.
- The comparison is sampled meanwhile.
- The feed may take twice as long as the stream's last pass, since only the stream can be repaired.
- The feed thread's queue has 128 messages instead of 16.

With them, 1 of 3 runs at 15M/s passed on the busy machine. docs/performance.md has the current figures for 10M/s.
