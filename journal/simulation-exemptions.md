# What the simulation's checkers allow

## Problem

The checkers of 0.2.0 excused cases in which the product was wrong. Each exemption had to go, or rest on two histories that no program can
tell apart.

## Removed

| Exemption of 0.2.0 | Now |
|---|---|
| Two pairs of kinds were never combined | All combine, within what a UDP, a linked or an unsequenced feed can have |
| Monotonicity started again at a wipe | It lasts for the reader's life, and covers repeated trades |
| 11 s for P4 | 1 s |
| Refused snapshots were ignored for three kinds | Any refusal fails the run |
| P8 was skipped for three kinds | It holds for every sequenced feed whose standbys say ready |
| No feed faults in failover and constant-fault runs | They have them |

## Indistinguishable histories

[The four feed rules](feed-rules.md) ended the allowances for private sessions, best delays, steps of the source's clock, restatements and heartbeats without a time.
The table at 27ef8a3 has them.

| Allowance | One history | The other |
|---|---|---|
| A restart under a reused session start is not delivered exactly at the old position | Messages 1 to 8, a pause, message 9 | Messages 1 to 8, a restart whose messages 1 to 8 are lost, its message 9 |
| Nor is the lowest message that a publisher has of it, if it was held until a late line brought the old run there | Line A lost messages 1 to 8, and the slower line B supplies them | Line A lost the new run's messages 1 to 8, and line B still has the old run's |
| With reused session starts, a snapshot directly follows a message of its run | The snapshot, then that run's next message | The same snapshot, then another run's message with that sequence. A snapshot has no feed time |
| A heartbeat that is ahead ends no state, so after a reset P5 counts from the feed's next update | Messages were lost | The heartbeat's sequence is wrong, and the other line is right |
| Differing copies under a mirror count only once the publishers hear each other | The active publisher crashed, which the mirror must hide | It is cut off, and serves other hosts another quote |
| After differing copies, P7 requires no field from before a publisher's next own table, and none from a standby that reports `feed_differs` | The standby's line had the wrong copy, so its table is wrong | The active publisher's had |
| A reset that is numbered at or below an earlier epoch may have to be repeated. That takes a wrong wall clock and lost segments | A wiped host enters an old generation, which the reader missed or has followed | The operator has just started it |
| A datagram that a full socket dropped, or that a wrong wall clock refused, is not the first arrival | The kernel dropped line A's copy | The line lost it |
| A restarted linked standby is not ready in a quiet market | Its handler has the stream's ids | It has others, and has passed no update |

## Other allowances

These follow from a promise's terms or from a choice, not from such a pair.

- P7 and P8 are promised only for a sequenced feed.
- P8 does not count the gap of a reset, a new session, a jump of the sender's sequence, a more complete table or a change of symbol. Each has
  that gap without a failover. Nor does it count one whose standby, with other ids or source times, reported `feed_differs` before the failure.
- A complete state with other ids or quotes, or from before the active handler's stated loss, on a line that is too late to be fresh, does not replace a fresh incomplete one.
- The source keeps its side of rule 3. A probed clock never steps. A declared one is never ahead by more than the declared error, but may be far behind, and wall clocks step by an hour.
- Heartbeats without a time make nothing fresh, so they get one after the faults, and in failovers of a rare unsequenced feed.
- A late standby may supply a more complete table in the second half of constant faults, which takes two epochs instead of one.
- In half of the runs with constant faults, handlers load no snapshot in the last 2.5 s. In the others, each one that is accepted permits two more epochs.
- After a handler has passed a message without its content, P7 requires no earlier field from a standby that had joined late. Their streams differ, so it discards the table that it copied.
- A handler's snapshot need not reach readers once its publisher has asked for another, also between two messages (seed 85006154).
- A standby that has replaced its snapshot by a table without a gap may then copy a stream with a later gap, if that has each of its fields again. Readers must have every field of that snapshot, but not its coverage (seed 106015386).
- The first snapshot that a handler loads after the faults, while every reader is live, is a new gap with its own second (seed 83008035).
- A sender that restarts under its old session start has later feed times than before (by 6 ms if its clock is in a standstill). One whose clock also stands still sends what
  looks like a retransmission. Its content differs, but no publisher keeps content, and a lost datagram would hide that too.
- With `unequal_lines`, the retained feed covers the difference between the lines. With `variable_messages`, a publisher's ring has at least 64 slots.

