# Simulation seeds that fail

**Found by** sweeps of `furlong-simulate`. None has been shown on real processes, and none of these is a wrong answer.

100,000 new seeds from 950000001, at 3588cd8, had 110 violations and no crash. One was [a wrong answer](old-reset-under-wrong-clock.md), which is fixed. 94 needed both forms of the reset, 11 a second one,
three missed P7 and one P8. That commit's checker excused a stated loss in the next session; [the excuse was then removed](../loosened-checks.md#fifth-review).

After that fix, 49,500 new seeds had no wrong answer and no crash: 21,000 from 970000001 at ea2c2be, 21,500 from 971000001 at 1714d80, and 7,000 from 974000001 at f0f60d9.
40 needed both forms of the reset, 8 a second one, and one missed P7. At f0f60d9, 6,000 seeds from 973000001 with the faults of that bug had no wrong answer either,
nor had 4,000 from 972000001 with `--with reported_losses,rewinds,late_joins,old_session --without unsequenced_feed`.

100,000 new seeds from 980000001, at 7d41f33f, had 108 violations and no crash. 97 needed both forms of the reset, 7 a second one, two missed P7 and one P5.
One, 980055635, was reported as a wrong answer. The answer was right, and [the checker was wrong](checker-emptied-messages.md).

100,000 new seeds from 990000001, at d20f522b, had no wrong answer and no crash. Of their 112 violations, 98 needed both forms of the reset, 11 a second one, two missed P7 and one P5.

| Seeds | Violation | Cause |
|---|---|---|
| 2761, 3275, and about one seed in 1,000 | The feed and the clock each need a reset | [Two commands](two-reset-commands.md) |
| 910053278, 910033274, 910093853, 950022111; 7900701 with `--with reported_losses` | A field stays invalid although a running publisher has it | [A late report of a loss](late-loss-report.md) |
| 950079445, 941005016 | A gap although a standby was ready | After a handover, the former publisher's host [takes a snapshot across a restatement](host-ahead-of-restatement.md). The successor and its server crash 2 ms later, and no other server has the updates for a delayed host |
| 910094138, 930033882, 930035913 | One reset is not enough: a reader's state is dated in the future | In the first, [the reader attached with a clock in the future](reader-attached-in-the-future.md). The others have its symptom |
| 925019451 | One reset of the clock is not enough | [A takeover in the same instant as the command](lost-clock-reset.md) |
| 930029545 | The same | The simulation withholds every further message of two standbys, because a reused session start would continue an earlier run there. One keeps the delay of its last message, for which the operator resets the clock again. All readers are live |
| 971004985 | One reset is not enough | A reader's state is dated in the future, and the reset precedes the first state of its new segment: [a cost of a fix](old-reset-under-wrong-clock.md) |
| 970006319, 970009645 | The same | After the reset, readers name `reset-feed --clock`, but the operator resets the feed again. Not traced further |
| 980052508 | A field stays invalid although a running publisher has it | A restarted standby copies its own segment's table, and then finds that the stream has another handler's ids. It rebuilds its table from the retained feed, where 32,766 messages without updates have overwritten the earlier ones, and later takes over from a late publisher. It also fails at 81d5521 |
| 980056260 | The same | That of 90911, below, in [a takeover with a long backlog](long-backlog-drops-fields.md): the definition is invalid in the standby's table, so the merged table gets no field of that id. None of them could be fresh. It passes at 81d5521, where such a takeover kept them but dropped the stream's fields |
| 990038175, 990069112; 990066716 | A field stays invalid; epochs keep changing | Not traced. They also fail at 81d5521 |
| 980006568 | Epochs keep changing | Failed links leave the other hosts intermittently stale, with a `max_age` and a `takeover_timeout` of 3 ms, and the standby's recovery server is down. The publishers take over from each other every 200 to 400 ms. Not traced further. It also fails at 81d5521 |

These seeds failed on earlier commits and now take another path. No fix is known for their causes, and no test shows those of 923025847, 930029951 and 971020635:

| Seed | Violation | Cause |
|---|---|---|
| 90911, with `--with reported_losses` | A field stays invalid although a running publisher has it | A malformed update had invalidated the definition in that publisher's table. A continuation copies no field of such an id, since it may be another symbol's. None of them could be fresh |
| 910086712 | A gap although a standby was ready | Three failures within 6 ms, and each surviving server [took a snapshot across a restatement](host-ahead-of-restatement.md) |
| 923025847 | Epochs keep changing | Each publisher has failed links to most of the hosts that the other reaches, and they take over about once a second |
| 930029951 | One reset is not enough | The publisher had lost its segment, whose epoch was dated in the future. Its reader takes a lower epoch only after 500 ms of staleness, and the operator repeats the reset 50 ms before that |
| 930003918, 923009326 | The same | Those of 930033882 and 925019451 |
| 971020635 | A field stays invalid although a running publisher has it | Not traced: handlers with different ids, one of them late, and stated losses. It failed from 81d5521 to f0f60d9, so a later fix may have been its own |

The causes of [950083312](long-backlog-drops-fields.md), [950092143](moved-symbol-differs.md), and [910067639, 923020150 and 930032757](lost-clock-reset.md) are fixed.
[The checkers' own faults](../simulation-exemptions.md#where-the-checkers-were-wrong) explained the other seeds that this page listed.

**Test.** `Simulation/OpenSeeds.KeepEveryPromise/SEED` runs each seed of the tables. Those of the first are expected to fail, each with its own violation.

**Closed** by [the four feed rules](../feed-rules.md). These seeds now draw other runs, and [new sweeps](../simulation-exemptions.md#sweeps-under-the-four-feed-rules) replace them.
