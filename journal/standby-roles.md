# A standby's roles, election and threads

## Election

`TakeoverPolicy` had 23 durations, 19 time members and no unit test; four of its rules could be deleted without a failing test. Now
`StreamMonitor` measures, and `plan_takeover` is a pure function of the measurements, the candidate and one backoff level, with a table of 25
cases. `PublisherCore` has four roles in place of five flags.

At ff4d157 a publisher that had been displaced after a pause waited up to 75 ms for the next crash, against buffers of 52 ms at 10M/s. 28 ms
of excess at that rate is about 280,000 updates, which fits the unexplained gap of 277,350; that run was not reproduced. The backoff now ends when the
standby's backlog reaches half of what it can write. `failover-linked-pauses` then lost nothing at 1bf3c82, but its median failover was 39 ms, because
two pauses raised the wait to 48 ms for 10 s.

| Option | Result |
|---|---|
| Limit the wait to one level, 12 ms | Not built: it misses the target of 5 ms by itself |
| Tell a crash from a pause by the writer's lock or a closed port | Not built. The kernel releases both after it has unmapped the process, which took 15 ms, and a power loss shows neither |
| Lengthen the wait only while stalls follow each other within 200 ms | Chosen. A continuation costs no update, so the backoff only has to bound the rate of takeovers |

### The default timeout

After a crash at 10M/s, the new publisher sends the backlog while the feed goes on, so each millisecond of timeout costs nearly two. Three alternating runs on a quiet
machine, of `failover-50` cut to 13 crashes and `failover-linked-pauses` cut to 10 events, with the backoff above. No run lost an update.

| Timeout | Crashes, median | Crashes, slowest | With pauses, median | With pauses, slowest |
|---|---|---|---|---|
| 3 ms | 5.6 to 6.0 ms | 20.7 ms | 6.4 to 9.4 ms | 18.0 ms |
| 2 ms, chosen | 3.8 to 4.0 ms | 8.7 ms | 4.2 to 4.6 ms | 8.6 ms |

The price is more takeovers without a fault: 18 in 150 s of `healthy-short-timeout` on a machine with a load of 14 to 24, and 2 in 420 s
on a quiet one, with no gap in either. On a machine whose hypervisor
withheld 140 to 230 CPU-seconds in a run, crashes at 10M/s lost updates with 2.5 ms and with 3 ms alike.

The default was measured again at db40903, with pinned threads on a machine with a load of 35 or more: three alternating healthy runs of 12 s, and one run of crashes at 10M/s.
None had a gap.

| Timeout | Takeovers without a fault | Crashes, median | Crashes, slowest |
|---|---|---|---|
| 2 ms, kept | 0; 4; 4 | 3.7 ms (50 crashes, shortly before that commit) | 18.6 ms |
| 4 ms | 7; 21; 2 | 7.8 ms (13 crashes) | 15.2 ms |
| 8 ms | 0; 0; 0 | 15.5 ms (13 crashes) | 18.1 ms |

A stall there is one time slice of 4 ms, so only 8 ms avoids them, at three times the target. Two rules changed instead:

- A standby that is mirroring already hides the stall, so it waits 50 ms. Two runs of `deployed` then had 0 and 1 takeovers, against 4 and 1.
- The backoff ends at an eighth of the buffers instead of half. A crash soon after a stall had taken 44 ms, close to the 52 ms that they cover; the slowest of 40 then took 30 ms.

Tried and dropped: the backoff for a third takeover within 2 s. It also delays a real crash after stalls. So on one path, a busy machine can still
break the scenarios' rule `epoch_stability`.

Ten minutes of `healthy-short-timeout` at db40903, unpinned beside builds and other scenarios, had 192 takeovers and lost no feed update, but missed "no gap".
Of its 23 gaps, 19 came without a snapshot of the host. The other four are one instant at which both plain hosts took one; the daemons had stalls of up to 89 ms.

A trial build logged the first cause of each `epoch_change` gap in 48 audit episodes on 8 shared CPUs. On a host that had continued the stream, every one was the
reader's own lateness or lap, beside 371 such gaps within an epoch. The cause stays as it is, since programs rely on it whenever the epochs differ. Every host took
a snapshot twice, each time after a standby with a feed had been cut off for over a second: the hosts were further ahead of its epoch's start than they can compare. A digest would
prove that continuation, at a cost to every writer; it was not built. With a timeout of 50 ms, one host's snapshot followed 880,000 missed updates, more than its reorder window.