## Sweeps under the four feed rules

The age checker has no model of the product's clocks any more: it compares with the true time at which the source sent an item. Every empty message is an entry of the feed's model, so a
stream's sequence maps to the feed without reading any ring.

| Fault of the product | Cause | Fix |
|---|---|---|
| A segment's position decreased | A held gap at a session's first message left that session's empty table in it | No gap is held on an empty table |
| A price went back after an old reset | A wrong wall clock had numbered that reset above the publisher's first epoch, so it forgot its position, and took a slower line's copies | It refuses repeats after adopting a generation |
| A trade was delivered twice; a price went back | A wiped host entered a generation again that the reader had followed. The reader's position was known only as of its last check, up to 10 ms earlier | It records its position before that snapshot |
| Both handlers stated a loss, and it vanished (found on real processes) | Each copied the other's table | A publisher takes no table from before its stated loss |
| Takeovers without end | After a heartbeat without a time, a standby took itself for timely | Staleness and the supply of a table use its origin time |
| The same, after the fix for stated losses | A late standby supplied its table, which the timely publisher could not copy | A flag of the stream says so |
| A timely feed was stale now and then | With an exact `path_delay`, a slow clock put a message in the future, which discarded the bound | The delay is reduced by the drift |
| A second reset was needed | A publisher without a table took its wrong session for one from after the reset; a reader missed its segment's first generation | The first epoch that it knew of decides; the reader reads it at every check |
| An interrupted replay reported `ready`, and its readers named no remedy | It had taken a slow host's report for another publisher; a stale flag hid the conflict | The interruption and the conflict come first |

Seeds are not comparable between rows, since each commit can change the draws. A core runs about ten a second.

| Commit | Seeds | Wrong answers | Other violations | Causes |
|---|---|---|---|---|
| f4a44dc | 8,000 from 10,000 | 1 | 11 | 5 of the product, and the rest of the model |
| c4532fd | 25,000 from 100,000 and 30,000 from 200,000 | 3 | 4 | The reader's position (2), one of the arrival model; late standbys and resets |
| c4532fd | 15,000 with added kinds | 0 | 5 | Resets under wrong wall clocks, and the model |
| 9b5bbdc | 15,000 from 300,000 | 0 | 7 | Five were the takeovers after a stated loss |
| 5f55185, b6f5550 | 35,000 from 3,000,000 | 0 | 3 | All of the model: a refused call under a reused session start, snapshots during constant faults, a discarded copy |
| b47ffa1 | 70,000 from 4,000,000 | 0 | 4 | Open: [a quiet unicast market](bugs/quiet-unicast-takeovers.md), and [three that are not traced](bugs/liveness-seeds.md) |

The sections below describe the simulation before those rules.

## What the new checkers found

