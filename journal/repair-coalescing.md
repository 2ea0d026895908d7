# Repairing a shared loss once

**Problem (F2).** A 2 ms outage at 10M updates/s loses 800 kB on each of 60 hosts, recovery hosts included. Unicast repair is
60 times the loss, and the target is at most 3.

Worked through for two recovery hosts that shared the loss, before writing code:

| Rule | Bytes sent over bytes lost |
|---|---|
| The root unicasts to both; each then multicasts to its clients | 4 |
| The root multicasts once it has two requests within a delay | 1 at best. With scheduling jitter, one unicast, one secondary multicast and one root multicast: 3. The delay is also added to every single-host loss. |
| A secondary forwards a "shared" hint to the root | 1, for one more message type and one more hop |
| Chosen: a recovery host's request is always multicast, and secondaries watch the repair group and drop the requests that it answers | 1, with no delay |

The chosen rule costs a multicast when a recovery host alone loses data. There are few such hosts, and the bytes are charged to
that host's budget; beyond it they are unicast. In the simulation (`Recovery.LossOfAllHostsIsRepairedOnce`, 16 hosts) the ratio is
below 1.25, headers included, and the root gets at most one request from each other recovery host.

For plain hosts the first request is answered by unicast at once, and an overlapping request from a second host within 10 ms turns
the range into a multicast.

A multicast can cross a request. Ignoring requests for a fixed time afterwards is too short for a host that was descheduled, or too
long for one that really lost the repair. So requests carry an attempt number: a first attempt is ignored for 20 ms after a
multicast, and a retry for half a timeout.

Snapshots use the same scheduler, with instrument ids in place of sequences. After a failover, 60 unicast snapshots of 4.5 MB would
take 270 ms at the total budget; one multicast takes 5 ms.

**Wrong guess.** Hosts preferred any server but the root. After a failover in a cluster with two publishers, that is the dead
publisher's host, which has no writer and answers "pending". It cost 15 to 50 ms of the outage. The old root is now avoided for 500 ms.

## Multicast against unicast, with real processes

Commit 5b9d178 sends every repair by unicast. `nak-storm-20-hosts`, median and range of three alternating runs on a quiet 32-vCPU
machine, with no violation in any:

| | Multicast | Unicast |
|---|---|---|
| `repair_amplification` | 1.09 (1.08-1.09) | 19.0 (18.9-19.9) |
| Outage's end to live, p50 | 3.0 ms (2.8-3.1) | 13.9 ms (12.7-15.5) |
| The same, worst | 6.8 ms (5.6-7.5) | 29.9 ms (27.7-54.3) |

Unicast is bound by the servers' byte budgets, and grows with the host count. The 0.09 is mostly replies to clock probes.

## Hosts that are behind

With 60 hosts on 32 cores, receivers fall 20 to 130 ms behind in a burst, and `nak-storm` had an amplification of 3.5 to 5 on a
busy machine. The simulation never showed it, because it drains every queue in each step. The suspects were late first requests,
which miss the 20 ms, and full socket buffers. Both were wrong: one run had 5.0 with only 4 buffer drops. The counters showed two
other causes, and in both a message overtook live data that still waited in the host's socket.

| Evidence | Cause | Fix | Amplification after it, busy machine |
|---|---|---|---|
| 107 more snapshots than hosts | A multicast repair was further ahead of the host than its reorder window, 52 ms. The host took that for a loss that it could not hold, and asked for a snapshot | A host whose live socket has not been empty for 1 ms reads the repair group only while it has a hole | 1.19, 2.71, 1.78, 2.82 |
| 843,000 more missed updates than the outages explain, no buffer drop, 29 MB of unicast that arrived as duplicates | After a preemption of 15 ms, a server's status counted as a heartbeat, and the host requested its whole backlog | The 15 ms of silence end when the live socket was last found empty, not at the present | |

The first fix also stopped draining the live socket before each request, which probably made the second cause more frequent. On a quiet
machine the two together took 1.17 (1.08-2.02) to 1.08 (1.07-1.10). A run that overlapped several compilers had 13,850 buffer drops and
5.4: that loss is real, differs by host, and is not in the ratio's denominator.

## 60 hosts on 32 cores

The outage's end to live was 95 ms (90-110) with 60 hosts. The repair was not slow: the emulation was 24 ms behind in the median of a burst,
and caught up only after it. First the sender was saturated by the bridge. With smaller records, the receivers were: after an outage they
passed the rest of the burst through their reorder windows, on 24 cores. Half-length runs of `nak-storm`, three alternating rounds on the
development machine:

| Build, each including those above | Outage's end to live, p50, ms | Worst, ms | Readers' gaps |
|---|---|---|---|
| Before | 81 (28-96) | 146 (96-160) | 118 (55-140) |
| [24-byte records](wire-records.md) (8f7eae4) | 22 (13-27) | 133 (87-141) | 42 (32-56) |
| [Held updates first](network-throughput.md#one-stall-endless-snapshots) (2f48a84) | 9.8 (9.5-11.3) | 57 (48-77) | 6 (2-35) |
| Vector codec and a faster segment writer (0cadb11) | 7.8 (7.3-9.5) | 29 (25-35) | 0 |

The whole scenario on a second, quiet machine gives 11 ms (8.6-13.2, six runs). Memory bandwidth was suspected, wrongly: 28 threads stream
143 GB/s, and 59 rings take 40. In a traced run with a p50 of 6.7 ms, the median host saw the hole 0.3 ms after the first recovery host, had
the first repair at 1.2 ms and the last at 3.5, and had written its held updates at 4.5. The repair is nine sends through the bridge. The rest
is the backlog in the socket, and readers that wait for a CPU.

The publisher's latency ratio there is 0.98 to 1.35 in those six runs. It compares a p90 of a few hundred nanoseconds, and the same ratio
between two sets of intervals without a fault is 1.08 to 1.24. The publishing thread takes no part in a repair, so two controls without any
network fault were run, four half-length runs each:

| In the compared intervals | Ratio |
|---|---|
| Nothing | 0.92, 0.93, 1.00, 1.05 |
| The other hosts' readers spin for 20 µs in each callback, which only occupies other vCPUs | 1.00, 1.07, 1.16, 1.17 |

So load on other vCPUs alone can exceed 1.05, and catching up after an outage is such load. The ranges overlap, so this does not
exclude a smaller effect of the repair itself. Only a publisher with a machine of its own could.

## A failover's snapshot, when CPUs are short

A shortened `full-scale` was traced once. After the takeover, the median host followed the new epoch at 4 ms, and the snapshot was built at 5. But the
host had it only at 74 ms, had installed it at 80 (the last host at 134), and had caught up at 112 (145). A host spent about 14 ms of CPU time on all that.
The transfer is 70 sends through the bridge, by an unpinned server that competes with 1,260 processes. Making the build or the install cheaper would
therefore gain little. A difference would not be much smaller either: the restarted publisher needs every entry, and shares the multicast.

## A large snapshot was sent twice

Copying 1.5M entries takes a server 17 to 30 ms, which exceeds two request timeouts. The host moved on to the root, and both sent
170 MB. Before it copies 50,000 entries or more, a server now answers "pending" with the count, and the host waits 60 ns for each.
