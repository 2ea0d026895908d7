# Recovery from heavy loss collapsed on a busy machine

**Found by** the scenarios `loss-20-percent` and `nak-storm` ([fast-repair.md](../fast-repair.md)).

**Symptom.** The first was live for 78% of its worst run. The second had an amplification of 9 to 98 in four of seven runs under load.

**Trace.** At a load average of 40, `loss-20-percent` sent hardly any redundant copies, each host left its server 35 to 72 times and took 2 or 3 further snapshots, and one of three
runs had `unjustified_blind`. `TimedCluster` showed the same once every thread but the publishing one was paused at random. It had seven faults of logic:

| Cause | Fix | Test of `RecoveryUnderStalls` |
|---|---|---|
| The age of live data counted as a queue on the link, also if the sender was late. That suppressed loss reports and started the pacing | Live data states the sender's delay, which hosts subtract | `TakesNoBacklogOfTheSenderForAnOverrunLink` |
| A sender in a burst has no room for copies. The policy took the loss for their failure, and waited 0.5, 2 and 8 s | Reports after an omitted copy do not count | `KeepsRedundantCopiesAfterABurstThatLeftNoRoomForThem` |
| One passing delay of one host ended the copies for 0.5 s or more | After the links have carried them for 80 ms, the first one costs 50 ms | `KeepsRedundantCopiesAfterAPassingDelayOfOneHost` |
| A host that missed 20 ms, as when its socket overflows, reported that as a rise of the loss. That ended the copies for all hosts | A loss that is mostly one hole is not reported | `KeepsRedundantCopiesAfterAnOutageOfOneHost` |
| A root that was preempted for 9 ms was asked last for 500 ms. The other servers have only what precedes their own first hole | A repair from the root ends its failure | `ReturnsToARootThatWasPreempted` |
| After 15 ms without live data, the root's status made each plain host request the sender's whole backlog | Such a host waits 60 ms | `RequestsNoBacklogOfAPreemptedSender` |
| Paced repairs went before chunks, and under steady loss never ended. One host requested no chunk for 2 s | Only a hole that is a sixteenth of the window old goes first | None; it showed in one run of a variant |

`TimedCluster` with 10M/s bursts and pauses of 15 ms on average, two seeds each, with all fixes but that for a host's outage:

| Loss | Threads run, % | Measure | Before | After |
|---|---|---|---|---|
| 20% | 95 | Time with copies, % | 16, 16 | 99, 99 |
| 20% | 70 | Median lag, ms | 16, 19 | 7, 9 |
| 20% | 70 | Snapshots | 2, 0 | 0, 0 |
| 20% | 40 | Median lag, ms | 56, 52 | 34, 34 |
| 20% | 40 | Snapshots | 5, 6 | 1, 2 |
| Shared outages | 95 | Amplification | 3.4, 6.1 | 2.4, 1.8 |
| Shared outages | 70 | Amplification | 4.5, 5.0 | 3.4, 1.8 |
| Shared outages | 40 | Amplification | 5.7, 6.2 | 2.0, 6.8 |

The root's return alone gave a median lag of 10 and 12 ms at 70%. Hedging bulk requests, and leaving a pending server at once, gained nothing more.

**The scenarios themselves**, unpinned on 18 shared CPUs at a load average of 46 to 95, one run each. A spinning thread got 0.3 to 0.7 of a core.

| Scenario | Change | Time live, % | Gaps | Remote p99.9, s | Recovery bytes sent, MB |
|---|---|---|---|---|---|
| `loss-20-percent` | None | 0 | 16 | 0.62 | 617 |
| `loss-20-percent` | A loss of 0.001% | 0.8 | 0 | 0.05 | 0.6 |
| `loss-20-percent` | A `max_age` of 100 ms | 76 | 1 | 0.22 | 540 |
| `nak-storm` | None | 0 | 329 | 2.3 | 2,300 |
| `nak-storm` | No outage | 0 | 253 | 3.0 | 14,900 |

So the time live is lost without any fault. A sender that waits for a CPU fills each send, which leaves no room for copies: it sent 368 MB against 352. Each round of repairs then waits for
a CPU at the server and at the host, and a burst passes the reorder window meanwhile. `nak-storm`'s amplification divides by the injected 6 MB, while its sender was lapped five times
and its hosts missed 15 to 23M of 32M updates.

The run without an outage showed a fault of logic, which is fixed: [nine hosts never recovered](window-passed-snapshot.md), and seven of them requested repairs without end. In one run of each form
afterwards, at a load of 90, every host reached the last update, and the servers sent under 1 GB.

**What stays open.** On an overloaded machine both scenarios still have gaps and blind readers, which only more CPU time would prevent.
`KeepsHostsAsLiveAtTwentyPercentLossAsWithoutOnAnOverloadedMachine` is expected to fail.

**Cost.** Seven bits of the live header. A plain host whose live data stops follows the root's statuses 45 ms later. A link that fails under the copies only after 80 ms is overloaded once more.