| Fault | Cause | Fix |
|---|---|---|
| A late feed was fresh | Two messages with one feed time looked like a step of the source's clock | Only a time that was first timely, and lasted for `feed.max_delay`, has stood still |
| A mirrored update was never compared | The ring or the retained feed had lapped it | The mirror wrote no further ahead than they cover; now [a digest](stream-digest.md) |
| Hosts differed for ever after a crash | A standby continued mirrored updates that it had not compared | Hosts compare those, unless they got them from that standby |
| A late feed was fresh | A heartbeat's copy on a slower line looked like a standstill | A standstill takes three messages |
| The same after a restart | A restatement started the epoch before the best delay was read from the segment | Every call reads it |
| Other ids were continued | A match with one epoch's table also counted for the next one's | A new epoch's table needs a new match |
| A wiped host took a reader back | The reader forgot its reset count, so an old reset counted twice | It keeps the highest one |
| A mirror's differing quote spread | The takeover copied the table that it had just invalidated | It invalidates last |
| An added symbol had a wrong feed position | A filtered reader skips feed steps | The position comes from the ring |
| Hosts never entered an epoch | Its first update was a restatement without an origin time | A held update suffices |
| Readers stayed stale beside a timely standby | An incomplete standby never replaced a late publisher | The publisher's own late flag permits it |
| Needless takeovers | A lag target from before a reset; a handover request that had ended | Both are dropped |
| An obsolete best delay never went away | Hosts renewed it for each other | Each step back of the source's clock has a number, and the higher one wins |
| A standby that missed a step stayed late for minutes | Only its own feed could tell it | It takes the number from the stream |
| A slower standby's mirror was fresh too long after a step ahead | Only the publisher's probe replies, one probe in eight, raised its best delay | Every announcement and reply does |
| Prices went back to an earlier session | A session that had only messages without updates left an empty state, which precedes every other | An empty first message takes a placeholder |
| A standby continued a reused session | It installed a snapshot and took over before any status had brought the conflict | The mark of the status that precedes a snapshot is installed with it |
| Prices went back under a reused session start | A cut-off publisher with a late line had the earlier run, at a higher sequence | A host refuses an epoch with a higher sequence and an earlier feed time |
| Prices went back at an old reset | A wiped host followed a lower epoch, and then learned of the reset again | The reader keeps its position across a reset that it has had |
| A standby continued another run of a reused session start | It compared a mark only with the next message, and a quiet feed had none | Its first and its newest message are compared with each mark |
| An old run's message was fresh | It took the origin time of the new run's heartbeat before it | A message that is older than that heartbeat is a conflict |
| A publisher fell 700 ms behind its feed | With five senders, each datagram waited for another session's hold timeout | The replaced session is released at once |
| Other ids were continued | A publisher trusted a table that it had installed, although it was empty and another handler had filled it since | An empty table is nobody's |
| A replay or a late feed was fresh | A heartbeat without a time counted from its arrival, and no later message is older than its predecessor | Within 50 ms of a message, it has that message's excess delay |
| Updates of 325 ms were fresh, with no fault of the feed | A host took a snapshot from a server that was still repairing its way into the epoch. The repairs that followed, of the earlier epoch, had the new one's first origin time | They have none |
| A late standby continued a later run | The stream's mark was empty until its first message, and data outruns statuses | An empty stream's mark has its newest heartbeat's time, and a stream whose messages have no mark is not continued |
| A restart within 3 ms was continued | Marks were compared with a tolerance of `feed.max_delay` | Only separate handlers need it; a UDP feed has none |
| A new run's heartbeat confirmed the old run's state | It overtook the held messages that contradict that state | It is dropped |
| Prices went back at an equal position | A host took the snapshot of an epoch that announced a conflict | It refuses that at any position |
| A late standby continued a later run whose messages had no updates | Only the stream's last update limited a takeover | Its messages without updates do too |
| A standby joined its run to a late one that ended at its first message | A receiver clears the late flag when the publisher falls silent, and equal symbols bypassed the rule | The mark carries the lateness, and equal ids count only with a message in common |
| A feed that was 188 ms late was fresh | Statuses had waited through the standby's pause, so their best delay was too high, and yet replaced the wall clock | Only the reply to a recent probe replaces it |
| Prices went back at an equal position on a wiped host | Hosts compared feed times, but readers only positions | Both use one comparison |
| A timely standby continued a late stream of an earlier run | The stream passed through the standby's first sequence, and the mark trailed it | A shared feed needs a message in common, unless a timely stream has stopped exactly there |
| A standby 20 ms late was fresh | Only the epoch's first status reached it, without the best delay | That status has it |

[The last liveness violations](liveness-violations.md) have their own entry.

A wrong guess: the lag meter and the comparator can say whether a late standby should supply its state. Both start again when it
steps down, so it displaced the timely publisher at once, every 170 ms. Its own excess delay decides now.

Another: an update that a mirror can no longer compare should count as different. With small rings, that lost fields in 78 of 1,000
runs whose feeds were equal.

## The earlier forms of loosened checks

The checks that 8865e6e, f4b3761 and f663d8a loosened ran again in their earlier forms: each on the seeds that had failed it, and all together on the
20,000 seeds from 50,000. None was restored.

