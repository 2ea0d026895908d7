# A second site

**Problem.** With a second site 35 ms away, half of the plain hosts at the publishers' site took their data from the far relay: 72 ms instead of 2. The link carried three copies out and two back, and the rotation would have made that one for each far host.

## No state machine knows about sites

| Option | Verdict |
|---|---|
| A site test in each choice of a forwarder, reporter, peer, witness, server and quorum | A dozen places, each of which can be forgotten, and one transport for all |
| The publisher sends the link's copy | One hop less, but a stream more on the link that already limits the cluster, and a narrow link would reach its sender |
| The far site republishes the stream, with a feed handler and its own epochs | No new code, but other sequences, and a gap at home becomes a feed gap there |
| **Chosen: three small clusters** | The home site, the link and the remote site each have a view of the file |

A view is a `ClusterConfig` with fewer hosts. In a remote site's view its gateways are the publishers. A gateway is a `Receiver`, a `Sender` and a `RecoveryServer` on one segment, each with its own view.
The sender needed to lose two assumptions: that its segment is the origin, and that origin times are on its clock. The envelope's site field stays 0, since ports and views already separate the traffic.

## Failover without an election

Two gateways that send at once send the same updates with the same numbers. So a wrong decision costs bandwidth only, and the rule can be short: take the stream from an active gateway of the same site if there is one, and else from the home site.
The announcements that a recovery server already makes tell who is alive, and how current.

A cold standby would take a snapshot over the link, and could then repair nothing for its site, so every reader would have a gap. It therefore takes the stream from the active gateway, as if that were the other end of a link.

The one state that two gateways cannot share is the rotation's batch number, which hosts expect to rise within an epoch. Numbers from the wall clock or from the origin time were considered, and each has a case in which the new sender stays below the old one for good.
A receipt now says how far its host has counted, and a sender that is behind jumps past that.

## Ages

A probe proves only that the answer came after it was sent, so a remote price appears a round trip old. No measurement can do better, because a link of 0 and 70 ms looks like one of 35 and 35. `min_link_delay` is the operator's statement, like `feed.path_delay`.

## The link

A loss on the link holds back the whole site for a round trip, and at 0.1% there are 13 to 65 each second. So the link has the rotation's fragments, all sent to one host: a batch each millisecond, with one parity shard for up to eight.
The datagrams inside are 9,000 bytes whatever the MTU, which saves about as much as the fragments' headers cost. The link was not measured without parity.

Repairs first used the rules of a LAN, with a window of 16 MB instead of 2. `SiteLink` in `TimedCluster` has the design's bytes, 35 ms each way and a link of 250 MB/s. One run each, which is deterministic:

| From the fault's end until a remote host is live, ms | LAN rules | Now |
|---|---|---|
| A cut of 1 s, which the rings cover | 870 | 210 |
| A cut of 2 s | 270 | 210 |
| 10 MB/s for 1 s | 980 | 220 |
| 10% loss for 1 s | 380 | 570 |
| From its start: a home gateway fails in a burst | 370 | 380 |
| From its start: the active remote gateway fails in a burst | 360 | 360 |

The catch-up schedule counts only time with progress, and on a long link most time has none: each overflow of the link's queue cost a timeout of 250 ms. With real daemons on a busy machine, the site stayed blind for seconds.
Four changes were measured together: a hole older than 700 ms gets a snapshot, the repairs are paced at 200 MB/s, the window never falls below 512 kB, and a standby lets the first gateway go first when the link returns.
The price is a gap after a cut of 0.7 to 1.5 s, which repairs could have closed.

A subscription first lasted 1 s, so the link carried two copies for that long after a remote gateway died: 1.43 times the stream in `two-sites`. It now lasts 200 ms if the site has a standby.

## Results

An otherwise idle machine of 32 cores, at 28da3ee. Three runs each, with no violation. In `two-sites` each of the four gateways dies in a burst.

| Scenario | Measure | Runs |
|---|---|---|
| `two-sites`, 35 ms | Gaps at either site | 0; 0; 0 |
| | Link's bytes, in streams | 1.15; 1.12; 1.07 |
| | Worst remote reader's p50, ms | 38.3; 37.9; 38.1 |
| | Its p99.9, which is a failover, ms | 677; 408; 911 |
| | Least share of the time live | 0.83; 0.87; 0.82 |
| `two-sites`, 7 ms | Gaps at either site | 0; 0; 0 |
| | Link's bytes, in streams | 1.12; 1.09; 1.09 |
| | Worst remote reader's p50, ms | 9.8; 9.4; 9.4 |
| | Its p99.9, ms | 258; 412; 451 |
| `two-sites-link-faults` | Longest time from a fault's end to live, ms | 764; 653; 782 |
| | Publisher's rate, faulted over baseline | 1.00; 1.00; 1.00 |
| | Its latency, likewise | 0.93; 0.96; 0.93 |
| | The same ratio between baseline intervals | 1.09; 1.39; 1.05 |
| | Gaps at the home site | 0; 0; 0 |

The home readers' latency was not compared by interval. Their worst p50 was 38 to 43 µs with link faults, and 38 to 49 µs without. [The time tables](time-tables.md#two-sites) have the run on separate machines.

A failover takes 100 ms and three round trips at best. A subscription that names a sequence, from which the new source sends its ring, would save one of them.
