# Simulation seeds that fail (open)

**Found by** sweeps of `furlong-simulate`. None has been shown on real processes, and none gives a wrong answer but 91317.

| Seeds | Violation | Cause |
|---|---|---|
| 91317, with `--with reported_losses` | A stated loss is no feed gap | A loss at sequence 1 counts as one that another publisher can supply |
| 90911, with `--with reported_losses` | A field stays invalid although a running publisher has it | A malformed update had invalidated the definition in that publisher's table. A continuation copies no field of such an id, since it may be another symbol's. None of them could be fresh |
| 910086712 | A gap although a standby was ready | Three failures within 6 ms, and each surviving server [took a snapshot across a restatement](bug-host-ahead-of-restatement.md) |
| 910094138, 910003418, 910035475 | One reset is not enough | [The reader attached with a clock in the future](bug-reader-attached-in-the-future.md) |
| 910067639, 910029854, 910082166 | One reset of the clock is not enough | Another publisher takes over before it has heard of the command |

[The checkers' own faults](simulation-exemptions.md#where-the-checkers-were-wrong) explained the other seeds that this page listed.

**Test.** Expected to fail: `Simulation.OpenSeedsKeepEveryPromise`.
