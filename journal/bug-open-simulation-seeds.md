# Simulation seeds that fail (open)

**Found by** sweeps of `furlong-simulate`. None has been shown on real processes, and none gives a wrong answer.

| Seeds | Violation | Cause |
|---|---|---|
| 923025847 | Epochs keep changing | Each publisher has failed links to most of the hosts that the other reaches, and they take over about once a second |
| 90911, with `--with reported_losses` | A field stays invalid although a running publisher has it | A malformed update had invalidated the definition in that publisher's table. A continuation copies no field of such an id, since it may be another symbol's. None of them could be fresh |
| 910086712 | A gap although a standby was ready | Three failures within 6 ms, and each surviving server [took a snapshot across a restatement](bug-host-ahead-of-restatement.md) |
| 910094138, 910003418, 910035475 | One reset is not enough | [The reader attached with a clock in the future](bug-reader-attached-in-the-future.md) |
| 910067639, 923002047, 923009326, 923020150 | One reset of the clock is not enough | Another publisher takes over within 8 ms, before it has heard of the command |

[The checkers' own faults](simulation-exemptions.md#where-the-checkers-were-wrong) explained the other seeds that this page listed.

**Test.** Expected to fail: `Simulation.OpenSeedsKeepEveryPromise`.
