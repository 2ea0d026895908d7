# A stalled root delays the repair of a loss that all other servers share (open)

**Found by** [the matrix of half-stalled hosts](../half-stalled-hosts.md).

**Symptom.** The recovery server on the active publisher's host runs for half of the time, and every host loses datagrams at random. Hosts are live for 98.8% of the time at 1% loss with multicast
and two other servers, and for 94% at 5% with unicast. With stalls of 100 ms, the latter is 62%. No update is lost.

**Cause.** Only the root has an update that every other server has lost, or whose copies were both lost on the way to their forwarders. Its repair waits for the stall's end.

**Why it stays.** The publisher's sender thread could answer instead, but repairs would then delay live data, which the separate server exists to prevent. With multicast, each further recovery host
divides the number of such losses by the inverse of the loss rate.

**Test.** `HalfStalledRoot.LeavesOtherHostsLiveUnderHeavyLoss` is expected to fail.
