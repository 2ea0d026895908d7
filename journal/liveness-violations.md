# The last liveness violations

## Problem

At 53020d0, 1,000,000 seeds had 20 liveness violations, so 100,000 new seeds passed about one time in seven. Of these and earlier ones, 27
still failed at 660c445. Each was traced with a temporary log of the election's inputs and of every feed item. Few shared a cause.
Eight seeds were [faults of the checkers](simulation-exemptions.md#where-the-checkers-were-wrong), and four are [still open](simulation-exemptions.md#open-at-the-time).

## Faults of the product

| Seeds | Cause | Fix |
|---|---|---|
| 60284922, 60602901, 60119060 | An untimed heartbeat counts from its arrival, so a late feed's origin time is then constant for as long as its delay. The standby measured that as silence: 8 epochs in 1.5 s | The active publisher adds 1 ns to that time in each poll that follows a feed message, and writes a heartbeat |
| 60973934, 52054310 | A standby without live data sees progress only in statuses, and used the timeout of 3 ms | It uses the election timeout |
| 52412041 | A standby that could not send replaced a late publisher a second time | After one displacement, that needs a quorum |
| 60251065 | A complete standby was ahead of a dead epoch, and had a backoff of 400 ms. A restarted publisher without state took over after 300 ms | No backoff if some host has reported the highest epoch, and a quorum sees it silent for an election timeout |
| 70718419 | A mirroring standby took all progress at its own feed position for its own work, although its feed was 149 ms late | Only progress up to half an election timeout after its own origin time |
| 60896383 | With an excess delay of 4 ms and a `max_age` of 5 ms, remote readers flapped and the publisher never reported its feed as late | One threshold, 3 ms or half of `max_age` below it, replaces the hysteresis |
| 60392175, 52179730 | Private sessions' tables were compared by id. A standby with other ids and earlier source times waited for the next quote | They are compared by symbol, which also saves that standby its feed gap |
| 60575273, 60667339 | A datagram that the arbiter held across a reset gave later ones its arrival time, so they were refused | A reset drops the held datagrams |
| 50292031 | A loss reported before the first message leaves `complete_from` at 1, so a complete standby continued that gap | The feed gap itself is compared |
| 50379687 | A comparison of symbols that had returned at once, because the feed was behind, delayed the next by 100 ms | Only one that read the tables does |
| 60234563, 70504207 | The publisher crashed between a session's first message and its first mark | A standby that has compared every update since the empty table needs no mark: its own table would be the same |
| 72516949 | A successor of an empty stream put a later message's feed time into the mark of sequence 1, which its own first message contradicted | Only an empty stream's mark is inherited |

The fix of 60251065 was wrong at first: a report of the followed epoch sufficed. In 73617230, that epoch was silent because a late publisher
out of reach had replaced it, and the two sides alternated every 70 ms.

## Options that were not built

| Option | Why not |
|---|---|
| Count the feed mark's sequence as progress, in place of the nanosecond | An untimed heartbeat within 50 ms of a message changes neither, which leaves 80 ms of silence |
| Raise the origin time in each admission call | It costs every message, and at 10M calls/s the error would be 1% instead of 1 ppm |
| Report a late feed from half of `max_age` on | Two publishers that are both that late would alternate, because untimed heartbeats hide each one's delay in turn |
| Keep a standby's match of ids across a snapshot of a related epoch (52373261) | Any handler may continue an empty table, so a common ancestor does not prove equal ids |
| Let a standby supply its table up to nearly `max_age` late (70330951) | It makes prices older to save one epoch |

## Where to look

16 of the 27 seeds had `rare_heartbeats`, which 28% of all seeds have. So the sweeps after the first fixes ran only the seeds of a range that draw
certain kinds. The product changed between rows.

| Kinds | First seed | Range | Liveness violations | Wrong answers |
|---|---|---|---|---|
| `constant_faults` | 70,200,000 | 150,000 | 70330951, open | |
| `clean_failovers` | 70,400,000 | 200,000 | 70504207 | |
| `rare_heartbeats`, `no_refresh` | 70,600,000 | 200,000 | 70718419 | |
| `constant_faults`, `rare_heartbeats`, `untimed_heartbeats` | 71,000,000 | 1,000,000 | | |
| `clean_failovers`, `rare_heartbeats` | 72,000,000 | 400,000 | | |
| `rare_heartbeats`, with random faults or crashes | 72,500,000 | 150,000 | 72516949 | 72608439 |
| `constant_faults`, `rare_heartbeats` | 73,000,000 | 800,000 | 73617230 | |
| `constant_faults`, `unequal_lines` | 74,000,000 | 300,000 | | |
| `rare_heartbeats`, with random faults or crashes | 74,500,000 | 350,000, in five parts | | 74529850, 74851259 |
