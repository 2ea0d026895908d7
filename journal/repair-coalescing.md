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
