# Simulation seeds that fail (open)

**Found by** sweeps of `furlong-simulate`. None has been shown on real processes.

100,000 new seeds from 950000001, at 3588cd8, had 110 violations and no crash. One is a wrong answer. 94 needed both forms of the reset, 11 a second one, three missed P7 and one P8.
That commit's checker excused a stated loss in the next session; [the excuse was then removed](loosened-checks.md#fifth-review).

| Seeds | Violation | Cause |
|---|---|---|
| 950043083 | **A trade is delivered twice, or after a later one** | Not traced. The publisher restarts on a saved, older segment, its wall clock is an hour off, and it starts an empty epoch before it returns to that session |
| 950083312, 950022111, 950092143; 7900701 with `--with reported_losses` | A field is lost, or stays invalid | Not traced |
| 7700763, with `--with rewinds` | A field stays invalid | A handler that has passed only heartbeats of the next session states a loss, which that session gets too. The checker knows only of the earlier session's |
| 950079445 | A gap although a standby was ready | Not traced |
| 2761, 3275, and about one seed in 1,000 | The feed and the clock each need a reset | [Two commands](bug-two-reset-commands.md) |
| 910053278, 910033274, 910093853 | A field stays invalid although a running publisher has it | [A late report of a loss](bug-late-loss-report.md) |
| 910094138, 930003918, 930033882, 930035913 | One reset is not enough: a reader's state is dated in the future | In the first, [the reader attached with a clock in the future](bug-reader-attached-in-the-future.md). The others have its symptom |
| 910067639, 923009326, 923020150 | One reset of the clock is not enough | [A takeover just after the command](bug-lost-clock-reset.md) |
| 925019451, 930029545, 930032757 | The same | Not traced |
| 941005016 | A gap although a standby was ready | With restatements, a successor crashes 2 ms after a handover. It resembles 910086712 below, and is not traced |
| 930029951 | One reset is not enough | The operator resets again while a reader has yet to leave an epoch from the future. Not traced further |

These seeds failed on earlier commits and now take another path. Nothing fixed their causes, and no test shows them:

| Seed | Violation | Cause |
|---|---|---|
| 90911, with `--with reported_losses` | A field stays invalid although a running publisher has it | A malformed update had invalidated the definition in that publisher's table. A continuation copies no field of such an id, since it may be another symbol's. None of them could be fresh |
| 910086712 | A gap although a standby was ready | Three failures within 6 ms, and each surviving server [took a snapshot across a restatement](bug-host-ahead-of-restatement.md) |
| 923025847 | Epochs keep changing | Each publisher has failed links to most of the hosts that the other reaches, and they take over about once a second |

[The checkers' own faults](simulation-exemptions.md#where-the-checkers-were-wrong) explained the other seeds that this page listed.

**Test.** Expected to fail: `Simulation.OpenSeedsKeepEveryPromise` and `RestoredSegmentUnderAWrongWallClockRepeatsNoTrade`.
