# 41 of 100,200 simulation seeds have a violation (open)

**Found by** six sweeps of 16,700 seeds, from 57,420,000, 59,680,000, 61,660,000, 63,660,000, 65,560,000 and 67,480,000, after the measured election and the repairs from peers. Only the safety violations are traced.
`furlong-simulate --seed N --trace` shows one.

| Rule | Count | Seeds | Circumstances |
|---|---|---|---|
| P7: live with an incomplete state, and no feed gap | 1 | 65575481 | A UDP feed with rare messages, gap updates and long events |
| P7: a stated loss is no feed gap | 1 | 67485798 | The active publisher restarts while its standby is paused |
| P1: a feed position that never existed | 1 | 67490849 | After a reset, one heartbeat with an outlier sequence starts an epoch |
| P4: not live 1 s after the faults, `packet_loss` | 29 | 61674741, 57429827, 59682195 | Three publishers. The six that were read have unicast. In 61674741 the recovery hosts stay behind, and the plain ones are live |
| P4: the same, in an old epoch | 3 | 63667795, 59683110, 67487753 | Three publishers |
| P8: a gap although a standby was ready | 2 | 57425959, 61663223 | |
| P5: no takeover within 500 ms | 2 | 57420148, 59693024 | In the second, the active publisher's feed is late |
| P5: epochs keep changing | 2 | 65566380, 65568549 | A UDP feed |

| Safety seed | Cause | State |
|---|---|---|
| 57425682: a segment's version decreased | A standby took over between two parts of an install, and completed that install when it stepped down | Fixed; `InstallInParts.DoesNotReplaceTheTableOfATakeoverInBetween` |
| 65575481 | A reader kept waiting for the end of a held event after its instrument was removed, so an addition stayed pending until the next record | Fixed; `FeedEvent.HeldEventOfARemovedInstrumentDoesNotDelayAnAddition` |
| 67485798 | A handler stated a loss in a session that had only heartbeats. An earlier session replaced it, and it returned without the stated sequence | Fixed; `FeedAdmissionTest.StatedLossOfAnEmptySessionOutlastsAMessageOfAnEarlierOne` |
| 67490849 | After a reset the feed was silent, except for two outlier heartbeats with one sequence, 503 ms apart | Open |

In the last one, `confirm_jump` follows rule 2 of [the feed](../../docs/feeds.md): heartbeats at one position for 500 ms start a stream without a state. A source with one true heartbeat in 500 ms
looks the same, and the checker has no allowance for that. A minimum count of heartbeats would make it rarer, and delay the start of such a source.

The largest group was a search for a refused update that never ended, which is fixed (`RequesterTest.EndsTheSearchForARefusedUpdate*`). After these fixes, 51,840 new seeds at aaf3017 had one violation:
75451234, a gap although a standby was ready.

**Test.** Expected to fail: `OpenSeeds.*`.
