# Misses of the recovery and failover deadlines in audits

**Found by** the [audit](../audit.md): seeds 1601 and 1641, and findings 11 and C.

**Symptom.** Readers were live after 1,009 to 1,240 ms instead of 1 s, several times after both publishers had restarted, and after 562 and 666 ms instead of 500.

**Trace.** The records are gone, and the seeds now draw other faults. These runs had four CPUs each, at a load average of 60 or more:

| Run | Episodes | Longest recovery, ms | Longest failover, ms | Violations |
|---|---|---|---|---|
| `mistakes`, seed 1641, linked, rewind, mirror | 36 | 477 | 628 | 0 |
| `small` with the default timeout: both publishers killed or wiped, wipes and handovers of the active one | 15 | 1,226 | 242 | 0 |
| `small`, whose `takeover_timeout` is 500 ms: the same, with restarts and reboots | 29 | 3,861 | 560 | 62 |

After a restart of both publishers, the first became active 0.28 to 0.39 s after its start with the default timeout. With 500 ms, five such episodes took 3.0 to 3.9 s, over that profile's limit of 3 s.
Both are six to eight election timeouts, so the [election's waits](../../docs/architecture.md#election) take over a third of the second by default, and all of it from a `takeover_timeout` of about 130 ms on.
The 1,226 ms were not attributed to an episode.

**Fix.** The waits let a publisher that has followed the stream go first, however long it stalls. A standby that has seen no epoch advance now says so in its probes to the other publishers.
If all of them have, none can be that publisher, and the waits count in 50 ms instead of `takeover_timeout`.

**Second fix.** If only one publisher returns, it cannot tell a dead one from a stalled one, so it waits one `takeover_timeout`. The further waits only order the candidates, and are now multiples of 50 ms at any timeout.
A standby that is stalled for longer than those can lose to a restarted publisher with a feed gap, and then replaces it.

**Open.** That one wait exceeds the second at a `takeover_timeout` of about 1 s; `LongTakeoverTimeout.OneRestartedPublisherMakesReadersLiveWithinASecond` is expected to fail, with 2 s.
The silence itself takes up to half a `takeover_timeout` to measure. The misses with the default
timeout were not traced. The profile `sleeping`, of seed 1601, needs eight idle cores and was not run.

**Test.** `RestartedPublishers.ReadersAreLiveWithinASecondAtALongTakeoverTimeout` and `OneOfThemMakesReadersLiveWithinASecond` failed before. tests/audit/test_restart_of_both_publishers.py has a fault of the third run that missed the limit.
