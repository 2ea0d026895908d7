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

The outage's end to live is 95 ms (90-110) with 60 hosts, because the emulation is already 24 ms behind in the median of a burst, and
catches up only after it. The publisher's latency ratio there is 1.02 to 1.46. It is set by a p90 of about 300 ns on cores and memory that
all 60 hosts share; the publishing thread takes no part in a repair.

## Does the storm reach the publisher?

The ratio was first called noise. Runs three times as long, on a quiet machine, show that it is not only that:

| `nak-storm`, `publisher_latency_ratio` | Runs |
|---|---|
| No outage after the first (a control) | 1.03, 0.95, 0.95 |
| All outages | 1.79, 1.56, 1.01 |

The p50 moved by 0 to 29 ns. The p90 went from 340-440 ns to 345-780 ns, and the p99 from 22-26 µs to 29-31 µs. Delays of that size are
interruptions of the vCPU and not cache misses, and the p90 lies just below the share of updates that an interruption hits. The root gets
12 requests in a run of `bench/scale/sweep hosts` whether there are 4 hosts or 250, so its work is the same with 20 hosts, where the ratio
is 0.90 to 1.21 in undisturbed runs. Both point to the 57 emulated hosts that catch up on the same physical cores. One result does not
fit: with outages on the plain hosts only, which load the machine alike but never reach the root, two runs gave 1.00 and 0.99, and a third,
during which the hypervisor took much CPU time, 10.4. So the cause is not established, and the 5% is not shown for 60 hosts.

## A large snapshot was sent twice

Copying 1.5M entries takes a server 17 to 30 ms, which exceeds two request timeouts. The host moved on to the root, and both sent
170 MB. Before it copies 50,000 entries or more, a server now answers "pending" with the count, and the host waits 60 ns for each.
