# Recovery over a link with little spare rate

**Problem.** Behind a link of 1.05 to 1.2 times the stream, a host never recovered from a 0.5 s outage. The server sent the 4.6 MB snapshot at 600 MB/s,
the switch dropped nearly all of it, and the reorder window overflowed before the rest had arrived.

| Option | Result |
|---|---|
| A rate in each request, which the server applies | Not built. The host must estimate the spare rate, and random loss looks like an excess |
| Leave the live group during the transfer | Not built. It needs IGMP snooping, and does nothing for unicast |
| A larger reorder window | Not built. It would take 192 MiB more on every host at all times |
| Chosen: the host limits what it has requested and not received | Arrivals clock the requests, so the server and the wire format need nothing |

The first request is unlimited, so a healthy link and a shared outage are as fast as before. At 1.05 times the transfer takes 1.7 s, while the window holds
0.26 s and a server's ring 0.5 s. So a paced host also repairs holes during the snapshot, and extends its window into memory that is otherwise not resident.

`TimedCluster`, 40,000 instruments, 2M updates/s. Before, no host was live at the end of the run, which is 1.5 s at 1.2 times and 4 s at 1.05.

| Link over stream | Queue, ms | Live after, ms | Sent before, MB | Sent, MB | Live updates lost before | Live updates lost |
|---|---|---|---|---|---|---|
| 1.2 | 0.2 | 443 | 449 | 12 | 81,380 | 5,090 |
| 1.2 | 1 | 427 | 418 | 10 | 74,120 | 1,760 |
| 1.2 | 5 | 424 | 193 | 9 | 33,530 | 980 |
| 1.2 | 50 | 794 | 77 | 43 | 11,300 | 7,640 |
| 1.05 | 0.2 | not within 4,000 | 1,234 | 48 | 210,050 | 108,380 |
| 1.05 | 1 | 1,717 | 1,109 | 10 | 206,450 | 3,740 |
| 1.05 | 5 | 1,683 | 411 | 10 | 74,420 | 1,910 |
| 1.05 | 50 | 2,845 | 112 | 52 | 19,970 | 7,730 |

**Open.** At 1.05 times, one datagram in flight already builds a queue of 21 datagrams, which is 0.45 ms. A shallower queue needs pauses between requests.

## What failed

- With a 5 ms queue a server looked silent. The host changed servers and discarded its chunks: 11 changes and 55 MB at 1.05 times. Timeouts now include the
  queue's delay, which the age of live data shows without any probe.
- "Most of a transfer is missing" first counted as an overrun. With 250 hosts on 32 busy cores it fired 5 and 9 times in two runs without one socket drop.
  A preempted server or a multicast that a host joined late looks the same. An overrun now requires lost live data.
- The age of live data includes the host's own backlog, which repairs bypass. The time since the live socket was last empty is now subtracted.

## Real processes

`narrow-link` uses `tc tbf` with a 5 ms queue. In three runs on a busy development machine, the reader was first live 312 ms (293-318) after the outage at
66 MB/s, and 798 ms (790-821) at 57.75 MB/s. Those are 1.2 and 1.05 times the stream's usual 55 MB/s. Both times are shorter than that spare rate allows, so the stream took less
during the transfer, and the simulation is the stricter test.

The scenario first had both links at once, and all remote hosts were stale together, also those without a limit. The shaper delivers single datagrams on the
sender's core, of which it took 34%, so the slowest link probably paced the sender. A switch does that work itself. The repeated opening of the generated feed, with its
48-byte records, also exceeded the links every second. `narrow-link` has one link and one opening, which is lighter. The first form is kept
as `two-narrow-links`. In one run at b470104 it had no violation, but recovery took 2.2 s and both readers were live for 37% of the time, which misses its target.
