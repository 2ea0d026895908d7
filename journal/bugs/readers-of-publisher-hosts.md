# Readers on a publisher's host miss the failover deadline (open)

**Found by** a model-run reading of the limits of [P5](../../docs/guarantees.md#p5-failover-within-500-ms). Readers on other hosts are live within 500 ms in both cases.

| Fault | Readers on that host | Cause |
|---|---|---|
| The writer is frozen | Wait 1 to 2 s for the watchdog, and for good without a supervisor | A segment has one writing process, and a frozen one can resume inside a write |
| Only the link between the publishers fails, and there is no other recovery host | Those of one publisher are blind until it returns | The other hosts report that the stream advances, so the standby does not take over, and it can reach no server |

**Why it is open.** A shorter watchdog kills healthy writers on a machine that stalls. A standby that took over for its own readers would compete for the other hosts. A third recovery host avoids the second case.

**Test.** Expected to fail: `PublishersOwnReader.*`.
