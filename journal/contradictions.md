# Where the documents of 0.3.0 contradicted each other

A model-run review found 16 such pairs. A second one compared each with today's documents and code.

| | Subject | Resolution | Shown by |
|---|---|---|---|
| 1 | A restart without a gap at 10M updates/s: 157 or 200 ms | 157 ms, the servers' rings. The 200 ms are `retained_feed_updates` alone, which is the larger of two limits | P8; docs/operations.md |
| 2 | Crash points from which a writer cannot resume | [Fixed](bugs/unresumable-crash-points.md): all but an install, which is a gap anyway | `WriterResume.*` |
| 3 | Fresh 100 ms after a reset, or once restated | Both conditions. A reset discards prices that may be wrong, so only the feed can restore them | docs/feeds.md; `AnyFeedPath.ReusedSessionStartIsStaleUntilOneReset` |
| 4 | "Never a wrong answer", against the limits of P1 and P6 | **Partly open.** The [standby's mirror](bugs/standby-mirror.md) and [a delay of a probed feed](bugs/probed-feed-delay.md) are fixed. The README lists the remaining wrong answers | `ProbedDelay.*`; `FeedClock.*WithoutProbes*` are expected to fail |
| 5 | No clock synchronization, or within 100 ms | [Fixed](bugs/decayed-feed-delay.md) for a sender that answers clock probes. **Open** for other sources, for which no rule keeps readers both safe and live | `test_wall_clock.py`; `FeedClock.DriftOfASourceWithoutProbesNeedsNoOperator` is expected to fail |
| 6 | A takeover only with a live feed, or also without one | Only with a live feed. The table's row is about a feed that stopped so recently that it still counts as live | docs/architecture.md, Election; `Failover.SilentFeedIsStaleThenBlindWithoutATakeover` |
| 7 | Whether a linked standby needs its handler's calls | It does not; the header was wrong | publisher.hpp; `LinkedFeedTest.StandbyFollowsTheStreamWithoutACallOfItsHandler` |
| 8 | A snapshot or repairs beyond the reorder window | Repairs, and a snapshot after 200 ms | docs/architecture.md, Recovery; `SmallReorderWindow.HostRepairsAnOutageThatExceedsIt`, `ReceiverTest.RepairThatStaysBeyondTheReorderWindowBecomesASnapshot` |
| 9 | Freshness while a loss is repaired | It counts as age, as P2 and 0.3.0's upgrade steps say. The header described 0.2.0 | docs/packet-loss.md; `Recovery.HostWithAnUnrepairedHoleIsLiveUntilMaxAgeAndThenStale` |
| 10 | Blind 1 s after a reader was live, or after it noticed | After it noticed, which differs only for a reader that was not polling. That one is stale at its first call, and has its second to recover from then, as P4 counts from the end of a fault | docs/client-api.md, Status; `Freshness.ReportsBlindByOneSecondAndLeavesItByItself` |
| 11 | Which calls return `kOutOfSequence` | A heartbeat ahead or of another session, a restatement behind, an arrival before a reset | feed_message.hpp; `FeedAdmissionTest.HeartbeatOfAnotherPositionNeitherVouchesNorDiscards` |
| 12 | Whether `poll_pending` stops at a new epoch | [Fixed](bugs/poll-pending-stops-early.md): it does not | `ContinuedEpoch.EachUpdateHasItsOwnEpochAndStaysFresh` |
| 13 | `describe_staleness` while live | It counts incomplete instruments; the C header was wrong | furlong.h; tests/client/subscription_test.cpp |
| 14 | The causes `kHostRecovery` and `kLate` | As docs/client-api.md said; the header was incomplete | events.hpp; `Lateness.*` |
| 15 | Whether a source time is interpreted | Only to order unsequenced publishers, and never for an age | update.hpp; `ParallelSessions.*TakesNoQuoteBack*` |
| 16 | Where the units can write | Under `/dev`, and the recorder's also in `/var/lib/furlong` | docs/install.md; deploy/systemd |
