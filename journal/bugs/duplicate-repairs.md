# One slow host made all others blind with duplicate repairs

**Found by** an independent model-run test: `limits/one_slow_host_blinds_all_by_duplicate_repairs.py`.

**Symptom.** One host's requests were 150 ms late, and it lost 100 ms of the stream. The publisher's host sent 8 to 10 MB for that hole of 166 kB, and a healthy host was not live for 1.4 to 1.8 s.
With unicast, after an outage of the publisher's link, each of the root's three children took the hole three times.

**Cause.** Both requesters took a timeout for a loss, and repeated the whole request about every 3 ms. The answer only waited in a queue, or the request was still on its way.

**Fix.** Silence alone repeats no request of over 4 kB. It sends a probe for one item, which passes the same queues as the answer.

| Requester | The probe asks for | The rest is requested again when |
|---|---|---|
| Multicast | The last missing item | That arrives, a later request is answered, or a full queue drops live data |
| Unicast and the sites' link | The first missing item: from a server that has timed out, and after two timeouts in a row from all | A probe brings a missing item |

A server never multicasts the answer to a probe, since the host may lack the repair group. That answer is no progress of its server either, whose path may drop every larger datagram.

**What failed.**

- A backoff alone still sends the hole once for each doubling. A probe for the first item cannot be told from the start of the late answer, which would then cause a repeat for each of its parts.
- With unicast, one state for all servers was not enough: any late block ended it, and the root sent 18 MB for a hole of 2.2 MB that three hosts needed. With a state for each server it sends 7.1 MB.
- The first version still let a probe's answer prolong the status "queued", so a snapshot stayed with a server that dropped large datagrams, in 7 of 10 starts (`multicast-host-never-leaves-faulty-server.py`).
  Each probe also shortens the last datagram until that passes, so the end of an answer is no progress either (`ServersWithALowerMtu.AreLeftInASnapshot`).
- The repeat after a probe was hedged like any other, which made 3.5 copies in 7 of 88 further seeds. It now goes only to the server that answered.
- Probes after every timeout cost too many round trips where data is really lost. `NarrowLinkWithBursts` needed a third snapshot, and `SiteLink.RecoversFromANarrowLink` took 510 ms. The two other proofs of a loss restored both.

**Cost.** One more round trip if a request of over 4 kB, or all of its answer, is lost and nothing follows it. With a round trip of 300 ms and a peer whose cookie was unknown, one of 100 seeds needed 1,006 ms.

**Test.** `SlowRequests.*` and `PublisherOutage.StartsNoDirectSends`, in `tests/simulation/recovery_load_test.cpp`. The script's hole now costs 190 kB.
