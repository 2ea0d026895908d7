# A host on a narrow link, or under a low budget, stayed blind

**Found by** the measurements of [recovery-pacing.md](../recovery-pacing.md), which left it as a documented limit.

**Symptom.** If a snapshot took longer than the extended reorder window lasts (4.4 s at 2M updates/s by default), the host never became live.

**Cause.** A snapshot is exact at one sequence, so the host had to hold every later update until the last chunk arrived.

**Fix.** A server sends no chunk that is over half a reorder window behind its stream. It rebuilds the snapshot in place, and keeps the queued requests.
The host applies the updates that are five eighths of a window old to the entries that it has. An entry's own sequence says whether it lacks an update, so
entries of different snapshots mix. With the last chunk the host applies the rest, and installs the table only if it has the latest snapshot's checksum.
A replaced snapshot or a dead server no longer discards chunks either, so the status "snapshot unavailable" is gone.

A matrix of `TimedCluster` runs (budgets of 0.1 to 40 MB/s, links of 1.02 and 1.05 times the stream, queues of 0.2 to 50 ms, rings of 8 to 500 ms, one and
four hosts, random loss) showed three more causes:

- A snapshot below 256 kB never counted as an overrun, so it was never paced: 500 MB were sent for 0.4 MB. The losses of its attempts now add up.
- At 100 kB/s one batch took the budget for 0.64 s, in which a hole left the ring. A send now takes at most 5 ms of a budget, and repairs have a credit of two datagrams.
- The congestion window grows until the queue overflows. If the ring lasts less than twice the queue, that hole cannot be repaired. After such a refusal,
  a queue of 1 ms counts as congestion.

Two more were traced later in the same matrix:

- Behind a queue of 50 ms that outlasts the rings, each random hole needed a snapshot. That lost nothing and so was never paced, and added 6 ms to a queue that drains by 1 ms in 20.
  If a short hole is refused within two queue delays of its discovery, the snapshot now starts at one datagram and keeps the queue at 1 ms. The host is live after 0.3 s.
  Doing so at any refusal with a delay of 1 ms was tried first. A path that had become slower looks like such a queue, and 12 more of 800 random histories took over 0.8 s.
  A path that is slower by half a ring still does, so `QueueAvoidance` ends if the delay has not fallen by 1 ms in 200 ms (`SlowerPathWithSmallWindow`).
- If most hosts had such a link with a queue of 0.2 ms, a shared outage counted as 95% loss and turned on the redundant copies. The 7% that those then caused looked like their success, and
  prolonged them for ever, while the servers sent 500 MB/s of chunks that never fitted. A loss that is mostly one hole is no longer reported, and remaining loss does not prolong the copies. The hosts are live after 0.3 s.

The 72 cases with rings of 8, 65 and 500 ms, queues of 0.2, 5 and 50 ms, links of 1.05 and 1.5 times the stream, one and four hosts and random loss then all recovered, the slowest in 1.5 s.

**What stays.** A link must carry the stream's bursts. Behind a queue of 0.2 ms, a rate that swings by 40% each millisecond loses 13% of the stream without any recovery traffic. A single such host
recovered with rings of 65 and 500 ms, but not of 8 ms.

**Open.** These have only been shown in `TimedCluster`, and their tests are expected to fail:

| Test | What happens | Why it stays |
|---|---|---|
| `NarrowLinkWithRedundantCopies.RecoversWithinASecondIfTheyExceedIt` | One link with a queue of 0.2 ms carries twice the stream, but not two copies. Its host was live after 1.8 s, when they had ended | The sender has no evidence but that host's outage, which must not end the copies for all, and that queue is too short for a congestion report |
| `SlowerPathWithSmallWindow.DoesNotKeepALossyHostBlind` | 10% loss on a path that has become 5 ms slower looks like congestion, so with rings of 4 ms the snapshot proceeds at a few datagrams for each round trip. The host is never live in a second; if the path always had that delay, it is live for 60% of it | Taking the delay as the path's new minimum would also hide a standing queue, which pacing exists for |

No fix was built for these. With unicast, a host at 20% loss whose path has become 8 ms slower does not catch up either. Resetting the minimum once the window has stayed small for 200 ms was considered:
a link of 1.02 times the stream with a full queue looks the same.

**Tests.** `NarrowLinkWithSmallWindow`, `NarrowLinksOfMostHosts`, `RedundancyPolicyTest.EndsTheCopies*`, `LowBudgetWithSmallWindow`, and `ContinuedSnapshot` for moved symbols, new ids, feed gaps and user-defined kinds.
With real processes, 8,000 instruments, 500,000 updates/s, a window of 16,384 and 100 kB/s, the new host was live after 4.5 to 5.5 s in five runs, and after
0.1 s with the default budget. 0.3.0 was not live after 15 s. `recovery/snapshot_under_byte_budget_never_completes.py` still passes.

**Cost.** During a long transfer a server copies its table once in each half window, which is at most one entry for each update. A receiver has a second symbol
directory, of which about 3 MiB are resident by default. Status reason 5 is now "queued".

With wire format 6, `RecoversWithinASecondIfTheyFillIt`, in which copies fill the link exactly, takes 0.27 s instead of 1.2 s and is an ordinary test. Nothing in the
copies' policy changed, so the cause remains: at 0.95 of that link it takes 0.57 s.
