# A new unicast host misses live data until the other hosts have reloaded (open)

**Found by** a model-run reading of [the rotation](../relay-rotation.md#room-for-more).

**Symptom.** A listed host that starts before every forwarder has reloaded lacks those forwarders' shards. Where the parity does not cover them, it gets the updates only by repair, and so late.

**Cause.** Each forwarder takes its destinations from its own file. The publisher's samples show that a forwarder reaches some host, not every host.

**Why it is open.** A forwarder must not send to an address that only a datagram names. [The documented order](../../docs/operations.md#adding-or-removing-a-host) starts the new host last, so this takes a reload that was skipped or refused.
Excluding forwarders with another host list from the rotation would fix it, and needs a digest of that list in the wire format. That was not tried.

**Test.** Expected to fail: `PartialReload.NewHostGetsTheLiveStreamBeforeEveryForwarderHasReloaded`, in which 11 of 16 hosts have the old file. With 7, the host missed nothing at that test's low rate.
