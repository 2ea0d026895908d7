# A remote site stayed with a gateway that could not help it

**Found by** independent model-run tests.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `core-one-way-link-fault-blinds-site.py` | The active remote gateway could not send on the link. Its site was blind for 1 s, and for good with three home gateways | Announcements still arrived, so each source was tried in turn, and the first one's penalty ended before the last one's began | Each remote gateway probes every home gateway. One that has not replied for 200 ms and a round trip is unusable |
| `core-home-gateway-new-segment-gives-site-gap.py` | A home gateway restarted at once with an empty segment, and the whole remote site had a gap | The selected source is the only server, so its refusal ended the repair | A refusal changes the source if another has the epoch and a ring that is large enough. The requester waits 5 ms for that |
| `core-snapshot-never-leaves-faulty-home-gateway.py` | A path dropped large datagrams, and a starting site was blind for good | Only a synchronized gateway judged its source | Less than 64 kB of a transfer in 500 ms and three round trips changes the source |
| `core-site-follows-gateway-of-dead-epoch.py` | In a split home site, the publisher with the higher epoch stopped. The remote site stayed blind | Only the selected source heard of that epoch, so the other publisher never moved above it | The probes name the epoch once it has been silent for 200 ms, to a source whose stream advances |

**Rejected.** The epoch in every probe: the publishers of a split site would displace each other without end. Failing a source that refuses: if the other then died, the site would have none for 1 s.
It is only put last. Any new item as progress: a path that drops large datagrams still passes the answers to probes.

**Cost.** 50 probes a second from each remote gateway to each home gateway, while the site takes the stream. A hole that no gateway has costs about two more round trips for each gateway before the snapshot.

**Test.** `DegradedLinkSource.RemoteGatewayThatCannotSendIsReplaced`, `DegradedLinkSource.IsReplacedIfItRefusesAHoleThatAnotherHas`, `DegradedLinkSource.IsReplacedIfItsPathDropsTheChunksOfASnapshot`, `SplitHomeSite.*`.
