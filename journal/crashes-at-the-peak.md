# Crashes and handovers at the peak rate

**Problem.** At a constant 10M updates/s a crash cost other hosts 54 ms against a timeout of 20, the restarted host needed up to 1.1 s and often took a snapshot, and a linked standby could stay not ready.

## Method

```sh
scripts/run-scenario failover-200                            # linked handlers; 12 cores, 4 minutes
scripts/run-scenario failover-200 --set workload.input=udp   # 13 cores
scripts/run-scenario failover-host-crashes                   # nothing reports the exit
```

Each checks every answer, and prints the distribution by kind of fault. An event comes every 1,013 ms, and the process is started again once it has exited. A time runs from the signal until the last reader of the group
is live in a new epoch, with a `max_age` of 1 ms. With its refresh cycle and repeated opening the feed has 10.6M updates/s. `--set workload.speed=1.89` makes that 20M/s.

## Result

Linked handlers at 0edb6c3b: three runs of 68 events on 12 cores of a Xeon guest, whose other cores were compiling. No run had a violation, a gap or a lost update on any host.
"Before" is one run of 12 crashes at e8303c48, without the harness corrections below.

| Linked, 102 crashes and 102 handovers | Before | Now | Target |
|---|---|---|---|
| Other hosts, median | 54 ms | 1.0 ms | 25 ms |
| Other hosts, slowest of each run | 216 ms | 22; 33; 4.0 ms | 100 ms |
| Restarted host, median | 520 ms | 127 ms | |
| Restarted host, slowest of each run | 1,101 ms | 261; 291; 219 ms | 250 ms: 4 of 204 missed it |
| A failed host, 30 events: other hosts, median | | 45 ms | 25 ms: missed |
| The same, slowest | | 113 ms | 100 ms: missed |

One run for each feed at 6d23d817 on an idle EPYC guest of 32 vCPUs, with 100 crashes and 100 handovers. Neither had a violation, gap or lost update on any host.

| Feed | Other hosts, median | Slowest | Restarted host, median | Slowest |
|---|---|---|---|---|
| UDP | 1.1 ms | 2.2 ms | 70 ms | 147 ms |
| Linked | 1.0 ms | 15 ms | 101 ms | 217 ms |

An earlier run, at cf131b91, had both feeds at once on a guest whose CPUs waited 237 s for their host. It met [the quadratic symbol check](bugs/quadratic-symbol-check.md), and lost 297M linked and 66M UDP feed updates.
Apart from those hangs, other hosts had gaps and took up to 1.6 s, and restarts up to 2.1 s. That condition was not repeated after the fix. 0.3.0 was not run beside any of these.

## Where the time goes

From timestamps in a trial build, one typical event each, on a Xeon (Emerald Rapids) guest. The limits assume the measured drain rate of a receiver, 24M updates/s: an outage *t* then takes *t* × 10.6 / (24 − 10.6) more.

| Other hosts, ms after the signal | Before | A process crashes | A host fails | Limit for a failed host |
|---|---|---|---|---|
| Detection: the new epoch starts | 20.3 | Under 0.5 | 20 | 20, the timeout |
| Continuation: the backlog is in the ring | 24.9 | | | |
| Its first datagram arrives | 27.6 | Under 1 | 0.3 after the start, on an EPYC guest | One trip |
| The sender has drained it | 37 | | | |
| The receiver has, and its reader is live | 48.2 | 1.0 | 33 | 34 |

Readers add under 1 ms: they follow their receiver. The backlog is 20 ms of feed, so no stage that drains below 55M updates/s can reach the timeout plus 5 ms. Only an earlier detection can.

| Restarted host, ms after the signal | Linked, before | UDP, on an EPYC guest, before the last three changes | Linked, now | Bound by |
|---|---|---|---|---|
| The process has exited | 20 | Not recorded | 12 | Freeing its memory |
| The next one opens the segment | 142 | 17 | Not recorded | `exec`, and before also the feeder's scan of its trace |
| It follows the stream | 175 | 45 | 60 | Allocating pages, and verifying the table |
| Its reader is live | 341 | 156 | 127 | The follower thread's drain rate |

The last step is the tail. The follower took 29 ns an update for the stream, 8 for the comparison and 10 for the admission of its own feed, and about 75 ns in all on the EPYC guest.
The slowest restarts are those in which other guests or compilers slowed its memory accesses.

## Changes

| Change | Its own gain |
|---|---|
| The kernel reports the publisher's exit | Other hosts' median crash, from 45 to 54 ms to 1.4 ms |
| A takeover sends each slice of its backlog as it is written. That also ends the sender's scan of the backlog for its feed position | First datagram 0.3 instead of 7.3 ms after the epoch's start. The fastest failover of a failed host, 33 instead of 38 ms |
| [The symbol check is linear](bugs/quadratic-symbol-check.md) | A restart that hung for 37 s took 0.3 s |
| A restarted standby neither walks the records before its feed, nor replays its feed's lead for the symbol check | Not timed alone. They were 30 of 91 ms in a profile of the catch-up |
| The comparison waits while the stream has a backlog, up to three quarters of the ring. It skips nothing | Not timed alone. It was 8 to 15 ns an update |
| The standby's table is allocated in the background | Not timed alone. Constructing the core took 7 to 10 ms |

**The exit.** A crashed process is a fact on its own host, and needs no timeout. The sender thread registers a word of the segment as a robust futex. The host's recovery server reads it in each pass, and announces the exit at once;
one that sleeps does so at its next announcement, within 10 to 20 ms. A standby that can continue the stream treats that as a handover. Any other waits as before, because repairs may still spare the hosts a snapshot.
A wrong signal would only cost a takeover.

| Rejected | Why |
|---|---|
| The writer's file lock, or a pidfd | They show the exit after the memory is freed, 5 to 35 ms later |
| A robust pthread mutex in the segment | Its list pointers would be in shared memory, which may be damaged |
| A shorter default timeout | It needs isolated CPUs |
| A restarted standby ignores its feed until it has caught up | A second crash in that time would lose updates |

A hang, a core dump and a host's failure still take the timeout.

**Corrections of the harness, which are no gain.** A restarted linked feeder scanned its trace of one second for 120 ms before it created its publisher. The trace is now 250 ms, and is scanned beside that start. `restart` now lets a linked handler hand over,
and `failover-linked-pauses` says `kill` where it meant that. The failed host's row counts to the end of its outage, since its readers can enter the new epoch before the exit.

## What stands in the way

- **20M updates/s is missed.** The follower's 47 ns an update leave nothing at that rate, so a restarted standby does not catch up before the next crash, and hosts get gaps. On the EPYC guest the sender thread also stayed behind, at 19.5M/s,
  and 15M/s failed on a contended one. The comparison and the admission would need a third thread, and a second sender.
- **A failed host** costs 33 ms at best. In 13 of 30 events it cost 81 to 113 ms. That fits a standby that waits for its [tolerance](../docs/architecture.md#election), up to a backlog of 50 ms, but it was not traced.
- **A lapped sender after a long hold** did not occur in eight runs of `feed-loss` on two machines, so nothing was changed. It needs a sender that falls a whole ring behind during the release. With a link of 160 MB/s, the gaps came without a lap.

## Wrong guesses

- The standby that stayed not ready was thought to lack throughput. It was in one quadratic loop.
- Killing the recovery server together with the publisher was meant to hide the exit. The server often still reported it, so the scenario kills it 10 ms earlier.
