# The audit

## Problem

The scenarios, the simulation and the product share one author's reading of the promises, so they can agree on a mistake. The audit
was written from the promises and the user documentation alone, with its own feed, readers, faults and checker.
[docs/guarantees.md](../docs/guarantees.md) maps promises to its rules.

## Design

| Question | Options | Choice |
|---|---|---|
| What did the feed send? | A log of every update is 110 MB/s, and 200 GB for the soak. A repeated trace lets an old update pass for a new one. | The update at a sequence, and any instrument's state there, are pure functions of the seed. Only send times are logged. |
| What did a reader get? | Judging inside the reader slows it, and ties the verdict to a process that gets killed. | Readers write digests, events and sampled queries, 4 MB/s for 18 readers. The checker runs afterwards, so records can be checked again. |
| When must a reader be live? | With faults at independent random times, almost any delay has an excuse. | Episodes: one fault or a group, then quiet until the deadline. Each fault states what readers may notice. |
| How does a leak show? | A daemon that is killed every minute never shows one. | The last 40% of a soak kills no writer, and some readers are never killed. |

A second pass through the documents added what the first version did not check: reboots with another monotonic clock, unconfigured
senders, corrupt and lossy feed lines, failover and P7 for the failed publisher's own readers, the status callbacks, queries and
exceptions inside callbacks, gap causes, the condition for a lower epoch, stalls of bystanders, and the isolation of readers (mappings,
threads, sockets, file modes).

## The audit of 0.4.0

The redesign added partitions, books, sites, racing writers, the feed's repair and replays. The audit has a feature for each, and any of them combine.
Someone who wrote none of that code extended it from the user documents and the public headers.

| Question | Options | Choice |
|---|---|---|
| How are partitions checked? | A checker that knows partitions would duplicate every rule. | Each partition is a market with its own feeder, which seals its datagrams by the documented names. A spanning reader writes one record for each, and the same checker reads them. |
| What may another partition notice? | With one episode for the stream, a fault of one partition would excuse all. | Each episode has a partition. If it hits only that one's processes or feed, the others are held to the rules of no fault. |
| What is the true book? | Replaying levels needs the whole history, and the product's own rule would share its errors. | Levels are numbered, with hashed prices, and each event replaces the oldest. A book at any sequence, also inside an event, is a pure function. |
| When does an addition count? | | The reader marks each symbol as unsubscribed until a snapshot lists it, and the checker's digest follows those marks. One addition is pending at a time. |
| What was a replayed sequence? | A replay states no feed position. | The other readers' records map each epoch's sequences to the feed. |
| Who causes faults on separate machines? | A coordinator needs a channel for commands. | Each machine draws its own faults from the seed and the wall clock, and logs them. The checker merges those that overlap. |

### What the documents promise

P1 to P8 keep their rules, for each partition and site. These are new.

| Promise | Feature and faults | Rule |
|---|---|---|
| P9: no part of an event is fresh | `depth`: a query after each snapshot and each unfinished event | `partial_event_fresh` |
| A book is exact in queries, snapshots and updates, and invalid from a feed gap to its reset | `depth` | `fresh_value`, `snapshot_content`, `update_content`, `valid_without_update`, `changed_instruments` |
| A fault of one partition leaves the others fresh | `partitions`: faults of one publisher or feed | `false_failover`, `state_lost`, `update_lost`, `unfaulted_reader_blind` |
| A subscriber is live only if each partition is, and says so | `partitions` | `combined_status`, `combined_status_callback`, `status_callback` |
| A symbol's partition, the stream ids and `instrument_id` follow the documented formulas | `partitions`, `hashed` | `wrong_partition`, the deadlines |
| An addition starts with a snapshot and no gap; a removed instrument has no state; others lose nothing | `subscriptions`: ten changes a second; partitions come and go for 0.9 s and 7 s | `update_count`, `position`, `fresh_but_invalid`, `state_after_removal`, `addition_deadline` |
| A remote site's ages are upper bounds with a true `min_link_delay` | `sites`: the link has exactly the declared 4 ms | `fresh_age`, `delivery_age` |
| One gateway's failure costs no gap, and a cut link does not affect the home site | `kill_receiver`, `cut_gateway_link`, `cut_link`, `kill_gateways` | `gateway_gap`, `unfaulted_reader_blind` |
| Racing threads write one true ring | `racing`: `pause_threads` | All rules of P1 and P2 |
| A replay has each update once or a gap, and nothing fresh | `noon`: restarts from one of four saved positions; `kill_recorder` | `replay_repeat`, `replay_omission`, `replay_content`, `replay_fresh`, `replay_gap` |
| A repair hides a loss on both lines | `repair`: `lose_both_feed_lines` | `state_lost` |
| Spans have the same updates and deadlines | `spans` | `update_content`, `delivery_age` |

Not covered: events with several instruments or over 1,024 updates; an insertion into a full side; `FeedSender` and packed feed frames; a change of the partitions;
`start_after_partitions`; `updates_only`; hosts that join from a subnet; three sites; C and Python readers with the new features; racing threads beside partitions.

### Can each check fail?

`test_feature_rules.py` plants a mistake for each new rule in synthetic records, without a daemon. Six mistakes were also planted in the product, each for one run of 10 to 20 s.

| Mistake in the product | Found by |
|---|---|
| A network snapshot flips one bit in every 500th book | `snapshot_content`, `state_content` |
| A snapshot does not open the event that it falls into | **Nothing at first**, because the query was for a random instrument. It is now for the last changed one: `partial_event_fresh` |
| `min_link_delay` counts twice | `delivery_age`, `fresh_age`: 35.6 ms against 32 |
| A replay skips one update where it changes from the recording to the ring | `replay_omission` |
| The combined status ignores one partition | `combined_status`, `combined_status_callback` |
| `changed_instruments` omits an instrument whose book alone changed | `changed_instruments` |

### Runs before the last fixes

Times are the worst of any reader, in ms. These runs had 12 idle CPUs and about 70 s each, or nine machines of 4 vCPUs, in two sites 10 ms apart, for 6 minutes.
"All" is `partitions`, `depth`, `sites`, `subscriptions` and `noon`. A rate is for each partition, and its bursts are three to five times as high.

| Seed | Features | Transport | Updates/s | Episodes | Deliveries | Failover | Recovery | Findings |
|---|---|---|---|---|---|---|---|---|
| 4003 | All | Multicast | 125,000 | 25 | 314M | 127 | 680 | None |
| 4010 | Mirror, depth, subscriptions, noon; a racing receiver | Multicast | 250,000 | 35 | 174M | 143 | 302 | None |
| 4011 | Sites, depth | Unicast | 250,000 | 37 | 218M | 166 | 1,122 | A rebuild replaced a library under a starting reader |
| 4025 | Depth, subscriptions | Multicast | 1.4M | 31 | 811M | 249 | 671 | An error of the audit |
| 4026 | Linked, hashed partitions, depth, subscriptions, noon | Unicast | 150,000 | 29 | 280M | 180 | 487 | Two errors of the audit |
| 4033 | Mirror, depth; a racing receiver | Multicast | 2M | 29 | 1,027M | 180 | 636 | None |
| 4034 | Sites | Multicast | 1.4M | 30 | 1,160M | 302 | 666 | W |
| 4036 | Mirror, depth, repair, spans; a racing publisher and receiver | Multicast | 250,000 | 31 | 153M | 151 | 113 | None |
| 4042 | All, repair, spans, default timeout | Unicast | 150,000 | 31 | 381M | 146 | 635 | W |
| 4043 | Sites; only `kill_receiver` | Unicast | 250,000 | 27 | 161M | | 144 | W |
| 4101 | All, on separate machines | Unicast | 80,000 | 49 | 890M | 588 | 3,181 | X |
| 4102 | The same | Unicast | 30,000 | 40 | 336M | 219 | 1,204 | Y |

Thirteen more runs of 100 to 280 s shared 20 CPUs with a load average of about 100. They had 713 episodes, 1.5G deliveries, 2.9M fresh books and 973M replayed updates.
The four of the profile `mistakes` (seeds 4021, 4022, 4027 and 4032: linked with rewinds; unicast sites with drift; restarts in a conflict; a mirror) had only finding U.
The other nine (4001, 4002, 4005, 4007, 4023, 4024, 4031, 4037 and 4041) starved their readers. So they missed most deadlines, by up to 15 s, and had takeovers and gaps without a fault.
They count only for the rules that involve no deadline, and found S and T. In seed 4007, such a takeover just before `use_wall_clock` made a refused call reach readers, as an empty feed gap.

**No run had a wrong value, a wrong age or a silent loss.**

