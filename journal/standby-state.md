# What a standby starts its epoch from

**Problem.** P7: a failover loses no state. The starting design retained the recent feed, and applied it to the table received from
the stream.

Cases that this alone does not cover:

- A linked feed handler without sequence numbers has no position in the stream. Its definitions left the retention long ago.
- A standby that is cut off from the stream for longer than the retention has a feed gap, although it received the whole feed.
- A primary that steps down for an epoch whose publisher is already dead installs that epoch's older snapshot. It then cannot cover the
  interval, and invalidates state that it had a moment earlier.

| Option | Verdict |
|---|---|
| Retention only | Fails the three cases. Copies 40 bytes for each update forever, and replays 500,000 updates at takeover. |
| A private table only | A standby that starts mid-session never becomes whole. Merging it with the stream's table field by field fails for the volume, which needs the trades in between. |
| Chosen: a private table, with retention only while it has a gap of its own | Once the stream has passed the gap, table plus retention replace the private table, and retention stops. Takeover is one install. |

## When to take over

The stream counts as healthy when some view of it has a newer origin time and has reached the feed position that the standby had at the
previous such moment. That one test covers a dead, a hung and a lagging publisher, and needs no clock comparison. Stall time is summed
from the standby's own polls, at most a fifth of the timeout each, so that a paused standby does not take over on waking.

A standby that can send but not receive takes over, deposes a healthy primary, and then cannot answer a single snapshot request. Its
announcements would keep the old primary from returning. So a second detector ignores evidence from the active publisher's own host, and
fires after 8 timeouts. It is held back while a snapshot is making progress, and while this host's own recovery server is down, when a
new epoch would blind hosts that are still live.

A lapped sender sends no jump message. It resumes at the newest update, and the hole takes the ordinary path: a request, "unavailable",
a snapshot.

## The private table must keep up with the feed

A standby's one thread receives two feed lines and the stream, and applies every update twice. Fourteen crashes at a constant 10M
updates/s gave 16 `failover_time` violations, of up to 693 ms, and feed gaps at takeovers. Bursts of 200 ms had hidden it. The thread was
saturated, so it lagged the feed until its sockets overflowed, and a standby whose feed is old does not take over.

| Change | Share of the thread before | After |
|---|---|---|
| `StateTable::apply` takes a span, prefetches, and builds no `Record` for a price | 21% | 9% |
| The feed decoder checks prices in place, without a copy for `validate_update` | 8% | 4% |

With these and the receiver's faster decoding, which landed at the same time, the same run had no violation and lost no update. Readers
on the other hosts were live after 52 to 64 ms, and those on the crashed publisher's host after 61 to 163 ms.

Preferring the feed to the stream under overload was considered and not built: the standby would then see a stalled stream, which is
its signal to take over.

Two later runs of `failover-50` on the shared machine, at load averages of 30 to 50, lost no update:

| Commit | Median | Under 100 ms | Worst | Violations |
|---|---|---|---|---|
| a09b2e2 | 68 ms | 39 of 50 | 677 ms | 2, from one crash |
| 97a0351 | 66 ms | 42 of 50 | 268 ms | 0 |

During the 677 ms failover, the late host's receiver and a reader on another host each stopped for about 110 ms at a time. A reader never
blocks, so that points to the scheduler, but the cause was not established. In the second run every failover above 140 ms was that of the
crashed publisher's own host, which waits for a new process.

## One thread was still too little

Blaming the scheduler was at best half right. On a quiet machine, each run of 50 crashes still had some above 100 ms. On a busy one, where a vCPU
shares its core, 20 crashes gave failovers of up to 2.5 s and 21.7M lost feed updates, with no wrong price. A healthy run at 10M/s then
left the standby's own readers blind. Its thread had no idle time, at about 100 ns an update:

| Share | Work |
|---|---|
| 13 to 23% | The kernel's copies, from three sockets |
| 9 to 14% | Checksums of both feed lines, with SSE2 only |
| 9 to 19% | The private table |
| 20 to 25% | Writing the stream to the segment |

A standby that falls behind also gets slower, because a gap starts the retention and a table copy every 100 ms.

| Option | Verdict |
|---|---|
| Drop line B's duplicates before their checksum | Not built: 6% at most, and a corrupt line would count as healthy |
| Share the wire checksum, which selects the vector width at run time | Taken. It no longer shows among the 16 largest functions |
| Receive the stream on the sender thread | Not built: both threads would need the takeover state, which the simulation runs on one |
| One lock around that state | Not built: a linked handler that publishes single updates would wait for a receive pass in each call |
| Read the feed on the sender's idle core while standing by (`FeedPrefetcher`) | Taken. The protocol stays on one thread, and the active publisher still reads directly |

The two changes were measured together. With a busy machine at 10M/s, the standby's readers had a p50 of 42 ms, 69 µs and 32 ms before,
and 57, 62 and 147 µs after, in alternating runs. The main thread now takes about 57 ns an update there, and 16M/s is again too much.
`failover-50` on a quiet machine, alternating, 95e3ccb against a1c1b6d, which also has a faster receiver and start-up:

| | Median | Worst of 50 | Feed updates lost |
|---|---|---|---|
| Before | 68, 69, 71 ms | 107, 150, 185 ms | 0 |
| After | 67, 67, 66 ms | 71, 74, 72 ms | 0 |