### What the simulation found

At 207f250, 150 of 112,000 seeds broke P8, 3 had no takeover, and 10 repeated elections. Each fix was checked on the seed in its row.

| Seed | Cause | Fix |
|---|---|---|
| 24004412; a third of P8's | The crashed first publisher restarted, and tied with the ready standby at a timeout of 50 ms | After a restart it waits two timeouts more |
| 24000189; nearly half | A host was ahead across a restatement | None: [a limit](simulation-exemptions.md#indistinguishable-histories) |
| 20000849 | A third publisher could not tell whether a mirror's epoch was a continuation | The running digest |
| 24025654 | A standby that could not continue went first by its rank | Those that can rank first |
| 24016446 | A standby accepted a handover while it was taking a snapshot | It must follow the stream |
| 24038166 | A full backlog ended the backoff altogether, so a dead relay caused a takeover every 30 ms | One level remains |
| 24005498 | The followed epoch had advanced, but its successor was out of reach | Only the highest epoch counts as advanced |
| 27072947 | An epoch that died at once looked unreachable, which has a backoff of 4 s | An epoch that the host has entered is reachable |
| 24026928 | The same, with levels from before a handover | A handover resets the level |
| 24030486 | A mirroring standby ignored all witnesses | One that is ahead of its own feed counts |
| 26000724 | Two late standbys added up the moments after heartbeats in which they seemed timely | Lateness restarts the measurement |
| 24038303 | Each of three publishers tries once, 450 ms apart, and the last was too late | 6 timeouts instead of 8 for an undelivered stream |

### A quorum decides what the backoff cannot

At 0900c26, 21 of 400,000 seeds missed a deadline, 9 of them by repeated elections. One timer had to serve two opposite cases: an epoch that is dead, and one that is
only out of this standby's reach. A short backoff let partitioned publishers alternate, and a long one left a dead stream for 4 s. The witnesses already knew which
it was, but nobody counted their answers. A majority now makes a quorum, and the backoff is long only without one. A minority may still try once, so a
partition or a mostly stopped cluster keeps a publisher.

| Seed | Cause | Fix |
|---|---|---|
| 30119354, 24111090 | An epoch that had advanced once at one witness was exempt from the backoff | Only one that the own host has entered is. Without a quorum, one displacement gives 4 s |
| 40383086 | An epoch died before a standby with a backoff of 4 s had entered it | With a quorum, at most 400 ms |
| 40147459 | A more complete table had no backoff, although it reached almost nobody | It needs a quorum after two displacements |
| 40192945 | A standby could not send, so its own clock bound decayed after 1.8 s, and it took that for everybody's staleness | Staleness needs a quorum |
| 30082983 | A late standby offered its table for ever to a timely one whose retained feed was too short to copy it | It offers only within half of the retained feed |
| 32101868 | A standby whose host took one snapshot after another never measured a late publisher | The publisher's own flag suffices |
| 40123482 | Only a standby remembered a reset, so the operator's next one had the same count and did not reach it | It follows that epoch, which tells the servers |
| 32249707 | A publisher that restarted on its segment tied with the standby at a timeout of 50 ms | It waits one timeout more |
| 45009807 | Hosts behind a dead relay got the stream by repairs alone. Every 500 ms they tried two servers again that were still in an old epoch, which looked like a crash | A failed server stays so while it replies with an old epoch |
| 45022145 | A standby accepted a handover while its host was behind its retained feed, and started with a snapshot | It waits for the repair |
| 47000768 | A late handler passed messages without their updates, and then reported the loss. The comparison had already found them different, for the rest of the epoch | A reported loss starts the comparison again |
| 48017434 | With an excess delay just below `max_age`, the late flag and the hosts' freshness alternated, and restarted the standby's measurement | The flag stays until the delay is 1 ms, or half of `max_age`, below it |

"A quorum needs no backoff at all" was wrong twice, as runs with 3 or 4 constant faults instead of 1 to 3 showed. Two publishers whose servers were down
both had a quorum, and no host could enter either epoch: 14 epochs in 1.5 s. A quorum now needs the own server. And hosts cannot enter a late publisher's epoch
until its feed has reached them, which gave 83 epochs. The 400 ms remain for that.

The audit's standby that was cut off for 40 ms took over after 2 ms, because its feed counted as live for another 50 ms. One that hears neither its feed nor a
witness now waits as an incomplete one does. If the feed fails later than the network, the standby is active by then, and holds its feed gap for a handover. The displaced
publisher was ahead of the hold, so it could not enter that epoch and refused. It now accepts without entering it.

### Where the liveness checkers were wrong

| Seed | Fault | Now |
|---|---|---|
| 40326893 | P8's limit for a host that is ahead across a restatement was applied only from the new epoch's first sequence. Two epochs that continue the same one differ from the earlier of their starts | Every sequence that different epochs published counts. Epochs without a common ancestor no longer do |
| 40136820 | The documented limit for other source times or ids required the standby to have reported them. It cannot, if the first update to compare is the one that it missed | The gap of a host that has the other handler's copy is not counted |
| 32529659 | Every reader was live for the whole second, but a standby's delay stayed at the operator's threshold, and each withdrawn reset restarted the wait | A pending reset prolongs the run, and only its effect restarts the wait |
| 41012872 | The simulation withheld a reused session's messages from a restarted UDP standby for 700 ms, and crashed the publisher meanwhile | With a rare or quiet feed and a reused session, the crash waits for a ready standby, as P5 requires |
| 50135381 | Withholding a late copy of an old message moved the index back from which the publisher was said to have every update | It only rises |
| 50523226 | Two readers polled a feed gap one step after the failover had begun | A feed gap that the publisher had written before is not P8's |
| 50040905 | A standby with other ids found that out in the poll in which it accepted a handover, so no sample showed `feed_differs` | With other ids, an empty stream has no ready standby |

### What remains

600,000 seeds at 1be774a had no repeated election and no missed takeover, which was luck: [the next million](liveness-violations.md) had six.

## A more complete table

A handler that restarts and replays its session has no gap, while the stream may have had one hours ago. The standby then displaced a healthy
publisher, and every reader got a gap for nothing. Now it compares the valid fields of the two tables, and copies the stream's if it has none more.
The first version did so for every feed. Seed 27065171 showed the cost: without refreshes, an instrument that is listed after a gap never gets a valid
volume. So it copies only if its retained feed has a refresh. Keeping both tables would need a comparison every 100 ms for the rest of the session.

## A crashed writer resumes

An entry's version is the sequence of its last update, so a successor can apply the records after the checkpoint exactly once. It gives up if an
entry is half written, or if those records change symbols, the feed gap or the epoch. The model test kills the writer after every store, and checks the table.
Three client tests had assumed that every restart interrupts readers; one of them waited for that for 120 s, which looked like a hang of the product.

## Who follows the stream

A linked standby followed the stream inside its handler's calls. At a constant 10M/s its segment trailed by 70 to 145 ms, and 17 of 94 failovers
lost updates.

| Option | Result |
|---|---|
| A larger share of the handler's thread for the stream | Tried at ff4d157: the feed starves instead |
| Queue the handler's calls for the sender thread | Not built. A call's result needs the stream's state, and one thread would still do both jobs |
| The sender thread runs the receiver, and shares the core under a lock | Chosen |

The lock covers only the state machine's calls, so the system calls and the handler's own work run in parallel. The active publisher takes no lock. The daemon's `FeedPrefetcher`, which split the work the other
way, is deleted. A standby that mirrors needs its sender, and keeps one thread for feed and stream.

It was first a ticket lock, so that a handler that calls in a loop could not starve the other thread. On 8 shared CPUs that was a convoy: once one thread
had lost its CPU, each turn cost a spin and a context switch. In 14 s the two threads had 89,000 involuntary switches, spent about 65% of their time
waiting, and lost 58 parts of the feed. The audit counted 24 of 142 failovers with a gap and 12 with lost state, against 2 and 0 at ff4d157.
`TwoThreadLock` lets a waiter go first only while that one is spinning, and sleeps after a long wait. The same run then had 7,000 such switches and 5 losses.
In 143 audited failovers each, the audit reported lost state 11 times before and once after, and lost updates 18 and 7 times, on a contended machine.
One thread for both jobs lost nothing in two runs, against once with the new lock. That is too little evidence for a second path, and a linked handler needs the lock anyway.

## Mirror

A mirroring standby compared a sample every 100 µs, so one differing datagram left hosts with different fresh prices in one epoch. It now compares every
update that it sent, requests the active publisher's copy if that was lost, and answers a difference with a new epoch and a feed gap.