| | Finding | Outcome |
|---|---|---|
| S | A recorder that was killed inside a part's opening keyframe lost updates that the ring still had. The replay reported the gap | [Fixed](bugs/crash-in-opening-keyframe.md) |
| T | A starved reader whose poll takes a snapshot reports `kStale` although `get_status` says blind, and `kBlind` one poll later | Open, as the known issue of `full-scale` says. Nothing is fresh meanwhile |
| U | A linked publisher that restarted in a conflict logged nothing for 3.3 s, so its host named no cause | Not traced. Eleven more such restarts were clean |
| W | A remote gateway took a snapshot after a short restart of its receiver | [Open](bugs/gateway-restart-snapshot.md). The first guess, finding 4, was wrong: it also happens far within the reorder window |
| X | The audit's unpacked feed, four copies at 115 MB/s, saturated the machines' network. Both publishers had late and lost feed, and there were 110 epochs | That run counts only for the rules without a deadline |
| Y | A wiped host with three partitions needed 1.2 s, including its daemons' start. One partition had a takeover without a fault, and no gap | Not traced |

Errors of the audit, which the runs showed:

| Error | Correction |
|---|---|
| A conflated change after a continued epoch was judged 69 µs too old. It has the state's deadline, and the checker learned the epoch's first sequence one step too late | **Looser**, only for that change: it is judged as the sample in the same record is |
| The snapshot of an addition can be the first event of a continued epoch | It counts as a continuation, and `position` now also checks its feed position |
| `get_last_book` is empty while a snapshot is pending, as documented | Such a state record has no books. It must not be live |
| After a feed gap, a replay lacks the updates of symbols that are not yet defined | `replay_omission` allows that for one refresh cycle |
| `lower_mtu` was too low for books, which the daemon rightly refused | It adds the book's size |
| `omit_stale_callback` assumed that the first reported status is `kLive` | It looks for that status |

### The final audit of 0.4.0

Every run is of 6d23d817, or on separate machines of 293152d1, which has the same product. Seeds 4051 and 4057 ran twice, and both results are here.
"Reserved" is 12 CPUs for 55 to 72 s, and "shared" is 20 CPUs at a load average of 100 to 160 for 170 s. The limits of `mistakes` are 2 s and 3 s.

| Seed | Features | Transport | Updates/s | CPUs | Episodes | Deliveries | Failover | Recovery | Findings |
|---|---|---|---|---|---|---|---|---|---|
| 4055 | Depth | Multicast | 2M | Reserved | 29 | 995M | 139 | 437 | None |
| 4058 | Subscriptions | Unicast | 1.4M | Reserved | 28 | 909M | 109 | 489 | None |
| 4056 | Mirror, racing, depth, repair, noon | Multicast | 250,000 | Reserved | 33 | 148M | 104 | 353 | None |
| 4051 | All, mirror | Multicast | 125,000 | Reserved | 28 | 319M | 125 | 512 | None |
| 4057 | All, linked | Unicast | 150,000 | Reserved | 28 | 297M | 521 | 3,218 | T, AA |
| 4057 | The same, while the rest of the machine was less busy | Unicast | 150,000 | Reserved | 24 | 313M | 71 | 385 | None |
| 4103 | All, on separate machines | Unicast | 30,000 | 9 × 4 | 45 | 336M | 201 | 1,271 | W, Y |
| 4053 | `mistakes`: linked, rewind, default timeout | Multicast | 1,000 | Shared | 30 | 1M | 625 | 1,008 | None |
| 4054 | `mistakes`: sites | Unicast | 1,000 | Shared | 30 | 1M | 773 | 1,588 | None |
| 4051 | All, mirror | Multicast | 125,000 | Shared | 42 | 146M | 3,489 | Over 60,000 | T, Z, missed deadlines |
| 4052 | All, hashed, repair, spans, drift, default timeout | Unicast | 125,000 | Shared | 39 | 150M | 3,910 | 6,184 or more | T, missed deadlines |

| Promise | Result |
|---|---|
| P1, P2, P6, P9 | Held in every run, also the starved ones: over 3.3G deliveries, 1.1M fresh books and 600M replayed updates |
| P3 | Its rules of liveness held, except in AA and under starvation. The 5% was not measured: it needs the profile `full` |
| P4 | Exact in every run. The second held except in Y, Z, AA and under starvation |
| P5 | Held except in AA and under starvation |
| P7, P8 | Held except in W and under starvation |

- **Y again.** On separate machines, a wiped host with three partitions needed 1.04 and 1.27 s, including its daemons' start. There were three takeovers without a fault, and without a gap.
- **Z. Under starvation, the whole remote site was blind for 70 to 85 s,** across restarts of all gateways. They missed nearly every update, and got no answer from a server in time. One entered an epoch 52 s after its start.
  The emulated link is a process with a queue of 64 MB, which was starved too, so it probably delayed everything by seconds. That is not proven. The same seed on reserved CPUs had no violation.
- **AA. For about 25 s, readers were late and blind, also under harmless faults,** with 2,015 `late` gaps. The rest of the machine had a load average of 160. Not traced.
- The starved run of seed 4051 also had a `replay_gap`. It appears to be the time before the recorder's first snapshot, which the documents make a gap, and the rule does not except.

No run of 0.4.0 had the profiles `full` or `peak`, or lasted long enough for `resource_growth`.

## The audit of 0.3.0

### What the documents promise and require, and how it is broken

