# 41 of 100,200 simulation seeds have a violation (open)

**Found by** six sweeps of 16,700 seeds, from 57,420,000, 59,680,000, 61,660,000, 63,660,000, 65,560,000 and 67,480,000, after the measured election and the repairs from peers. None is traced.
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

On a later commit, seed 57425682 of the largest group instead broke the invariant that a segment's version never decreases.

**Test.** Expected to fail: `OpenSeeds.*`.