| Earlier form | Result | Why it is wrong |
|---|---|---|
| A clean failover may begin while the simulation withholds updates | Its 2 seeds pass | The simulation itself causes that loss |
| A differing copy counts only from when it was sent | Its seed passes | A publisher cannot react to a copy before it arrives |
| A UDP publisher has every item that it got | Its 4 seeds pass | A repeat, or an item that a wrong wall clock refuses, is rightly dropped |
| P5 counts from a reset | Seed 60515896 fails | That feed has no update for 500 ms. It is [the quiet market's bug](bugs/loss-in-quiet-market.md), not a late takeover |
| The operator ignores a host that is ahead by empty messages | Its seed passes | That host has followed another run, which needs a reset |
| Every gap of a clean failover breaks P8 | Seed 24000189 passes | Handlers that normalize differently are outside P8. For restatements it is right, and [the bug is partly open](bugs/host-ahead-of-restatement.md) |

Together they gave 14 violations of P8, before witnesses repaired a standby. The other 27 violations were of the resets: 26 needed a second command, and in
seed 65718 a price went back after a reset and a wipe of the only publisher. That was a fault of the checker, and is listed below.

## Open at the time

These were not excused, and made `furlong-simulate` exit with 1. At 7fd4cc2, the 1,000,000 seeds from 110,000,000 had 1 wrong answer and 4 other
violations, none of them of P4's deadline. At 53020d0, a million had 2 and 20. The table also has seeds of earlier sweeps that still fail.

| Rule | Seeds | Circumstances |
|---|---|---|
| P6 | 110898951 | A price of 141 ms was fresh at a `max_age` of 5 ms. A sender's clock was 143 ms ahead, and line A replayed its session 159 ms late, after a reset. A reset forgets the best delay, and assumes a lead of at most 100 ms (`kMaxSourceLeadNs`). Keeping the last session's best delay across a reset would show it, but a reset is also the remedy for a wrong best delay |
| P8 | 110093190, 110301834 | Of three publishers, the successor crashes within a millisecond of a handover. Not traced further |
| P5: epochs keep changing | 110294464, 110387934 | In the first, two publishers with failed links displace each other every 400 ms in a quiet market. The second is not traced |
| P7: a field stays invalid | Three of 319,500 seeds whose kinds were chosen with a bias to a rare, late and reused feed | All have `reported_losses`. In the two that were read, it is near a session's start |
| P5: no takeover | One of the same | Not traced |
| P8 | 60577546, 50419737, 50456953 | Of three publishers, a second one fails within milliseconds. Its successor had just taken a snapshot across a restatement, so no running server can repair a host that is behind |
| P8 | 52373261 | The same double failure leaves only standbys that are not ready: they have yet to take that snapshot, and then find no symbol that verifies it |
| P5: epochs keep changing | 70330951 | A standby 150 ms late has the only complete table, and supplies it when an untimed heartbeat first hides its delay, after 2 s. The timely one then continues that epoch |
| P4 | 86626357 with `--only udp_feed,no_refresh,rare_heartbeats,quiet_market,unequal_lines,two_lines,reused_session,wrong_session,source_clock_steps,paused_standby` | The feed has only heartbeats for 1 s after a reset |

A sweep of 258167a was stopped after 130,000 seeds, because 7 missed P8. In six, the new lateness in the mark counted any excess delay, so a publisher on a slower line was never
continued. It now counts above half of `max_age`. In the other, a standby mirrored before the stream's first mark, and then could not continue it.

Earlier sweeps had 10 wrong answers and 21 other violations in 400,000 seeds, 11 and 23 in 600,000, and 1 and 15 in 420,000.

A datagram that states its predecessor's feed time would prevent every join of two runs within one process. It was not built: a successor
knows only the stream's mark, which trails the data, and no exchange gives a linked handler that time.

## Where the checkers were wrong

| Check | Fault | Now |
|---|---|---|
| Live without a fault | It failed any change of epoch after 300 stable milliseconds, such as a pending handover, but none before | Any change starts the 450 ms again, and the deadline stays 1 s. That is looser for a needless takeover 0.3 to 1 s after the faults |
| A reset lets a reader go back once | It counted resets by the product's count, which two cut-off publishers can both use | By the operator's action |
| A live host knows its publisher's best delay | Also after that publisher had crashed | Only while it is active |
| The operator resets for a late publisher | An untimed heartbeat hid the delay from the operator | The operator remembers it for 8 ms |
| A publisher knows a delay when an item arrives | The arbiter may hold it for 2 ms | When it is released |
| A reset that the reader's host followed | It was counted at once, so a reader that was still in the earlier epoch lost its permission: 19 false reports in 400,000 seeds | It counts once the host has left it, and the reader goes back on a new segment |
| A wall clock that was behind | It loosened the tolerance of one run | Of every run with that session start |
| A standby that saw an altered quote | It could supply no field while it reported `feed_differs`, and every field afterwards | Those stated since it last reported that |
| The end of constant faults | The count of epochs could include the step in which a fault ends | It stops one step earlier |
| An empty state | It was the start of later runs with that session start only | Of all of them |
| A UDP publisher has every item that it got (60368606, 40264758) | Also a slower line's copy after a later item, if a reset had voided that one | Not an item below the highest that its arbiter has had since the reset |
| The same (60848795) | Also after a heartbeat that the stream confirmed had taken it past that item | That heartbeat counts as a later item |
| The same (60382759) | Also if its wall clock went an hour back while the arbiter held the item | As if the clock had been wrong at the arrival |
| A publisher has had a differing copy (60678743) | From when it was sent, so an own table before its late arrival ended the allowance | Also from its delivery |
| A clean failover has no feed loss (50571082, 52140448) | It could begin while the simulation itself withheld a reused session's updates from the standby | It waits for the next message that is delivered |
| P5 after a reset (60515896) | It counted from the reset, although the publisher ran and the feed had no update for 500 ms | From the first update after the reset |
| The operator resets for a host in another run (70132519) | Not if that run had only messages without updates | Also if the host is ahead of the feed |
| A reset that the reader's host followed (65718, 910033901) | It counted only if the host was then wiped. Here the reader was paused, and the only publisher was wiped, so the next epoch no longer named the reset. The reader went from the wrong session to the true one | It counts at the reader's next snapshot of that segment, and is used up by it |
| The runs that explain a reader's state (910076647) | A state that ends with a feed gap belonged to the runs that had reached its position by then. It has no valid field, and the reader got a later run's next update, correctly | It belongs to every run with that session start, as an empty state does |
| The record of epochs (910054775, 910079799) | It missed the first of two reclaims in one pass, and the checker threw `map::at` | A continuation of an unrecorded epoch records that one |
| The second failure of a clean failover (910068724) | It could hit the first publisher, which had started an epoch just before its crash. The simulator crashed | It waits for a successor that runs |
| A publisher has the whole run (910069281, 925004253) | Also if its handler had stated a loss before any session, which is a feed gap at the start of the first, or any handler one before the first update | Not the initial values |
| The lowest item of a run (910000175, 910053329) | A new process's replay counted as voided by a reset that preceded the process. The simulation then withheld every later item, and its operator blamed the clock | An item that the publisher accepted counts |
| A reader's wall clock (2653, 80797 and 5 more) | Simulated readers had none, which turned off the rule that a reset since the attachment voids any state | They have their host's |
| A stated loss (7700763 with `--with rewinds`) | It was only the current session's, also if the handler had passed a later session's heartbeat since its last message | That session then has it too, at its first call, and every host must have that feed gap |
| A snapshot's feed position (980055635) | A placeholder never moved a reader's position in the feed, also if the handler had dropped that message's updates | [It passes exactly those updates](bugs/checker-emptied-messages.md), if that publisher's handler dropped them |

## Replaced tests

| Test of 0.2.0 | Its rule | Now |
|---|---|---|
| `StandbyWithALateFeedIsNotReadyAndWaitsForItAfterACrash` | Live once the late feed reaches the stream | `...AndMakesNothingFreshAfterACrash`: nothing is fresh until the feed is timely |
| `StandbyWithALateFeedDoesNotReturnToASupersededSession` | The same | The same, and only one takeover |
| `StandbyWhoseFeedTrailsTheStreamAcceptsAHandover` | Live with a feed 10 ms late and a `max_age` of 3 ms | 4 ms, within `feed.max_delay`; 10 ms is stale |
| `AddsTheLagOfTheStandbysFeedToItsAges` | The mirror measured its lag behind the stream | `AddsTheExcessDelayOfTheStandbysFeedToItsAges`: the same 4 ms, beyond `feed.max_delay` |
| `ReusedSessionStartIsStaleUntilOneReset`, as first written for 0.3.0 | Live 54 ms after a reset | Stale for the 100 ms in which a message may predate the reset, and live 14 ms later |
| `StreamWhoseMessagesHaveNoMarkIsNotContinued`, as first written for 0.3.0 | Not even by a standby that had compared every update | `...FromASnapshot`; `StandbyContinuesFirstMessagesWhoseFeedMarkWasLost` has the other case |
| Kinds `restart_same_id`, `lower_session_id` | The restart was inferred from its content | `reused_session`, `earlier_session`: stale until a reset |