[The requirements of 0.2.0](#what-the-documents-require-and-how-it-is-broken) still apply. These are new, or were not covered.

| Promise or requirement | Faults | Rule |
|---|---|---|
| A position never decreases | All | `position_regressed` |
| A conflict is stale and named until a reset | `prolong_conflict`, `restart_in_conflict` | `live_in_conflict`, `conflict_unnamed` |
| One reset undoes a wrong session; run it on one publisher's host | `start_wrong_session`; `reset_healthy_feed`, repeated and on any host | The deadlines |
| A session start is a past time in nanoseconds; the format is 2 | `send_impossible_session`, `send_other_version`, both with false quotes | No reader may notice |
| Feed time never decreases, and is the same on both lines | `decrease_feed_time`, `stamp_lines_separately`, `step_source_clock` | `wrong_answer`, the deadlines |
| Delay adds to the age | `hold_feed`, `hold_line_b`, `kill_active_with_late_standby` | `wrong_answer` |
| An arrival time is no later than the arrival | `hide_backlog`: a stall of 300 ms, then dequeue times | `wrong_answer` |
| A handler may rewind, join late and restate by its own timer | Feature `rewind` | `trade_order`, `update_lost` |
| Both publishers get the same feed under a mirror | `send_differing_lines` | `wrong_answer` |
| A receiver's restart within the reorder window costs no gap | `kill_receiver`, `terminate_receiver` | `restart_gap` |
| A failed path is joined again | `disconnect_host` | The deadlines |
| A recording in parts continues after a crash | `kill_recorder` | `wrong_answer` in its backtest |
| Daemons keep nothing on disk | `wipe_both_publishers` | `position_regressed` |
| A ready standby keeps up | Profile `peak` | `update_lost` |

The tests plant a bug in the records for each new rule. With `feed.max_delay` at 1 s instead of 0, `hide_backlog` gives `wrong_answer` at 135 ms,
and a publisher with 9 ms instead of 5 fails `hold_feed`. The oracle of a held or rewound feed allows `max_delay` and 1 ms, for those feeds only.

Not covered: unsequenced, file and generator feeds; three publishers; handlers that normalize differently (the simulation has all of those but
files); heartbeats from a handler's timer, which no program can detect; interfaces that are created again; NumPy batches; misuse of threads,
`fork` or pointers; real accelerators, switches and systemd.

### Runs before the last fixes

Seeds below 1700 and seed 1702 shared a loaded machine, and the others had virtual machines of their own: 8 vCPUs for `sleeping`, otherwise 4.

| Seeds | Profile and features | Seconds | Findings |
|---|---|---|---|
| 1601, 1631 | `sleeping`; `peak` | 1,500; 90 | 2, 3, 4 |
| 1602, 1603, 1641 to 1643 | `mistakes`: linked, rewind, mirror | 200 to 300 each | 1, 5 |
| 1702 | `peak` | 60 | 4: a timeout of 50 ms leaves 2 ms of the window |
| 1703 to 1706, 1713 | `sleeping`: plain, linked, mirror, drift, default timeout | 240 to 600 each | 2, 3, 4, 6, 9, 11 |
| 1707 to 1710, 1714 to 1716 | `mistakes`: the same, rewind, unicast | 420 to 600 each | 1, 5, 7, 10 |
| 1711, 1712 | `small`: Onload's and VMA's mocks | 280 each | 12 |
| 1720 | `machines`: seven power losses and a split | 105 | None |
| 1 | The two tests of `tests/audit` | | 6, 8 |

| # | Finding |
|---|---|
| 1 | Only the active publisher's host named a conflict. After that was fixed, a restart of the active publisher inside a conflict left none active, and every cause became `publisher` |
| 2 | A standby that is short of CPU misses its own feed in bursts, and reports `feed_silent`. A failover then loses updates and state (P7, P8). In four alternating pairs of runs, with 142 failovers a side, ff4d157 had as many such gaps (76 against 83), but 2 failovers with a gap and none with lost state, against 24 and 12 |
| 3 | With a mirror and the default timeout, takeovers without a fault cost every host a gap: 4 in 160 s at ff4d157, and 8 then |
| 4 | A writer's restart or a failover inside a burst exceeds the reorder window, which P8's limits state. The window must cover the repair as well as the downtime: one restart of about 40 ms had a gap |
| 5 | A restarted handler that rewinds displaced a healthy publisher, with a gap for every reader |
| 6 | A writer that catches up on updates of 1.5 to 2.4 s converts their times with the present clock offset. With drift, their deadlines were 25 to 125 µs too late, though long past |
| 7 | A step of the source's clock left all readers blind: with `feed.max_delay` at 0, or if both publishers restart across it |
| 8 | After the second reset of a run, every reader stayed blind beside a live host |
| 9 | Each refused message of a linked handler was a feed gap of its own, with an empty range: 1.67M callbacks |
| 10 | A linked standby stayed not ready after the other publisher had been active with a lower `max_instruments` |
| 11 | P4 was missed by 9 and 39 ms: both publishers restarted under 7% steal time, and a wiped one during resets. One handover under 3% loss took 562 ms |
| 12 | One deadline was 19 µs too late, as line A began to fail. The kernel probably held line B's copy after the send had returned. Not proven |

The P4 miss of 1.24 s at seed 1601 and the P5 and P7 miss at seed 1641 were not traced. Seed 1641 had neither on a machine of its own, with a
later product and more kinds of fault.

Errors of the audit itself. Someone else reviewed the four corrections in `tests/audit`:

| Error | Correction |
|---|---|
| The checker took the empty state after a reset for a reader without a snapshot, and an overlap's last reset for its first | It knows both |
| `disconnect_host` forbade an isolated standby's takeover | It is described as `cut_off_standby` is |
| The linked handler passed each line's own arrival time, so a late line raised that of a held message: `wrong_delivery` at 20 ms, by reading | It passes the earlier of the two, as the documents require |
| With drift, a recording was checked against the drifting clock | Recorded times follow the wall clock |
| On separate machines, recovery counted from a launcher that took 0.4 s (1,093 ms) | It counts from 50 ms before the writer's first log line (714 ms) |

`feed_gap_range` now allows an empty range in an episode with a refused call, as `FeedGap` documents. That change has had no reviewer.

Three more findings followed. `furlong top` showed a starting publisher as ready, because 0 meant ready, so `repeat_failover` lost state: in 2 of 12
episodes, and in 0 of 24 with the unset counter read as not ready. It and findings 1, 5, 6, 8, 9, 10 and the first half of 7 were fixed. Finding 2 was
a lock that convoyed on shared CPUs. The other two are A and D below.

### The audit of 401649c, and what followed

Thirteen runs at 401649c (seeds 1811 to 1830) found A to H. Their two soaks were cut off before the check. Twenty-one runs of 100 to 220 s
on a loaded machine (seeds 1901 to 1925) then checked the fixes, and found I to L.

| | Finding | Outcome |
|---|---|---|
| A | With differing feeds under a mirror, the standby started an epoch from its own table. An older quote was fresh on every host, in 5 of 5 episodes | Fixed in aabed78 |
| B | Under Onload's mock with a lossy feed line, deadlines were 15 µs to 1.25 ms too late, in 7 of 51 episodes | Fixed in 5b9ff73; 0 of 46 then |
| C | A wipe of both publishers took 1,064 ms, and a restarted publisher's own readers 666 ms, at 4 to 5% steal time | Not traced |
| D | A standby that was cut off for about 40 ms took over, and published its own feed gap | Fixed in eb64f9e |
| E | A host took a snapshot in four failovers with a timeout of 50 ms, and in three rolling restarts | Probably finding 4 |
| F | One to four readers of everything had a gap at an epoch change, in about 54 of 886 episodes | One cause was fixed in 7c721c9 |
| G | A sleeping standby with a UDP feed was not ready after 4 of 18 episodes at a constant 10M/s | Fixed in 1bfc2a0 and 1ba09a1; 0 of 43 then |
| H | `resource_growth` reported a recovery server's reloads, a reader's larger table, and four descriptors in one sample | The first was real, and fixed in 79acf5b. The rule was wrong about the others |
| I | One differing datagram that a mirroring standby had only compared left it not ready for good, in 1 of 14 episodes | Fixed in db40903 |
| J | A differing copy was fresh for 28 ms, with a `max_age` of 20 ms, while the publishers were starved of CPU | A limit of P1: only the other publisher's copy can show the difference |
| K | With linked publishers, a mirror and a file that names a UDP feed, all other hosts were blind without any fault | Fixed in 545b011 |
| L | A snapshot that corrected a differing copy at the reader's own sequence listed no changed instrument. A recording kept the wrong quote for 200 ms, in 2 runs of 18 episodes | Fixed in f81e599 |

K needed only two features that no earlier run had combined. I and L needed one fault many times in a row, which a run of all kinds draws once in ten minutes.
A wrong guess about L: the subscriber resumed across the install. It took the snapshot, but compared only sequences.

`resource_growth` now differs in two ways. `test_resource_growth.py` plants twelve leaks, among them one descriptor, one segment mapping and a second step.

| Change | Reason |
|---|---|
| The final value is the least of the last three samples, not the greatest of the last third | What a process has released is no leak |
| One step in a process's life is subtracted: at most 73 MiB of a daemon's address space, or a reader's documented table in an episode that raises its host's `max_instruments` | The first is a thread's stack and malloc arena. In 52 episodes, two thirds of them reloads, each server made it once, with no resident growth |

### The audit of 53020d0

Sixteen runs (seeds 2011 to 2031) included three soaks of 30 minutes, each on 8 vCPUs, with 83G deliveries. None had a wrong value.

| | Finding | At 7fd4cc2 |
|---|---|---|
| E | Whole hosts had a gap in 10 of the soaks' 2,294 episodes, probably beyond the reorder window | 0 of 1,189 |
| F | Readers of everything had a gap at an epoch change in 31 | They are now `late` gaps; see below |
| M | With linked handlers at a constant 10M/s, the standby was often not ready, and one failover took 935 ms with a gap | Not seen, with a lighter handler |
| N | Stopping all machines at once caused a handover that no episode listed | An error of the audit. The readers now stop first |
| O | Two feed gaps followed takeovers without a fault, at 21% and 35% steal time | Not seen, at no more than 8% steal time |

### The final audit

Every run is of 7fd4cc2, with a new seed, and ran once. All but `machines` ran on one machine of 32 vCPUs, the first ten beside each other and a simulation sweep.
The short runs on 4 CPUs shared them in pairs. The soak had 15 CPUs, which is a **lighter** condition than the 8 before.
Times are the worst of any reader, in ms. The limits of `small` and `mistakes` are 2 s and 3 s, and their timeout is 500 ms unless it is the default.

| Seed | Profile and features | CPUs | Seconds | Episodes | Failover | Recovery | Findings |
|---|---|---|---|---|---|---|---|
| 2321 | The soak: `sleeping`, drift | 15 | 1,800 | 757 | 192 | 451 | Q |
| 2323 | `sleeping`, linked, default timeout | 8 | 1,020 | 432 | 232 | 482 | None |
| 2324 | `mistakes` | 4 | 450 | 86 | 538 | 2,731 | R |
| 2325 | `mistakes`, linked, rewind, default timeout | 4 | 400 | 78 | 24 | 597 | None |
| 2326 | `mistakes`, mirror, drift, default timeout | 4 | 400 | 77 | 151 | 774 | None |
| 2327 | `mistakes`, linked, mirror | 4 | 200 | 41 | 527 | 2,618 | None |
| 2331 | `mistakes`, mirror, default timeout, only differing feeds | 4 | 120 | 23 | | 13 | None |
| 2332 | `mistakes`, default timeout, only wipes, resets and other configurations | 8 | 200 | 44 | | 111 | None |
| 2328 | `small`, Onload's mock, mirror, drift | 4 | 340 | 75 | 628 | 2,896 | None |
| 2329 | `small`, VMA's mock, unicast | 4 | 340 | 72 | 607 | 2,696 | None |
| 2311 | `full`, default timeout | 32 | 90 | 42 | 127 | 338 | None |
| 2312 | `full`, only faults of readers | 32 | 60 | 32 | | 24 | None. P3's latency ratio was 0.99 |
| 2313 | `peak`, default timeout | 17 | 80 | 33 | 83 | 526 | None |
| 2314 | `peak`, linked, default timeout | 32 | 70 | 32 | 39 | 377 | None. The feeder reached 9.8M/s |
| 2330 | `machines`: ten power losses, a partition, 3% loss | 1 or 2 each | 120 | 10 | 408 | 529 | None |

Runs of 258167a (seeds 2121 to 2128) were abandoned after 11 minutes for two more fixes; the only one that was checked was clean.
A first start on 7fd4cc2 (seeds 2221 to 2228) was stopped unchecked within a minute, to assign other CPUs.

| Promise | Result at 7fd4cc2 |
|---|---|
| P1 | Held, in 48G deliveries of the two soaks. Finding J is a stated limit, and did not recur |
| P2 | Held for deliveries and fresh values. `changed_instruments` failed once (Q) |
| P3 | Held for the median latency of the other readers |
| P4 | Every snapshot was exact, and recovery took 529 ms at worst where the limit is 1 s. `state_content` **failed** once (Q) |
| P5 | Held: 408 ms at worst where the limit is 500 ms. That one counts from the command to cut the power |
| P6 | Held |
| P7 | Held |
| P8 | Held within its limits, which except a reader's own `late` gap (F) |
| Flat memory | Resident memory was flat in all 115 series of at least five minutes. Address space grew in one (R) |

The open weaknesses follow.

- **Q. `get_last_state` was not the state at `get_sequence` for 5 ms.** A lapped reader of everything resumed, and its first poll took 0.6 ms without a gap or a snapshot.
  Then 8,358 of its 40,000 instruments had changed. The next poll delivered the gap and an exact snapshot. The reader was stale throughout, and its fresh queries returned nothing.
  `LocalSnapshot` copies in place, as at ff4d157, so an attempt that fails leaves newer entries. That cause is inferred from the record and the code, and not reproduced.
  It is the product's: at 7fd4cc2 no document says so.
- **R. A reader's address space grew by 12 MiB,** and its resident memory by 32 KiB. That is the size of its table of user values, which `InstrumentTable::reserve_ids`
  allocates before it frees the old one. It appears bounded: 16 MiB in one other run, and no further step in eight wipes of one host (seed 2332).
- **F. A reader of everything can still have a gap in a failover,** now with the cause `late`, which `update_lost` does not count. In the soak, one to three unfaulted readers had one
  in 2 of 107 failovers, and in 5 of 357 episodes without an epoch change. In `peak` on 17 CPUs it was 2 of 5 and 0 of 12.
  On 8 CPUs they were late in 98% of both kinds of episode, so that run shows P8 only for filtered readers.
  Of 632 such gaps that spanned an epoch, a reader of the same host had continued into that epoch in 625. P8 did not apply to the other seven.
- **Coverage.** With the default timeout, an episode that closely follows a takeover is not held to P5. `restart_gap` applied only at the low rates. Feed mistakes ran below 1,000 events/s.
  No mirror ran at the full rate, and no linked handler for 30 minutes.

## The audit of 0.2.0

The audit of 0.1.0, which [the later sections](#the-audit-of-010) describe, passed a product with 16 ways to get a wrong value. Its feed
was a pure function of the seed, so it could not misbehave, and no operator made a mistake.

| Question | Options | Choice |
|---|---|---|
| What is true when the feed is wrong? | The first oracle maps a sequence to content, and a misbehaving feed has no such map. Modelling the product's admission rules would repeat their errors. | A second oracle that knows no sequence, session or id. The feeder logs each symbol's true value with its send time, and every price is unique. A fresh answer must have been true within `max_age`. |
| At what rate? | Logging every value rules out 2M/s. | 1,000 events/s for 24 symbols, each field queried every 10 ms. The first oracle keeps the full rate. Both use the same faults and deadlines. |
| Clock drift | libfaketime scales the time since each process's start, so a host's writer and readers would disagree. Not tried. | A preloaded `clock_gettime` that scales the absolute time by 99 ppm either way. |
| P3's 5% | Two separate runs differ by more than 5% on a virtual machine. | Each spinning reader's median latency during a fault of other readers, over that of the same episode's end; then the median of at least 30 such ratios. |

### What the documents require, and how it is broken

| Requirement | Faults |
|---|---|
| A new feed session has a higher id | `restart_with_same_id`, `_lower_id`, `_earlier_id`, `_same_opening`, `_late_line`; `restart_without_opening` |
| One sender | `start_second_sender`, `send_stray_session`, `replay_capture`, `replay_capture_in_outage`, `unlisted_sender` |
| One sequence for each update | `reuse_sequences`, `misnumber_datagram`, `misnumber_heartbeats`, `omit_updates` |
| Several heartbeats in `max_age`; lines within `hold_timeout` | `send_heartbeats_rarely`, `pause_feed`; `delay_line_b` |
| A definition comes first, with an id below the limit | `update_before_definition`, `move_symbol`, `swap_ids`, `rename_symbol`, `change_symbols_in_gap`, `*_above_limit` |
| Valid kinds, statuses and symbols; unused bytes are zero | `send_unknown_values`, `define_empty_symbol`, `repeat_trade_as_refresh`; `leave_bytes_uninitialized` |
| A handler calls continuously, with times of the right clock | `pause_active`, `pause_standby`, `use_wall_clock` |
| Every host has the same file; a reload changes only plain hosts | `restart_with_other_config`, `reload_some_daemons`, `reload_wrong_file` |
| One writer, whose files are left alone | `start_second_writer`, `wipe_running_host`, `wipe_with_copied_segment`, `remove_statistics` |
| A handover needs a ready standby | `hand_over_repeatedly` |
| Oscillators agree within `clock_drift_ppm` | Once, with 2%: `fresh_age` and `delivery_age` failed, at 121 ms for a limit of 100. The product does not detect it |

Not covered: unsequenced, file and generator feeds; three publishers; a feed without a refresh cycle; hosts with different `max_age`;
misuse of threads, `fork` or pointers; NumPy batches; the C library's update callbacks; a conflated change's counts; damaged
recordings; real accelerators, switches and systemd. Symbol changes, user-defined kinds and changing subscriptions ran only at the low rate.

### Findings

| # | Fault | Result | Outcome |
|---|---|---|---|
| 1 | A takeover after more than a reader's `max_lag` | Idle readers took the backlog for their own lateness: a gap in 5 of 5 failures (P8) | Fixed in 36067c3 |
| 2 | Two symbols exchange their ids; a trading symbol moves | Fresh status "unspecified", and in the first case a wrong volume | Fixed in 31aed63 and 2de9460 |
| 3 | Old datagrams of the session arrive in a 300 ms outage | A restarted standby took over with fresh prices of 7 to 24 s | Fixed in f1d071e |
| 4 | A restart under the id of two sessions ago | Blind for the remaining 100 s of the run | Fixed in f1d071e |
| 5 | A restart under the same id while one line is late | Fresh at 59 ms, with a `max_age` of 20 ms | Fixed in f1d071e |
| 6 | A moving symbol has bytes after its NUL | Its old id kept a fresh quote | Fixed in 16ddc80 |
| 7 | One heartbeat of a higher session | All state lost, and other hosts blind for 10 s | Fixed in 16ddc80 |
| 8 | Two senders share a session id; an opening is missed; a sequence jumps and returns | Blind for up to 10 s | **Open.** It is the cost of the fix of 3 |
| 9 | A restated definition has flag 0x20 | The writer cleared another table entry, and a standby aborted | Fixed in bbfe391 |
| 10 | A handler publishes a misnumbered datagram after newer ones | A value went back for 13 ms | Fixed in 916b04b |
| 11 | A rolling restart at the full rate | In some, one host's readers get a gap. The restart probably outlasts the reorder window; not traced | **Open** |

The 27 feed mistakes first ran twice each on healthy publishers, and found nothing. Findings 3 and 5 need a publisher that joined in
mid-session, and finding 2 a session without an earlier feed gap. Random combinations with crashes found them within four minutes.
These findings also show that `wrong_answer`, `wrong_delivery`, `value_regressed` and `update_lost` catch real bugs. The tests plant a bug in
the records for each of those and for `trade_order`, and in a synthetic timeline for `latency_ratio`.

### Runs

da6d5a3 has the last change to the release build. After 664f476 came a shorter default timeout, a bound on a stale replay and the fix
of finding 10; the soaks were not repeated. `full` ran on the development machine, and the others on virtual machines of 8 vCPUs.
`machines` used seven of 2 vCPUs, with eight power losses, partitions and loss. Times are the worst of any reader, in ms. The last column
counts reports, of which one event gives one or more for each reader. About 50 earlier runs gave the findings above.

| Seed | Commit | Profile and features | Seconds | Episodes | Deliveries | Failover | Recovery | Violations |
|---|---|---|---|---|---|---|---|---|
| 801 | 664f476 | `sleeping` | 1,800 | 760 | 26.5G | 319 | 921 | 12: finding 11, in 5 of 8 rolling restarts |
| 802 | 664f476 | `sleeping`, mirror, drift | 1,700 | 707 | 23.9G | 311 | 789 | 77: finding 11, A, C, D, F |
| 803 | 664f476 | `sleeping`, linked | 900 | 379 | 13.2G | 334 | 549 | 26: C, D, F |
| 804 | 664f476 | `small`, VMA mock, unicast | 280 | 62 | 122M | 556 | 1,687 | 0 |
| 805 | 664f476 | `small`, Onload mock, mirror | 280 | 59 | 122M | 1,120 | 2,153 | 0 |
| 806 | 664f476 | `mistakes`, default timeout | 1,500 | 311 | 14M | 113 | 5,130 | 54: finding 8, F |
| 807 | 664f476 | The same, linked, drift | 1,500 | 306 | 16M | 76 | 9,465 | 111: findings 8 and 10, A, F |
| 811 | 664f476 | `machines`, default timeout | 142 | 13 | 20M | 270 | 604 | 0 |
| 832 | da6d5a3 | `full`, default timeout | 75 | 31 | 1.4G | 103 | 598 | 0 |
| 853 | da6d5a3 | The same | 78 | 36 | 1.5G | 88 | 345 | 0 |
| 852 | da6d5a3 | The same, mirror, drift | 78 | 35 | 1.3G | over 500 | over 1,000 | 9: E |
| 831 | da6d5a3 | `full`, only faults of readers | 80 | 40 | 1.4G | | over 1,000 | 17: E |
| 851 | da6d5a3 | The same | 80 | 42 | 1.5G | | 1,158 | 6: E |
| 841 | da6d5a3 | `machines`, default timeout | 141 | 13 | 20M | 286 | 690 | 38: B |
| 842 | da6d5a3 | `mistakes`, default timeout, mirror | 540 | 108 | 5.9M | 141 | 887 | 0 |
| 843 | da6d5a3 | `mistakes`, default timeout, linked | 540 | 107 | 4.4M | 120 | 9,418 | 38: finding 8, F |

P3's latency ratio was 1.00 in seed 831 and 0.92 in 851. Seeds 844 and 845 repeated the fault of finding 10 eighteen times at da6d5a3,
without a violation. The limits of `small` and `mistakes` are 2 s and 3 s. These reports stand as recorded:

- **A. Two deadlines of deliveries were too late:** by 87 µs after a receiver's pause of 1.5 s, and by under 1 ms on the host of a stopping
  linked publisher. Both runs had drifting clocks, and no query was too old. The first fits 300 µs of drift between an old update and a new
  clock bound. Neither was traced.
- **B. Ages of 154 and 112 ms against 110,** on every host, the publisher's included. The probes of the feed's path have holes of about 80 and
  110 ms there, which the audit does not excuse. The feed was probably delayed before the publisher's host; the second was under 3% loss.
- **C. A gap at a handover or takeover,** in four episodes, only for readers of everything. Filtered readers beside them had none, so the
  hosts continued the epoch, and the readers were probably late themselves.
- **D. Two takeovers without a fault of a publisher,** at a 50 ms timeout. One came with a feed gap while one line was being corrupted. The
  feeder had stalled for 5 ms, which exceeds `hold_timeout` if it fell between its two sends.
- **E. Sleeping readers of everything went blind** beside 19 unpinned spinning threads; 0.1.0 had 15. They run at niceness 5. One
  diagnostic run at -5 (seed 854) had no violation and a ratio of 0.96, so they probably wait for a CPU. The audit keeps its niceness.
- **F. `resource_growth`.** The traced series return to their earlier value (4 descriptors, 12 MB of a reader's address space, one file) or step
  at a reload (2.5 MB of a recovery server). Those of seed 802, up to 22 MB of a reader, were not traced.

### Errors of this audit

Each of these gave false reports, and the audit changed its own new rule or workload. Nobody else has reviewed the changes.

- An age counted from the last message that a state includes. The record of a continued epoch or of a feed gap rightly has the time of
  the next message, which gave 101.2 ms against 100 and 20.18 ms against 20. Only those two positions now count from the next message.
- `update_lost` blamed a takeover for a slow reader's own gap, which is reported as an epoch change if it spans one. A reader that is late
  or lapped in the same episode is now left out, and so are a relay's crash and the displaced publisher's own host.
- The digest included the flags that the writer adds to a definition.
- A replayed capture could come from an earlier run under the same id that no running publisher had heard. That gave fresh prices of 12 s,
  but the datagrams equal those of a restart. It is now a documented limit, and the fault no longer draws it.
- A trade sent as a well-formed user-defined kind counted as a trade.
- A backtest's time is the start of the recorder's poll, so it can precede an update's arrival. Its rule allows that, and two `max_age`.
- Deadlines included the start of 18 Python interpreters, which takes over 3 s on two cores; and the file count included the audit's own files.

### Review of the fault tests that changed since 7e4c913

Read from the differences and their authors' lists, without new runs. No rule of 7e4c913 is weaker on the workloads of 7e4c913.

| Change | Reason for the verdict | Verdict |
|---|---|---|
| Scenarios allow a takeover without a fault below a 50 ms timeout | Every older scenario with two publishers disturbs one, except `healthy-10-minutes`, which keeps 50 ms, as the audit does. `epoch_stability` is new | As strict |
| All checkers accept a higher epoch without a snapshot | The numbering continues, so content is checked across it | As strict |
| They skip the feed gap event that follows an incomplete snapshot | It is new and changes no state | As strict |
| The scenario digest masks flags 0xE0 of a definition | The writer sets them, and the validity rules check their effect | As strict |
| 40 listed violations for each rule instead of 200 in all | Deadlines can no longer hide a wrong answer | Stricter |
| `HostsFailOverToAnotherServer` became a test of hedging | Its limit fell from 50 to 5 ms, and the counter's assertion moved | Stricter |
| Tests of refused batches, early updates, duplicate symbols, line sessions and DBN venues expect the opposite | They asserted the faults of 7e4c913 | Corrections |
| Recording and feed file tests | They cover both formats, and every flipped bit | Stricter |
| The allocation test leaves out a writer's construction; the fuzzer sums two more drop counters | Set-up may allocate; the same drops have new counters | As strict |
| A planted bug of the simulation may break another rule first | Its own rule must still fail, within the same seeds | As strict |
| The simulation ended a run without a violation after an epoch that compared no update | It excused any later wrong answer, for a choice of the product | **Weaker.** 2f66b01 fixed the product, and d16e775 removed it |
| `narrow-link` lost its link at 1.05 times the stream | It had failed with both | **Weaker.** Restored as `two-narrow-links` |
| The simulation allows 11 s for P4 if a publisher missed the opening of a session whose id is not the highest | Only new faults reach it, but it was widened after failures | **Weaker** than P4; finding 8 |
| It never combines `old_session` with `lower_session_id`, or `different_ids` with `restart_same_id`, and no two outliers are equal | A publisher cannot decide these, so the seeds say nothing about them | **Weaker**; a limit of P1 |
| Status and volume are optional after a symbol is displaced | A valid value is still compared; only completeness is checked less | **Weaker**, for new faults only |
| Its new rules excuse a value that goes back on a wiped host after 500 ms, and P8 with differing handlers or symbol moves | 7e4c913 had neither rule | Accepted; limits of P1 and P8 |
| With a mirroring standby, an age counts from the arrival at any publisher | Either may have sent the copy | Accepted; a limit of P6 |

# The audit of 0.1.0

## Does the checker find bugs?

`test_audit.py` corrupts real records, for every rule but `process_exit` and `publisher_roles`. That does not test the recording, so
these bugs were also planted once in a copy of the product (profile `small`, seed 9). The same copy without a bug had no violation.

| Planted bug | Rules violated |
|---|---|
| One bit changed in one update of 100,003 | `update_content`, `state_content` |
| One callback of 100,003 skipped | `update_count` |
| No `on_gap`; no `on_status`; empty `changed_instruments` | `position`; `status_callback`; `changed_instruments` |
| Snapshot stamped one too low | `snapshot_content`, `update_count` |
| Queries do not read the clock | `fresh_but_not_live` |
| Fresh for 10% too long | `fresh_age`, `delivery_age` |
| Blind after 2 s | `blind_deadline` |
| A feed gap leaves fields valid | `fresh_value`, `fresh_but_invalid`, `valid_without_update`, `state_content` |
| The standby omits one batch of 50 | `state_lost`, `bystander_blind` |
| Takeover timeout five times too long | `failover_deadline`, `bystander_blind` |
| A descriptor leaked at each snapshot | `resource_growth` |
| A publisher never steps down | `publisher_roles` |
| The feed is accepted from any address | `false_failover`, `update_count`, `state_lost`, `process_exit` and two deadlines |

## Runs in namespaces

The full rate and default settings, on 24 vCPUs of a virtual machine, which up to seed 207 was also compiling. Times are the worst of any reader, in ms.
Recovery counts from the end of the fault, which for a killed daemon is its launch.

| Seed | Commit | Run | Episodes | Updates checked | Failover | Recovery | Fresh age | Violations |
|---|---|---|---|---|---|---|---|---|
| 101 to 105 | before c4f5885 | | | | | | | Finding 1 |
| 201 | 635bcdb | 80 s | 34 | 1.5G | 274 | 644 | 0.998 | 0 |
| 202 | 635bcdb | 93 s, the added faults | 41 | 1.9G | 188 | 1,132 | 0.997 | 6, the audit's error A |
| 203 | 635bcdb | 93 s, unicast | 43 | 1.8G | 221 | 682 | 0.992 | 0 |
| 204 | 677c9ff | 94 s, mostly overlaps, wipes and reboots | 35 | 1.7G | 208 | 980 | 0.996 | 0 |
| 205 | cb6047c | 94 s | 41 | 1.8G | 184 | 1,262 | 0.998 | 5, finding 3 |
| 206 | cb6047c | 968 s of profile `small`, whose limits are 2 s, 3 s and 100 ms | 203 | 0.45G | 568 | 2,413 | 99.9 | 0 |
| 207 | 0257d95 | 93 s | 39 | 1.8G | 116 | 373 | 0.997 | 0 |
| 402 | caeee92 | 79 s, unicast | 35 | 1.5G | 95 | 243 | 0.998 | 0 |
| 401 | caeee92 | The soak: 1,806 s, 320 epochs, 7,217 snapshots | 740 | 35.9G | 164 | 494 | 0.998 | 0 |
| 502 | d82c5ca | 80 s, unicast, on 32 vCPUs | 31 | 1.6G | 173 | 306 | 0.991 | 0 |
| 501 | d82c5ca | The soak, on 32 vCPUs: 1,808 s, 337 epochs, 7,905 snapshots | 739 | 35.7G | 300 | 528 | 0.998 | 0 |

The soak of seed 401 ran once, on an otherwise idle machine with 1.5% steal time. Its 6.5 GB of records took 4.7 minutes to check on 8 vCPUs, and all
18 readers ended exact. No process changed its descriptor count between the compared samples. Anonymous memory grows at first and then
levels off: over its last 12 minutes a receiver gained 1.5 to 1.7 MB and the publishers 2.9 and 9.3 MB, of which at most 140 kB fell in
the last third. Each publisher's address space varied by one step of 64 MB, and that of the other daemons not at all. First touches of
preallocated buffers and a malloc arena would explain this; it was not traced.

The soak of seed 501 also ran once. Its worst failover is nearly twice that of seed 401; one run of each does not say whether the seed or the
product is the cause. Descriptor counts stayed constant, and over their last 12 minutes the receivers gained 1.5 to 2.2 MB. The publishers gained
18 and 83 MB, in a few steps of whole huge pages, and at most 350 kB in the last third. That fits the standby's retained feed, whose 80 MiB are
reserved at start and touched only after a feed gap. No publisher of the run had more than 144 MB of anonymous memory.

## Runs on separate machines

Eight virtual machines of 2 vCPUs, joined by tunnels with a 2 ms round trip and MTU 1500; unicast, 24,000 updates/s, `max_age` 100 ms,
other settings default. A power loss kills the processes and keeps `/dev/shm`, so about half were followed by a wipe. Fault times are
known to 0.1 s, and a failover counts from 50 ms before the stated time.

| Seed | Commit | Faults | Episodes | Failover | Recovery | Violations |
|---|---|---|---|---|---|---|
| 301 | 635bcdb | Power loss of the active publisher (5 times), both publishers, a relay and all receivers; the active one paused, isolated, and destroyed and replaced; a split; a one-way partition; 5% loss, reordering and duplication; wall clocks 1 h back and 2 h forward | 21 | 186 | 1,113 | 51, the audit's errors B and C |
| 302 | 677c9ff | Power loss under 3% loss, at a 20 ms round trip, inside a split, and of all publishers and servers after the clock went back a day; delays of 60 to 150 ms; a capped link; both publishers paused; 10% feed loss | 18 | 134 | 549 | 0 |
| 403 | caeee92 | Power loss of the active publisher (4 times, once under 5% loss), inside a split, and of a relay, all receivers and both publishers; the active one paused, isolated and terminated; wall clocks 3 h back and a day forward; delays; a one-way partition; 10% feed loss | 19 | 241 | 544 | 0 |
| 503 | d82c5ca | Those of seed 403 | 19 | 185 | 1,093 | 3, the audit's error C again |

## Findings

1. **A wiped host followed a lower epoch whose publisher was dead.** Fixed in c4f5885.
2. **A wiped host's start-up can use most of P4's second on a virtual machine.** In seed 204, 0.9 s of the 0.98 s passed before the
   receiver's first log line, while it populated its new segment. The first guess, huge page compaction, was wrong: the kernel counted no
   stall. The hypervisor takes free pages back after 2 s. In a program that does nothing else, populating 200 MB took 8 to 18 ms right
   after freeing them and 116 to 1,741 ms some seconds later; four threads took 119 to 1,068 ms. Keeping the memory warm would hide a
   cost that users of such machines pay, so the audit does not. The expectation that the soak would therefore miss some deadlines was
   wrong: with the machine idle, none of its 66 episodes with a wipe or reboot took over 494 ms.
3. **Readers go blind when the hypervisor withholds the CPUs.** In seed 205 three sleeping readers of everything were blind, one for 0.7 s,
   in a slowdown that began 0.25 s before a harmless fault. Every host was stale, the publisher's too; the feeder, which runs no
   product code, lost 180 ms in half a second; the machine showed 13% steal time a minute later. No answer was wrong. The audit now
   prints each episode's steal time beside a violation, and still counts it.
4. **The audit missed a late blind status.** A reader that stayed barely fresh with a backlog was held stale beyond 1 s by the hysteresis of
   `report_status`. An overloaded scenario found it, and 8eff478 fixed it. The audit has the rule, but no run of it reached that state, and the
   review below read only what had changed.

## Errors of the audit itself

- **A. A reboot that kept the boot id.** Readers that start before their writer saw a segment of this boot with another clock offset,
  and refused it as a misconfigured time namespace, which is right. An emulated reboot now changes the boot id too.
- **B. Ages of 110 and 112 ms against a limit of 110,** for all readers at once, those on the publisher's host included. The audit counted
  from the send and assumed a path delay below 5 ms, but P6 counts from the arrival. Instead of a wider allowance, the feeder's machine
  now sends each publisher an ICMP echo every 2 ms, and a message counts as arrived when the next echo has returned. In seed 302 that
  bound exceeded 15 ms 194 times and reached 47 ms. Seed 301 has no such record, so its cause is inferred.
- **C. A recovery of 1,113 ms on a replaced machine** counted from a command that launched the daemons 0.39 s later. From their launch it
  was 0.72 s, nearly all of it finding 2. Seed 503 repeated this at the cold start of the standby: 1,093 ms from the command's return, and
  0.75 s from its readers' first record. Its publisher's first log line came about 20 ms before they were live. The three reports stand as recorded.

## Review: "Track defined instruments in the simulation's checker" (6fec1c7)

The rule excuses a skipped update after a feed gap if the instrument's definition was missed. Verdict: the old rule was wrong, and the new
one is at least as strict.

In seeds 103087, 104141 and 110479 the old rule ran inside `on_gap`, when the subscriber already had the next epoch's state. It compared a
stamp of that epoch (3, in the last seed) with a sequence of the previous one (63). No definition of the instrument had been delivered, so
the skip was the documented behaviour. Skips were then planted in the client, only in runs with feed gaps, where the two rules differ:

| Planted in 200 seeds | Old rule | New rule | Only the old one |
|---|---|---|---|
| Nothing | 0 | 0 | 0 |
| One callback of 1,009 omitted, with the state applied | 149 | 150 | 0 |
| One update of 1,009 dropped | 149 | 150 | 0 |
| One first definition of 7 dropped | 98 | 98 | 0 |

Both rules believe a snapshot that calls an instrument undefined in such a run.

## Review: "Declare the overload of a rate search and of an unpaced run" (fe4cd69)

Verdict: the old rule was wrong, and the replacement is right, but it checks less in one respect. Blind is the promised status of a reader
that cannot keep up, and these two kinds of run exceed the capacity on purpose. One trial of 260M updates/s for three sleeping readers:

| Runner | Client | Result |
|---|---|---|
| Old | Unchanged | 3 `unjustified_blind`, and no other violation |
| New | Unchanged | No violation; the trial is not held |
| New | Planted: never leaves blind | `unjustified_blind` and `final_position` for all three |

The declared fault enters only the timing rules. A reader that goes blind without cause and recovers before the feed ends now lowers
`max_rate` instead of failing the search, and passes the unpaced run. The paced run of `slow-readers` still applies the full rule.

## Review: the feed's measured path delay

Read separately from its author, without a new run. Counting from the send was wrong, because P6 counts from the arrival. The new rule moves
an update's arrival only where an ICMP echo of the same 2 ms was late too. The kernel answers those, so a paused or slow publisher earns
no excuse, and an echo later than 80 ms earns none. It is generous in two ways: a round trip stands for the one-way delay, and a late
echo from either publisher counts for both. So P6 is checked on separate machines only to within the round trip of that moment. Runs in
namespaces write no delay file and are unchanged. Accepted.

## Review: the changes to `full-scale` before its first pass (ff9728b, 325d6ef)

Read separately from their author, without a run: e5c309d against e5fe2ad. Verdict: **rejected. The replacement is less strict, and its
passes do not count.** Nothing shows that the first version was wrong, only that the product needed too much CPU for it. A change may stay if
it reduces neither the offered load, the fault combinations, the checker's limits nor what the checker observes.

| Parameter | First | Changed to | Effect | Verdict |
|---|---|---|---|---|
| `burst_period` | 1 s | 2 s | 7 bursts instead of 14, and 2.4M/s on average instead of 2.8M/s. The slow readers, the dead recovery server and two of five 2% losses no longer meet a burst, and none follows a fault in a burst within P4's second | Restore |
| `max_age` | 50 ms | 250 ms | It defines live, so a reader 250 ms behind meets the deadlines of P4 and P5. P6's limit and the oracle's resolution (`max_age` / 50) are five times wider, and no stall below 250 ms tests P6 | Restore |
| `max_lag` | 200 ms, the default | 150 ms | Readers discard a backlog sooner, so P1 is checked on fewer updates. Below `max_age`, it mostly removes replay while stale | Restore |
| `sleep_interval` | 10 ms, the default | 25 ms | Up to 2.5 times fewer wake-ups, each of which makes a query for P6 | Restore |
| `request_timeout` | 10 ms | 20 ms | Halves the highest retry rate at the recovery servers (F2) | Restore |
| Publisher's crash | 10.95 s | 11.95 s | No longer during the 2% loss. That holds 60 more readers to P5, but removes the only failover with repairs in progress | Restore |
| `idle_sleep` | 500 µs | 2 ms | Saves CPU and adds delay under the same limits. It spreads the NAKs of an outage; `nak-storm` keeps 500 µs | May stay |
| Outage of all hosts; wipe | 2.95 s; 6.95 s | 1.95 s; 7.95 s | Still inside bursts. Three outages instead of two, one of them during the wipe | May stay |
| `duration`; `trace_duration` | 14 s; 1 s | 15 s; 2 s | Longer, with less repetition | May stay |
| Readers' nice increment (db5dbbc, 325d6ef, 3c627bd) | 0 | 7; filtered 13 | Stands for the daemons' own cores and excuses no reader. Daemons starved by readers are not tested | May stay |
| Three cores for each host (3c627bd), none reserved for a recovery server (b382aeb), huge pages (4f33174) | | | Properties of the emulated machine. They must be stated with the result | May stay |

The checker's deadlines did not change. A reader's first stale period now counts from its first poll (b85d12b), which is right, since only a poll
can report; its other changes add a rule or concern reported figures. Neither version checks P3 or limits the number of epochs. A run counts
only if it is not scaled down, which waives P5's deadline, and if it meets the targets `burst_rate` and `recovery_max_ns`, which are not part of
the exit status.

The replacement followed in 01add89. Against e5c309d, `full-scale.toml` now differs only in what may stay: `idle_sleep`, the times of the outage
and the wipe, and the two durations. All six restorations are there. Accepted.

## Review: the speed work after e5fe2ad

### The product

The whole difference of `src` and `include` was read for wrong, torn, skipped or too-old answers, crashes and stalls. No bug was found.

| Suspicion | Why it does not hold |
|---|---|
| A filtered snapshot reuses an id whose symbol changed | Every definition of a known id that is no restatement, every install that changes or removes a symbol, and a new writer's first install move the change position. Duplicate symbols and a new segment disable the reuse, and failed copies keep the earlier set. |
| The Bloom scan misses a key | Scalar and vector indexes agree modulo 128, key 0 is inserted again after each reset, and keys of another lap are compared separately. A false match is read and skipped. |
| A vector run crosses a lap without the fence | A run ends before the last slot of the lap, the batch and the staging array. |
| A query inside a callback, or an exception, sees unapplied updates | Every query applies them first, and so does leaving the batch. A record that changes the deadline rule ends its batch. |
| An origin time below its datagram's base is rounded up | As in format 1. An arrival time must bound all later arrivals, so the base is a valid bound too. |
| Deferring live data stalls a host or hides a new epoch | It lasts only while held updates can be written and the socket is under half full. Relays and the active publisher never defer. |
| Skipped probes make data look younger | The bound decays with its age whether or not a probe is sent. |

Three runs at 2620391 and ebb8207 back the reading. A separate program encoded 16M updates with values around every power of two, at each MTU
from 576 to 9000 and in both vector widths, under ASan and UBSan: all decoded exactly, none younger, and 677,000 damaged datagrams with a valid
checksum gave no crash and no id or kind out of range. `SubscriberProperty` passed 20,000 seeds, and the simulation 3,000 new ones (from 7100000).

The later changes up to d82c5ca, the fix of finding 4 among them, were read too. Withholding live now ends at the blind deadline, and live still
requires a fresh deadline, so P6 is not affected.

### Fault tests and their harness

| Change | Effect | Verdict |
|---|---|---|
| The injector finds the active publisher 100 ms before a fault, not 30 ms (1f6cdcd) | Faults keep their scheduled times, and are late less often, so they still hit their bursts. The closest two faults of a publisher in any scenario are 500 ms apart, and the first of those pauses the standby. | As strict |
| The recorder hashes and checks the order inside the callback (d7f5f22) | Every delivery is still hashed with the same function, and compared with the previous sequence and the epoch. Queries and samples are unchanged. | As strict |
| The state digest prefetches (6f06517) | Every handle is still read through `get_last_state`. | As strict |
| The feeder writes updates in place and its records through a mapping (d7f5f22, 39aacc4) | The same updates and times. A prefix is stored after its payload, and type 0 is no record's. | As strict |
| The planted bugs follow the new source lines | The same bugs. | As strict |
| The simulation's repair volumes count 24 bytes an update | The ratio of 5/4 and the minimum of 200 updates remain, so the upper limit in bytes is lower. | As strict |
| The model checks publish whole batches, and do not vary the line's last word | That word is the version, which is loaded separately before and after; only its top bit is used, and no version has one. Single appends remain at the end of each run, and three races are new. | Stricter |
| The datagram fuzzer builds data with the encoder, up to 10 updates instead of 12 | Ten extended records fill the smallest MTU. Patches with a valid checksum still reach every byte. | As strict |
| Separate machines probe the feed's path after 1 ms instead of 10 (46864cf) | The allowance is still the longest measured round trip, with nothing added. The old probes understated a stall by up to 10 ms, which caused [38 false reports](separate-machines.md#the-checker-needs-the-feeds-path-delay). | A correction; the rule is unchanged |

## Review: the simulation's replaced tests and allowances (0.3.0)

Read against ff4d157 by someone who wrote neither. [simulation-exemptions.md](simulation-exemptions.md) has the tables.

| Replaced test | Verdict |
|---|---|
| The two `StandbyWithALateFeed...` | Stricter. The old ones required a price of 300 ms to be fresh. The new ones keep the gap count, and narrow the tolerance from 50 and 60 ms to 10 |
| `StandbyWhoseFeedTrailsTheStreamAcceptsAHandover` | Right at 4 ms. No test requests a handover to a standby that is 10 ms late, which the old one covered |
| `AddsTheExcessDelayOfTheStandbysFeedToItsAges` | The same assertions. The promise is weaker by `feed.max_delay`: at ff4d157 a mirror added all 4 ms of its lag, and now none of the first 5 |
| `ReusedSessionStartIsStaleUntilOneReset` | Stricter on safety and 60 ms looser on liveness, which the user documents state |
| Kinds `reused_session` and `earlier_session` | They follow the new contract: no recovery without an operator |

The table lists 2 of the 43 test names that are gone. By their names, the others test the inference of restarts, the 200 µs rule for
holes or GRO's special case, which the design removed, or were renamed. They were not compared line by line.

Each of the seven pairs of histories is indistinguishable as stated. Two allowances were wider in the code than their pair, and three were in no table:

| Allowance in the code | Why it is too wide | Outcome |
|---|---|---|
| A failover run waits for a ready standby in any quiet market | The pair needs a linked handler. A UDP standby has the stream's ids | Narrowed |
| Agreement under a mirror is postponed by any impairment, also between two plain hosts | The pair needs publishers that cannot hear each other | Narrowed in a1d66fa |
| The operator resets whenever the product's own state looks wrong | It would repair a product that followed a stray heartbeat | Narrowed: a reset needs a fault kind that can require one |
| P8 counts no reader on a publisher's host | The promise includes the standby's host | Narrowed for two publishers |
| `changed_instruments` is unchecked once feed gaps are allowed, which is from the start in most runs | A field that is valid now and differs must be listed in any case | Narrowed to that |

Also unlisted, and left: `reported_losses` turns off the check of a feed gap's range for the whole run; `source_clock_steps` limits the wall
clocks' error to 1 ms instead of 30; P8's exception for a more complete table reads the product's own `complete_from`.

A first form of the last narrowing compared two true states, and failed 18 of 3,000 seeds. With the reader's own valid fields as the later state, none fails.

## Review: the audit's port to live feed 2 (98ee284)

Accepted. No checker changed. The faults keep their steps, and each that drew between a higher and a reused id is now two.

| Change | Effect |
|---|---|
| Stray sessions, misnumbered heartbeats and replayed captures are harmless | Stricter: no reader may notice them |
| The wait for a ready standby is the recovery deadline plus a refresh cycle, not 10 s | Stricter |
| Nine mistakes are followed by `furlong reset-feed`, and deadlines count from it | Looser, as the contract is. The reset ran even without a conflict, and nothing checked the time before it. `live_in_conflict`, `conflict_unnamed` and `position_regressed` now do |
| `misnumber_datagram` is among them | Weaker than 0.2.0, which recovered from one such datagram by itself. P4's limits state it |

In the review of those three rules, `conflict_unnamed` could pass on a cause that an earlier episode had logged. It now reads only the episode's lines.
In the profile `mistakes`, `position_regressed` compares only snapshots; `value_regressed` covers the updates between them.

## Review: "Check the deadline of a conflated change" (ff4d157)

Accepted: strictly stronger. The checker takes the larger of two ages, at the answer's time and at its deadline, and the record had no deadline
before. The deadline is converted to the checker's clock as a delivery's is, and is judged against the subscriber's sequence, whose state the
change has. Only sampled changes that are fresh are checked. The planted bug `late_change_is_fresh` covers the rule.

## Reviews: other replaced tests of 0.3.0

| Commit | Change | Verdict |
|---|---|---|
| 84d3c16 | Two incident tests accept a fractional duration, and wait for the 100 ms collection | Stricter: they now compare the duration, and the first cause |
| 63db43b | The test of `doctor`'s feed interface runs on bridged hosts | The same three cases and patterns |
| a806170, b64d4a2 | Three client tests assumed that each restart of a writer interrupts its readers | As strict: the old assertions stay for a writer without a table, and two new tests and the model check cover a resumed one |
| 445554a, a1d66fa | Two `Mirroring` tests follow the running digest | As strict. One has its first assertion again, and the other cuts the primary for longer so that it still reaches the takeover |
| eddc4c8 | P8 does not count the gap of a feed session that begins during the failover | Right: that gap exists without a failover |
| f663d8a | P8 does not count the gap of a host that was ahead across a restatement | Narrow: one reader, one range. It is a limit of P8, which the user documents must state |
| aab46d2 | Three rows of the election's table | They follow the changed backoff, and add two cases |
| 7a4adca | Both reader checkers share the rules of order | Stricter for the simulation. Each dropped condition follows from the others |
| f372744 to c755beb | A full socket is a loss; the carried delay includes the network's; a restarted source's times rise | Right |
| The same | A disturbance 300 ms after the faults restarts the wait instead of failing the run | **Looser.** P4's second is unchanged, but a needless takeover within it passes |
| The same | The operator may repeat each reset that every host has lost | **Looser** than one command. It is a limit of the product |
| The same | The operator resets when a reader's text recommends it | It reset a healthy feed (`--only conflation --seed 11`), and could hide a stuck reader. It now needs a fault kind that can require a reset |
| e381e77 | Loss rules keep no set | The same distribution of loss |
| ddb03b9 | A narrow link is a factor of the measured stream, off the sender's core | **Lighter.** The 1.05 link is 1 to 4% wider, and by reading the measured second includes the opening, about 3% |
| 0b023f9, 1f19933 | P8 excepts a sender's own sequence jump, and a standby that reports another handler's ids or times | Narrow: each needs the fault that causes it |
| 768556a | Agreement waits for a paused writer again | Within the pair of histories |
| 5be7da3 | A repeated change cannot overtake | Right by the documents; it has a test |
| edfd410 | The ITCH readers sample between messages, and the replay is longer | Right: the exchange has no state inside a message |
| f133a3d | Which message of a restarted run is withheld | Still only at an earlier run's exact position |
| The test of a killed writer | 300 rounds instead of 300,000 updates | Fewer rounds, with the same assertions |

## Reviews: the changes after 0e5b741

Read from the differences of `tests`, `tools` and `scenarios` by someone who wrote none of them.

| Change | Verdict |
|---|---|
| A pending reset is no instability for P4 | Right for one that is withdrawn. **Too loose** at first: a reset after the stable period ended the run unchecked. b1e576b fixed that |
| After a differing copy, P7 requires no field from before a publisher's next own table | **Too wide** at first: it outlived the process that knew of the difference. 0af1741 fixed that |
| Nor does it require a standby's state from before it last reported `feed_differs` for an altered quote | Narrow: it needs the fault in that process's life. It reads the product's own readiness, so it would not show finding I, which has its own test |
| P8 excepts a host that was ahead across sibling epochs, or across handlers with other ids or times | Within P8's stated limits. It asks for the fault kind, and not whether that update differed |
| P8 excepts a standby with other ids while the stream is empty | Within the same limits |
| P8 does not count a feed gap that ended before the failover | Right: that gap exists without a failover, and a snapshot still counts |
| A reset that a reader's host followed counts once the host has left it | A correction. Each reset still lets a reader go back once, and now only with a new segment |
| A restarted run's held message is withheld if a late line brings the old run to its sequence | **Lighter**, but the two histories are indistinguishable |
| No crash in a quiet market with a reused session start until a UDP standby is ready | **Lighter.** P5 needs a ready standby, but such a run no longer shows one that never becomes ready |
| A withheld copy never lowers a handler's first contiguous index | A correction |
| `DatagramThatDiffersAtTheStandbyEndsTheEpochWithinMaxAge` | As strict: it now says exactly which readers have a gap |
| The election's table | It follows the new rules, and has more rows. Three delays are longer: a restart, a mirroring standby and an unreachable epoch without a quorum |
| The encoder's tests and the fuzzer use the new encodings | As strict. An unknown status is tested inline and in an extension |
| `TimedCluster` has random values | Heavier: constant ones would have shrunk its snapshots under the new encoding |
| The injector finds the active publisher again after a takeover in its 100 ms lead | As strict: the fault hit the standby before. That one fault starts later |
| `two-fixed-links` | Stricter: it restores the fixed rates beside `two-narrow-links` |
| A wall clock that was behind loosens the tolerance of every run with that session start | **Looser** for P6, by that clock's error. A publisher cannot tell those runs apart |
| A reset that a host has left is spent only when the reader goes back | **Looser**: the permission lasts longer. It is still one for each reset, and needs a new segment |
| A message that a handler loses is not its run's lowest; a handler that starts in a reset's step forgets what has arrived | Corrections of the model |
| The count of epochs under constant faults ends one step earlier | Right: that step could follow a fault's end |
| Epochs are also observed before each receive | Stricter |
| `failover-linked-pauses` no longer claims handovers | Only the description changed: its restarts always were crashes |

## Reviews: the changes from 660c445 to 7fd4cc2

Every difference in `tests` and `tools`, read by someone who wrote none of them. No scenario changed. New tests are not listed.

| Commit | Change | Verdict |
|---|---|---|
| d9ac377 | `update_lost` no longer excepts a reader that was also late or lapped | Stricter |
| d9ac377 | The simulation's checker lets a reader's own gap span an epoch | As strict: the model must confirm the continuation |
| d9ac377 | So do the audit's and the scenarios' checkers | **Looser.** It follows the documented contract, but neither confirms the continuation, so a failover's gap that was reported as `late` would pass. The final audit checked that separately. Part of finding F now has the cause `late`, and is still a gap |
| d9ac377 | Two `Lateness` tests set `max_lag_ns` | The same assertions. The default changed, which CHANGELOG.md states, and two new tests bound it |
| 8986433, 3d30c11 | The audit's linked handler reads with `UDP_GRO`, and publishes each send in one call | **Lighter.** Each datagram is still validated, and the system calls were the handler's cost. But no run now shows one call for each datagram at 10M/s |
| 71b7561, 7a13e2d, e220106 | An untimed heartbeat bounds the age in later runs with its session start | **Looser** for P6, and justified: the calls equal those of one run with lost messages. The first two forms were too wide: any publisher, then any sequence |
| 8865e6e | After a reset, P5 counts from the feed's next update | **Looser.** Only an update starts a session, so a reset in a quiet market leaves readers blind until then. That is a limit of the product |
| 8865e6e | No clean failover while a handler withholds updates | **Lighter**, and narrow: the model itself dropped them, and the standby cannot know yet |
| 8865e6e | A process that gets a differing copy after its restart counts as contradicted | **Looser** for P7, within the existing allowance: it needs that datagram |
| 8865e6e | A confirmed heartbeat ends a handler's contiguous range, a slower line's copy does not extend it, and a wall clock that steps back during a hold voids it | **Looser** for P7, as corrections of what the publisher got. The first reads the product's own position, so it would excuse a publisher that skipped too early |
| f4b3761 | The operator also resets for a host that is ahead by messages without updates | **Looser** for P4, within its limits: it needs another run that outranks the true one. The host names no reason that recommends the reset, so the model knows more than an operator does |
| f4b3761 | `StreamWhoseMessagesHaveNoMarkIsNotContinued` now makes the standby take a snapshot | Narrower, with the same assertions and one more. The product now continues messages that it has compared, which has its own test |
| 8865e6e, e631e99 | Four rows in the election's table | Stricter; no row changed |
| 8865e6e | The snapshot fuzzer sets the epoch itself | As strict for entries and epochs; `StateTable::start_epoch` is gone |
| 101f0ae, fb4ccf4 | The fixtures `ElectionWithResets` and `PartlyAnsweredRepair` | The same cases, and one more each |
| 3026e52, 51f3174 | The reset's incident test bounds a gap's duration; the summary's test expects the message | Stricter |
