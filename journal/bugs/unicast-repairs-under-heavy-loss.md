# With unicast, heavy loss and one slow host stopped the repairs of all

**Found by** running 15 faults in pairs in `TimedCluster`, and comparing each pair's time live with the product of its two faults' own.

**Symptom.** At 20% loss on every host, beside one host that stalled or had a slow link, healthy hosts made no progress for over 500 ms, and some took snapshots.

| Cause | Fix | Test |
|---|---|---|
| The time for which a batch waited behind a lost one counted as a queue on the host's link. A repair's timeout then was 19 ms for a round trip of 80 µs | That time counts as local, like the time in the socket | `UnicastAtTwentyPercentLoss` |
| Every answer of a server extended the deadlines of all requests to it, so a lost request for the first hole waited for as long as later holes appeared | Only requests for higher items wait, since a server sends in ascending order | `RequesterTest.RepeatsALostRequestWhileItsServerAnswersLaterOnes` |
| If all servers stalled together and the first to resume refused a hole, the others still counted as failed, and the host took a snapshot | A refusal ends those failures. One more timeout restores each | `RefusedRepairs.OfARootThatRepairsLaterHolesCostNoSnapshot` |

The last test needed a third stalled server, because that one now repaired every hole before the root could refuse any. It then had 8 snapshots without the third fix.

Ten hosts, 2M updates/s, a `max_age` of 2 ms and 800 ms each. Cells are the time in which all healthy hosts were live, and their largest lag.

| Faults | Before | The first fix alone | The second alone | Both |
|---|---|---|---|---|
| 10% loss | 98%, 3.5 ms | 99.8%, 2.6 ms | 99%, 3.5 ms | 99.8%, 2.6 ms |
| With a half-stalled host | 83%, 6.5 ms | 98%, 2.7 ms | 73%, 7.0 ms | 99%, 2.6 ms |
| 20% loss | 34%, 9.6 ms | 97%, 3.1 ms | 44%, 6.6 ms | 97%, 3.2 ms |
| With a half-stalled host | 1%, 389 ms | 6%, 27 ms | 2%, 90 ms | 39%, 6.5 ms |
| With a host behind 8 ms of delay | 0%, 669 ms | 8%, 59 ms | 0%, 560 ms | 20%, 52 ms |

**What stays.** At 20% loss half of all samples fail, so the rotation cannot tell a slow host from the others and keeps it. Hosts then lag by its delay, without a gap.
The host behind the slow link itself does not catch up, [for the same reason as with multicast](narrow-link-snapshot.md).

With multicast, no pair cost more than its parts, except that a recovery host with a slow or narrow link lowers the time live at 20% loss from 100% to 74 to 82%.
