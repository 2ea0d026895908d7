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

## A shaper that does not slow the sender

**Problem.** A review found a host at 1.05 times the stream never live again, while the scenarios passed. `tc tbf` ran on the sender's core. With readers on the
unlimited hosts of `two-narrow-links`, those were live for 61% of the time, and blind for 96 ms. The slowed sender also made larger batches, whose saved headers gave
the narrow link more spare rate.

Since ddb03b9 the limit runs in `furlong_impairment`, and those hosts are live for 99.9%. The stream then takes 54 to 58 MB/s, depending on how fast the machine sends, so the
fixed 57.75 MB/s was 1.01 to 1.04 times the stream. The scenarios now measure the stream for a second, and apply the factor to that. Against the fixed rate, that is lighter.
At the fixed rate the host did not recover within the run, before or after the changes in the table below.

With that shaper, the servers sent 160 MB of repairs for 28 MB of loss, and the host at 1.05 times started three snapshots.

## Four causes of never being live

`TimedCluster` at 1.05 times the stream's mean. "Bursts" exceed the link for 60 ms of each second, as the repeated opening does. Each row includes those above it.
A cell is the time until first live in ms, and with bursts also the share of the time live after that. The spare rate allows about 0.55. "Never" is within 3 s, or 4 s with bursts.

| Change (4fbc70b) | Even, queue of 0.2 ms | Uneven, 50 ms | Bursts, 2 ms | Bursts, 5 ms | Bursts, 50 ms |
|---|---|---|---|---|---|
| Before | never | never | never | never | 3,028; 0.61 |
| A paced host waits 100 ms longer for a silent server | 1,822 | never | 1,449; 0.12 | never | 3,028; 0.61 |
| Holes that build up behind a queue start the pacing too | | 1,775 | never | never | never |
| Paced repairs go before chunks, and extend the reorder window | | 1,775 | 1,443; 0.55 | 1,423; 0.55 | never |
| The window is large enough to repair all holes in 200 ms; a refusal restarts a snapshot | 1,822 | 1,775 | 1,443; 0.55 | 1,429; 0.55 | 1,415; 0.56 |

1. A full queue dropped every chunk for the length of a burst. The host took the server for dead, and discarded what it had.
2. Only a large request that was mostly lost counted as an overrun. A deep queue delivers most of it, and a burst leaves thousands of small holes instead.
3. Chunks displaced live data, and the resulting holes left the servers' rings before the snapshot was complete. Pacing alone made that worse.
4. Behind a deep queue, a window that starts at one datagram needs too many round trips. The host then ignored the servers' refusals, since it was taking a snapshot.

With real processes, three of 14 runs of these variants then started again at about the 2.3 s that the window's extension lasted. It now lasts 4.4 s, and none of nine later runs stayed blind.

**Wrong guesses.** Sixteen small, evenly spaced requests in each round trip, instead of two, were expected to lose less at a nearly full queue. They changed neither the simulation
nor four real runs (first live after 2.1 to 2.3 s, against 1.9 to 2.2). Repairing within 100 ms instead of 200 was worse: 2.2 to over 4.5 s.

**What remains is the link.** In a traced run of `two-narrow-links`, the link at 1.05 times was full from the outage's end until the host was live, and carried 1,354 duplicate updates.
Each opening takes it half a second to make up for, so the scenario's 41.7% needs the snapshot to be complete before the second opening. The stream grew by 1.4% after its measurement, which is over a quarter of the spare rate.
Only fewer bytes would help: a snapshot entry has 104. In simulation, a queue of 0.2 ms at 1.05 times still never recovers if the rate also swings by 40% each millisecond.

## Fewer bytes

At 0900c26, one run of `two-narrow-links` was live for 34% of the time and recovered in 2.4 s; with the fixed links, 20%. Two encodings halve what exceeds the steady stream.

**The opening.** Its statuses and definitions took 48 bytes, for a payload of 1 and 8. An extended record now carries such a payload in place of its source time, and the time as an offset of 46 bits in
place of the extension's index. Putting the payload into those 46 bits was the first idea, but they hold only five characters. The opening no longer exceeds the links: the host at 1.05 times had 60 holes instead of 7,146.
This also takes 1.9 MB/s off the scenario's stream, so the fixed 57.75 MB/s is now about 1.06 times it. The links of `two-narrow-links` shrink with the stream. Symbols of over 8 bytes gain only for their statuses.

**The snapshot.** The first three sizes are estimates for the generated feed.

| Encoding of an entry | Bytes | Why not, or why |
|---|---|---|
| Variable-length differences of each field | 44 | A branch for each byte, and code for each field |
| Each word's XOR with the previous entry, without leading zeros | 55 | Two sizes in one word, and symbols that differ at their end, gain little |
| Chosen: a mask of the bytes that differ from the previous entry, and those bytes | 48 | It knows no field. At worst it adds 13 bytes |
| zstd for each chunk | | Not built. A datagram is too short for its tables, and every receiver would link it |

A chunk still decodes by itself. `TimedCluster`'s entries were nearly equal, and would have made its tests of narrow links several times lighter. Every field is now random, with symbols of 24 bytes.
Behind a queue of 1 ms such a host is live after 338 ms at 1.2 times and 1,349 ms at 1.05, against 427 and 1,717 before. That is the snapshot's gain by itself, for the least favourable data.

Real processes at 5cc37dd, on a 32-vCPU machine of their own, with no violation. `two-fixed-links` is ff4d157's scenario with the shaper off the sender's core.

| Scenario | Measure | Runs | Median | Target |
|---|---|---|---|---|
| `two-narrow-links` | Live again at 1.2 times, ms | 231, 247, 211, 212, 235 | 231 | 1,000 |
| `two-narrow-links` | Live again at 1.05 times, ms | 1,063, 1,277, 2,496, 956, 1,253 | 1,253 | 3,000 |
| `two-narrow-links` | Time live at 1.05 times, % | 73.9, 70.4, 50.1, 75.7, 70.8 | 70.8 | 41.7 |
| `two-fixed-links` | Live again at 66 MB/s, ms | 198, 185, 195, 248 | 197 | 1,000 |
| `two-fixed-links` | Live again at 57.75 MB/s, ms | 598, 590, 718, 2,129 | 658 | 3,000 |
| `two-fixed-links` | Time live at 57.75 MB/s, % | 70.4, 81.8, 79.7, 56.2 | 75.0 | 41.7 |

The two slow runs were not traced. A faster sender makes smaller batches, whose headers take part of the spare rate. On a machine with a load average of 44, the sender stalled for 4 ms many times a second.
Each stall takes a link at 1.05 times 80 ms to make up for, and its host was live for only 26 and 29% of two runs.
