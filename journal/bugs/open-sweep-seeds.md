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
| 67490849 | After a reset the feed was silent, except for two outlier heartbeats with one sequence, 503 ms apart | Fixed; `QuietLinkedFeed.*` |

In the last one, heartbeats at one position for 500 ms started a stream without a state at any sequence, while a stream with a state accepts a jump of at most 65,536. The same limit now holds without a state,
from the position before the reset or from 1. Heartbeats thus have no more power than one message, and [a misnumbered one within the limit](misnumbered-datagram.md) stays undetectable.
The cost: if every host starts empty in a quiet market beyond sequence 65,537, readers are blind until the next message.

Deleting the rule was tried, since it never gives anyone a price, and 12,000 seeds passed. It broke P2 and P4 in a quiet market: a lost last update was no gap, and readers were blind until the next one (`test_loss_before_a_quiet_period_is_a_feed_gap`).

The largest group was a search for a refused update that never ended, which is fixed (`RequesterTest.EndsTheSearchForARefusedUpdate*`). After these fixes, 51,840 new seeds at aaf3017 had one violation:
75451234, a gap although a standby was ready.

| Liveness seed | Cause | State |
|---|---|---|
| 57425959, 61663223 | A ready standby had yet to copy the stream's table, so it accepted a snapshot ahead of its feed during the outage. That jump ended its retained feed | Fixed: it needs none while it can copy; `StandbyWithAGap.*` |
| 65566380 | One publisher's live datagrams are all lost, and the other's feed is 85 ms late. Each takes over once in the second half of the faults | Open |
| 59693024, 61674741, 63667795, 65568549, 75451234 | Not traced | They pass since other changes, which may only have moved them |

Three later sweeps, from 81,000,000 (12,000 seeds), 83,000,000 (24,000) and 85,000,000 (9,000), each on the code of its time, had five violations. The liveness seeds were read, and not traced further.

| Seed | Rule | Circumstances | State |
|---|---|---|---|
| 83001253 | P1 | A sender restarted under its session start, and its first message that arrived had exactly the old position. That is [undecidable](../simulation-exemptions.md), so the simulated handler withholds it, but the racing thread's input did not | The simulation is fixed |
| 83008035 | P4 | In a rare feed, the handler's snapshot came 1,007 ms after the faults, and started an epoch. Readers had been live for 440 ms | The checker is fixed: that gap has its own second |
| 83008258 | P5 | Of three publishers, one has a late feed and one failed links. The latter takes over once, and is replaced within 1 ms | Open |
| 83013166 | P4 | A standby still had a wrong later session after a reset, so a second one was needed | Open |
| 85006154 | P7 | Every handler stated a loss, and the handlers differ. A snapshot did not replace a later one: its standby had copied the stream's table, and asked for another snapshot only between two messages | The checker is fixed: it notes that request at every step |

Later sweeps, of which none had a wrong answer:

| Commit | First seeds | Count | Violations |
|---|---|---|---|
| e8303c48 | 101,000,000 | 10,000 | 101006747 |
| b9c99a53 | 104,000,000 | 60,000 | 104037845, 104041725, 104050299 |
| 68807734 | 106,000,000 | 23,000 | 106009893, 106015386 |
| The same `--with exit_signals` | 107,000,000 | 22,000 | None |
| 9a00c70c | 108,000,000 | 16,500 | 108002789, 108012208 |
| 20110664 | 109,000,000 | 21,000 | 109007542, 109019942 |
| The same `--with exit_signals` | 110,000,000 | 21,000 | 110002640, 110014848 |

| Seeds | Rule | Cause | State |
|---|---|---|---|
| 109019942 | Invariant: the generation is below the segment's | A standby's segment entered an epoch of a higher generation, which its feed had yet to adopt. Probably that was between two of the calls that do so. Without the assertion it adopts it, and the run has no violation | Open |
| 104037845 | P4 | [Overtaken receipts](overtaken-receipts.md) | Fixed |
| 106015386, 108002789, 108012208 | P7 | The checker compared coverages, although a standby without a gap may copy a stream that has each of its fields | The checker compares those fields |
| 101006747, 110002640 | P4 | With unicast and a `max_age` of 3 ms, the active publisher's feed is 1.15 ms late. In the first, readers are stale for 0.3 ms every 100 ms or so, too little for a takeover. The second was only read | Open |
| 104050299 | P4 | A replay restarts with an empty segment, a wall clock an hour behind and no contact. It later steps down for its earlier run's epoch, and reports `feed_silent` instead of `replay_interrupted` | Open |
| 65566380, 83008258, 104041725, 106009893 | P5 | Two publishers have lasting faults. In the first two, the deficit needs over 1.5 s for the first takeover, so the other's one attempt falls into the half that the checker counts | Open |
| 109007542, 110014848 | P5 | Not traced | Open |
| 83013166 | P4 | With 13 senders, a standby was about 300 ms behind its socket. It had no session at the reset, so it only adopted the generation, and then took earlier datagrams | Open |

**Test.** Expected to fail: `Liveness/OpenSeeds.*`, each seed by itself. Other changes have moved 83013166 and 109019942 to other paths, so their causes are open without a test.
