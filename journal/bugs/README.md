# Bugs

Each entry has one bug's cause, fix and test. [Known issues](../../docs/known-issues.md) lists the open ones.

- [Adding a large partition makes its reader stale briefly (open)](added-partition-stalls-reader.md)
- [An addition slowed the replay, and could have a wrong feed position](addition-feed-position.md)
- [Replays after a restart, copied senders and the shared key (open)](authentication-limits.md)
- [A backtest hung in a forked child](backtest-after-fork.md)
- [Reading a batch's deadline made a backtest stale](backtest-batch-deadline.md)
- [A gap advanced a backtest's clock](backtest-gap-advances-clock.md)
- [A backtest skipped the updates after a restated symbol](backtest-restated-symbol.md)
- [A backup sender with old input was ignored](backup-sender-backlog.md)
- [A reader with spare time stayed exactly `max_age` behind](barely-fresh-reader.md)
- [NumPy batches lost trades and mixed events](batches-and-events.md)
- [NumPy batches had 64 rows while a partition was stale](batches-of-stale-partitions.md)
- [A CSV of a BBO file had quotes from the future](bbo-source-time.md)
- [A blocked sender retried a million times a second](blocked-sender-spins.md)
- [Changing `clock_drift_ppm` blinded readers](changed-clock-drift.md)
- [The checker misplaced a reader after messages whose updates a handler dropped](checker-emptied-messages.md)
- [A snapshot of over 2^24 entries was malformed](chunk-id-overflow.md)
- [A clock's bound was applied to feed times for which it did not hold](clock-bound-applied-to-the-past.md)
- [The clock prober was pinned to `writer_cpu`](clock-prober-on-writer-cpu.md)
- [Messages overwrote files if the standard descriptors were closed](closed-standard-descriptors.md)
- [In a quiet market, a standby did not supply the state that the stream lacked](complete-standby-in-quiet-market.md)
- [A compressed empty part failed the whole read](compressed-empty-part.md)
- [`convert` replaced the second of two parts](convert-replaces-part.md)
- [A corrupt second line counted as healthy](corrupt-repeat.md)
- [A linked handler crashed at its exit](crash-at-exit.md)
- [`furlong up` restarted a daemon that crashed at each start](crash-before-readiness.md)
- [A crash inside a part's opening keyframe lost updates that the ring still had](crash-in-opening-keyframe.md)
- [A crashed recorder of a quiet symbol lost what the ring had](crashed-recorder-position.md)
- [A crashed writer was reported as a silent feed](crashed-writer-cause.md)
- [Two handlers' losses voided each other's restatements](crossed-losses.md)
- [A CSV with a long opening started in 1970](csv-long-opening.md)
- [A merge dropped the invalid fields of a `definition` row](csv-merge-loses-definitions.md)
- [A merge of overlapping CSV files rolled the state back](csv-merge-rolls-back.md)
- [A CSV's opening state replaced the values of another open file](csv-opening-replaces-open-file.md)
- [Overlapping CSV files split the events of a book](csv-overlap-splits-book-event.md)
- [A CSV plays a lost and restated status early](csv-plays-restated-status-early.md)
- [A CSV range did not know its start](csv-range-start.md)
- [The CSV of a DBN file split an event with several source times](csv-splits-event-of-several-times.md)
- [A refresh at the start of a CSV moved its start](csv-start-before-refresh.md)
- [A CSV of merged ranges defined a symbol before its time](csv-symbol-defined-early.md)
- [A reader forgot its feed position with a damaged segment](damage-hides-feed-position.md)
- [The remedy for a damaged part extracted too little](damaged-part-hint.md)
- [A damaged segment was resumed, served and read](damaged-segment.md)
- [A range by date was ignored for `--fixed-records`](date-range-without-dates.md)
- [Consolidated DBN records were split by the venue of their trade](dbn-consolidated-trades.md)
- [Two continuous symbols of one contract lost records](dbn-continuous-symbols.md)
- [A venue's DBN levels stayed fresh under the plain symbol](dbn-displaced-user-values.md)
- [A capture of MBP-1 and TBBO still had wrong volumes, books and last trades](dbn-doubled-events.md)
- [A capture of MBP-1 and TBBO counted each trade twice](dbn-doubled-trades.md)
- [A DBN error record hid the records after it](dbn-error-time.md)
- [Another record split a DBN event](dbn-interleaved-events.md)
- [Skipped DBN records left an invented status valid](dbn-invented-status.md)
- [DBN records went to another publisher's symbol](dbn-publisher-routing.md)
- [A DBN snapshot record repeated a trade](dbn-snapshot-trade.md)
- [A venue's DBN status stayed fresh under its suffix](dbn-suffixed-status.md)
- [TBBO's book replaced the later quote of MBO](dbn-tbbo-replaces-mbo-quote.md)
- [A lasting delay, or one after a quiet period, was fresh](decayed-feed-delay.md)
- [The default `takeover_timeout` caused takeovers without a fault](default-takeover-timeout.md)
- [Removals in a callback were judged by the last subscription](deferred-removals.md)
- [A remote site keeps a degraded gateway (partly open)](degraded-link-source.md)
- [Latency, isolation and failover limits at the design load (open)](design-load-limits.md)
- [`doctor` advised a larger `max_age` for a dead feed, and passed a feed with another key](doctor-misses-feed-faults.md)
- [A remedy of `doctor` removed another stream](doctor-remedy-glob.md)
- [`doctor` miscounted the sockets of a feed's group](doctor-socket-count.md)
- [The documented conflating strategy kept its orders](documented-conflating-strategy.md)
- [The documented `mtu` for user-defined kinds was refused](documented-mtu.md)
- [Repeated feed repairs filled the sender's link](duplicate-feed-repairs.md)
- [One slow host made all others blind with duplicate repairs](duplicate-repairs.md)
- [A feed gap before the first message repeated the day's trades](early-feed-gap-call.md)
- [An early restatement dropped a message, or was dropped](early-restatement.md)
- [One source time that is ahead delays an unsequenced standby's takeover](early-source-time-blocks-takeover.md)
- [Tolerances and backoffs delay the better publisher](election-history.md)
- [An empty feed file delayed a replay by 53 years](empty-feed-file.md)
- [Messages without updates misled the election](empty-messages.md)
- [A unicast host searched for a server without end](endless-server-search.md)
- [Equal publishers displace each other in a burst above their links (open)](equal-publishers-in-burst.md)
- [A backtest threw before it had delivered the intact updates](error-before-intact-updates.md)
- [`furlong events` gave one cause to a period that spans a recorder's restart](events-across-recorder-restart.md)
- [The example sender published truncated and old lines](example-sender-input.md)
- [A restarted example sender published the tail of a line](example-sender-restart-inside-line.md)
- [The C example rounded prices](example-sender-rounds-prices.md)
- [A handover request expired unserved](expired-handover-request.md)
- [An export opened with the previous day's prices as fresh](export-of-stale-opening.md)
- [No takeover when only the active publisher's multicast failed](failed-multicast.md)
- [Failovers and restarts at the peak rate can cost a gap (open)](failover-at-peak-rate.md)
- [An unsequenced failover keeps a status invalid that only the active handler got wrong](failover-keeps-invalid-status.md)
- [One crash of the feed stopped `furlong up`](feed-crash-stops-up.md)
- [Feed repair never left a line that dropped only large datagrams](feed-repair-stays-on-defective-line.md)
- [Three components each chose the live feed's session](feed-session-chosen-three-times.md)
- [`furlong feed --exit-at-end` never exited after a stale end](feed-stale-end.md)
- [A `[feed]` table without `source` published synthetic prices](feed-table-without-source.md)
- [A time range or a replay showed a part of an event](file-splits-event.md)
- [A session's first event showed in part](first-event-of-a-session.md)
- [A flood of a receiver's own port starved its live data](flood-starved-live-data.md)
- [A child of fork crashed in `~Publisher`](forked-child-destructor.md)
- [A forwarded feed gap applied at its batch's end](forwarded-gap-in-batch.md)
- [A full arbiter skipped updates that the other line had](full-arbiter.md)
- [The active publisher's loss was published although the standby had the messages](gap-not-held.md)
- [A gap directly after fresh updates had no `kStale` and `kLive`](gap-without-stale.md)
- [A restarted remote gateway takes a snapshot (open)](gateway-restart-snapshot.md)
- [A remote site stayed blind after the home site lost its generation](generation-across-gateways.md)
- [The feed socket's own coalescing delay was fresh](gro-flush-timeout.md)
- [A handler that hung before its first call was never restarted](handler-hangs-at-start.md)
- [A heartbeat before a rewind discards the table](heartbeat-before-rewind.md)
- [Heartbeats evicted updates that a repair needed](heartbeats-evict-repairs.md)
- [One sender cannot send the heartbeats of many partitions](heartbeats-of-many-partitions.md)
- [Recovery from heavy loss collapsed on a busy machine (partly open)](heavy-loss-collapse.md)
- [A listing that was held back was fresh without a status](held-definition.md)
- [A held feed gap was dropped at an exit, and not served by one of two standbys](held-gap-remainders.md)
- [A new segment erased a reader's stale periods and totals](history-of-replaced-segment.md)
- [A hole before a CSV range that opens after a feed gap is hidden](hole-before-invalid-opening.md)
- [A host that was ahead by a restatement stayed blind in a quiet market](host-ahead-in-quiet-market.md)
- [A host that is ahead of the standby across a restatement gets a gap](host-ahead-of-restatement.md)
- [An id that moves to another partition causes feed gaps without a loss (open)](id-moves-between-partitions.md)
- [Two idle connections blocked the metrics](idle-metrics-connections.md)
- [A backlog was taken for a step of the source's clock](inferred-clock-step.md)
- [An inserted or substituted update ended its event](inserted-update-ends-event.md)
- [An empty message stopped every ITCH handler](itch-empty-message.md)
- [The ITCH example kept a deleted bid fresh](itch-heartbeat-during-repair.md)
- [The ITCH example repeated a session after an idle day](itch-idle-session.md)
- [The ITCH example did not follow a recreated interface](itch-recreated-interface.md)
- [The ITCH example applied the next day's messages to the old books](itch-reused-session-name.md)
- [The ITCH example's repair never caught up](itch-slow-repair.md)
- [Exports that were joined under one header hid a hole](joined-csv-exports.md)
- [A join of two inputs had a fresh old price, or no gap](joined-inputs.md)
- [Two runs of a feed under one session start are joined (open in part)](joined-runs.md)
- [A paused supervisor stopped its recorder](keepalive-blocks-recorder.md)
- [A standby that rewinds takes over while it is far behind](lagging-standby-takes-over.md)
- [Messages without updates caused a gap](lap-of-empty-messages.md)
- [Removing over 100,000 instruments at once makes their reader stale (open)](large-removal-stalls-reader.md)
- [A standby that starts from a large snapshot is not ready in a quiet market](large-restatement-readiness.md)
- [`convert` dropped a last stale period without its message](last-stale-period-unreported.md)
- [A healthy publisher can warn of a late feed at its start (open)](late-feed-warning-at-start.md)
- [A late first value of a CSV was accepted silently](late-first-csv-value.md)
- [A takeover's backlog gave a busy reader a `late` gap (partly open)](late-gap-after-takeover.md)
- [A late report of a loss also invalidates the fields stated since](late-loss-report.md)
- [A host behind an overloaded link can need over 1 s to recover (open)](late-recovery-on-narrow-link.md)
- [Leaked subscribers exhausted the writer's descriptors](leaked-subscribers.md)
- [A blocked or closed log stopped senders and linked handlers](library-log.md)
- [`min_link_delay` could apply to a probe within a site](link-delay-within-a-site.md)
- [A remote site stayed with a gateway that could not help it](link-source-selection.md)
- [Three simulation seeds missed a rule of liveness](liveness-seeds.md)
- [A takeover with a long backlog dropped the stream's fields](long-backlog-drops-fields.md)
- [The event history shortened an outage of over 255 s](long-outage-in-history.md)
- [A long `sleep_interval_ns` was ignored in Python, and delayed `kBlind`](long-sleep-interval.md)
- [A late handler's loss misses the fields that a takeover restated](loss-before-gap.md)
- [A loss discarded the next session's restatement](loss-discards-next-restatement.md)
- [A loss or a reset in a quiet market blinded readers](loss-in-quiet-market.md)
- [A stated loss missed four kinds of restatement](loss-misses-restatement.md)
- [A host kept a lossy relay in a quiet market](lossy-relay.md)
- [A takeover lost `reset-feed --clock`](lost-clock-reset.md)
- [A loss of the active handler left the standby unready](lost-update-makes-standby-differ.md)
- [Critical alerts fired after the close](market-close.md)
- [A change of max_age discarded each segment](max-age-change.md)
- [A merge of 1,500 files failed](merge-descriptor-limit.md)
- [A merged book stayed valid after a loss](merged-book-loses-invalidation.md)
- [Updates between two feed gaps were discarded](merged-feed-gaps.md)
- [A remote site's receivers crashed if the stream had a mirror group](mirror-thread-without-group.md)
- [A large misnumbered datagram confirms its own jump](misnumbered-datagram-in-parts.md)
- [One misnumbered datagram blinded readers](misnumbered-datagram.md)
- [A host that missed several late messages delivered updates under a later epoch](missed-own-continuations.md)
- [A symbol that moved during a standby's feed gap invalidated its table](moved-symbol-differs.md)
- [A loss on a nearly full feed path delays updates by several times its duration (open)](narrow-feed-path.md)
- [A host on a narrow link, or under a low budget, stayed blind (partly open)](narrow-link-snapshot.md)
- [A preempted writer was made to compare its whole table](needless-repair.md)
- [A standby lost its proof of equal ids without a cause](needless-unverified-standby.md)
- [A new unicast host misses live data until the other hosts have reloaded (open)](new-host-before-reload.md)
- [Heartbeats did not apply a restatement at the start of the next session](next-session-heartbeats.md)
- [A loss in the next session ended with its handler](next-session-loss-in-one-process.md)
- [A remote host started from the old table of a partition](old-gateway-table.md)
- [A past reset made a new publisher refuse its first messages](old-reset-refuses-opening.md)
- [A wrong wall clock made an earlier reset look new](old-reset-under-wrong-clock.md)
- [An event without an end raised no alert](open-event-raises-no-alert.md)
- [Simulation seeds that fail](open-simulation-seeds.md)
- [41 of 100,200 simulation seeds have a violation (open)](open-sweep-seeds.md)
- [Two misnumbered heartbeats became a jump in an empty session](outlier-heartbeats-in-empty-session.md)
- [An overloaded stream made a quiet one on its thread stale](overloaded-stream-starves-another.md)
- [A restart on an idle gigabit link cost a gap](overrun-snapshot.md)
- [A resumed host made every unicast reader stale](overtaken-receipts.md)
- [`record --overwrite` kept the files of other partitions](overwrite-keeps-partitions.md)
- [`record --overwrite` kept parts that it cannot decompress](overwrite-keeps-unreadable-parts.md)
- [A refreshed quote with the handler's own clock blocks an unsequenced standby that starts later](own-clock-in-table-blocks-takeover.md)
- [The parent of a forked sender refused its child's repairs](parent-of-fork-refuses-repairs.md)
- [One CSV for each part hid the recorder's downtime](part-csvs-hide-downtime.md)
- [Part numbers started again at 1](part-numbers-restart.md)
- [A failed snapshot was visible, and a rename in a snapshot broke later additions](partial-snapshot-visible.md)
- [Another partition's `on_event_end` passed for the end of an open event](partitions-and-open-events.md)
- [A snapshot that lacked some user values had no feed gap event](partly-restated-user-values.md)
- [A past `reset-feed` repeated by itself](past-reset-repeats.md)
- [A recording lost the end of a paused event, and its export split one](paused-event-in-recording.md)
- [`has_pending_additions` was false before the snapshot](pending-additions.md)
- [`poll_pending` left most of a restart's backlog](poll-pending-history.md)
- [`poll_pending` left pending work](poll-pending-stops-early.md)
- [A failover of an unsequenced, file or generator feed gave wrong fresh values](private-session-failover.md)
- [Source times alone did not order private sessions](private-session-order.md)
- [Time, or a lead of the source's clock, hid a delay](probed-feed-delay.md)
- [A child of `fork` that uses its parent's `Publisher` gets SIGSEGV (open)](publisher-after-fork.md)
- [Python aborted at exit in `repr`](python-exit-in-repr.md)
- [Python's `wait` ignored work](python-wait-ignores-work.md)
- [A restarted standby hung in its symbol check](quadratic-symbol-check.md)
- [A repeat after a failover is a feed conflict](queued-repeat-conflict.md)
- [A failover in a quiet market discards the active handler's snapshot](quiet-failover-loses-snapshot.md)
- [A failover in a quiet market needed two heartbeats](quiet-market-failover.md)
- [Needless takeovers in a quiet market over unicast](quiet-unicast-takeovers.md)
- [A range of overlapping recordings dropped one of them](range-hides-overlap.md)
- [A later CSV range of other symbols is a gap](range-of-other-symbols.md)
- [A range of an unsorted input lacked rows](range-of-unsorted-input.md)
- [A reset does not reach a reader that attached with a clock in the future](reader-attached-in-the-future.md)
- [A reader of a large table was lapped in each of its snapshots](reader-lapped-in-snapshot.md)
- [A reader ignored the configured `feed.max_delay`](reader-max-delay.md)
- [A reader that never polled raised no alert](reader-without-poll.md)
- [The documented installation let every reader read the key](readers-can-read-key.md)
- [Readers on a publisher's host miss the failover deadline (open)](readers-of-publisher-hosts.md)
- [`record --overwrite` kept old parts, and unlinked a running recording](record-overwrite.md)
- [A paused recorder backdated its snapshot](recorder-backdates-entries.md)
- [A slow disk was buffered for 5 s instead of 2M updates](recorder-queue-of-empty-blocks.md)
- [A symbol's change makes a recorder's whole downtime a gap (open)](recorder-restart-across-rename.md)
- [A restarted recorder of books was lapped by its own start (open in part)](recorder-resumes-too-slowly.md)
- [A stopped recorder dropped its backlog](recorder-stop-drops-backlog.md)
- [The recorder wrote its whole table for each rename](recorder-table-for-each-rename.md)
- [Misses of the recovery and failover deadlines in audits](recovery-deadline-misses.md)
- [A recovery server served the segment of a former partition rule](recovery-serves-former-rule.md)
- [A refresh ended an event that had an invalid update](refresh-after-invalid-update.md)
- [A refresh burst overflowed the send buffer](refresh-burst.md)
- [Symbol moves multiplied the refresh](refresh-grows.md)
- [A refresh inside a replayed message ended its event](refresh-inside-replayed-message.md)
- [After a feed gap, a large table stays invalid for over a second (open)](refresh-of-large-table.md)
- [The refresh cycle repeated the last trade](refresh-repeats-trade.md)
- [A refresh after the stream's last event blocks an unsequenced standby, or lets it take prices back](refresh-replaces-stream-mark.md)
- [A failover during a repair cost a snapshot](refusal-outlives-epoch.md)
- [Two refusals of one server cost a gap](refusals-in-flight.md)
- [Two refusals named no remedy](refusals-without-remedy.md)
- [A refused first message was no feed gap](refused-first-message.md)
- [A publisher lapped its own sender with a repaired backlog](released-backlog-laps-sender.md)
- [A reload after a logout stopped a supervised daemon](reload-after-logout.md)
- [After a reload, a receiver sent heap memory as cookies](reload-during-transfer.md)
- [A refused reload stopped a publisher, changed a key, or dropped metrics](reload-judged-by-each-process.md)
- [Replacing a publisher host lost all state](reload-of-role-hosts.md)
- [A restart kept a removed stream's segment for good](removed-stream-after-restart.md)
- [A change of symbol in a long backlog skipped that backlog](rename-in-long-backlog.md)
- [A repair across epochs was malformed when it was served again](repair-across-epochs.md)
- [The repair group ignored the budget of a host](repair-group-budget.md)
- [A clock reset did not reach the standbys](repeated-clock-reset.md)
- [Two publishers displace each other without end](repeated-displacement.md)
- [One `reset-feed` is not enough after lost segments and a wrong wall clock (open)](repeated-reset.md)
- [A replay silently lost the downtime after a recording of selected symbols](replay-after-selected-symbols.md)
- [A file or the generator did not play again after a clean stop](replay-clean-stop-forgotten.md)
- [A replay had fresh updates that the recorder had read late](replay-freshness.md)
- [A replay skipped a part while it was being compressed](replay-of-part-being-compressed.md)
- [After a crash, a file or the generator plays nothing until `reset-feed` (open)](replay-waits-after-crash.md)
- [A replay restates the last trade as a flagged trade](replayed-last-trade.md)
- [A recorded symbol change broke replays and CSV files](replayed-symbol-change.md)
- [A reserved flag cancelled an invalidation](reserved-flag.md)
- [A reset made a late feed fresh](reset-forgets-feed-delay.md)
- [A reset kept the best delay of a future feed time](reset-keeps-future-time.md)
- [A publisher that restarted after a step of the wall clock was stale](restart-after-clock-step.md)
- [A restarted publisher forgot the feed's best delay](restart-forgets-best-delay.md)
- [A restarted file or generator publisher took fresh values back](restarted-replay.md)
- [A restarted standby kept its restatement in a quiet market](restarted-standby-restatement.md)
- [The change of a restated instrument lacked kinds](restated-change-kinds.md)
- [A feed gap inside a restatement invalidated one id](restated-feed-gap.md)
- [A standby continued a stream whose restatement had changed the ids](restated-other-ids.md)
- [Unchanged restatements made a standby unready](restatement-backlog.md)
- [The wrong restated updates were dropped](restatement-filter.md)
- [A standby's restatement undid a later stated loss](restatement-undoes-loss.md)
- [An instrument that was removed and added again got no snapshot](resubscription.md)
- [A restart across a change of the boundaries lost updates silently](resume-across-rule-change.md)
- [A poll after an exception did not report an expiry](resumed-poll-omits-expiry.md)
- [A handler that rewinds displaces a stream that lacks nothing](rewind-displaces-valid-stream.md)
- [A rotation dropped the key's access control list](rotation-drops-access-list.md)
- [The rotation fell back to direct sends, or kept stopped hosts](rotation-fallback.md)
- [A size that `%g` had rounded was accepted](rounded-csv-size.md)
- [An invalid kind from 240 on invalidated other instruments](routed-marker-kind.md)
- [Changed formats kept the version of 0.4.0](same-version-other-formats.md)
- [A second failure among three publishers lost updates](second-publisher-failure.md)
- [A step forward of the sender's clock hid its backlog](sender-clock-step.md)
- [The sender's clock suited neither way of bounding it](sender-clock-suits-no-bound.md)
- [A sender deferred a reported gap, and sent one before its first update](sender-defers-feed-gap.md)
- [A sender's feed gap needed a later update](sender-gap-without-update.md)
- [A sender put both lines on one interface](sender-one-interface.md)
- [A sender did not follow a recreated interface](sender-recreated-interface.md)
- [A restarted sender followed a step back](sender-restart-clock.md)
- [A new book stalled the sender](sender-stalls-at-new-book.md)
- [A sender's backlog at the start of its session was fresh](session-start-backlog.md)
- [A linked handler once exited without a message (not reproduced)](silent-handler-exit.md)
- [One `subscribe` call could make a subscriber stale](single-addition-stalls-reader.md)
- [A Python batch that was not fresh was lost silently](skipped-python-batch.md)
- [A slow line's heartbeats made the feed late](slow-line-heartbeats.md)
- [The refresh cycle was slow with few calls](slow-refresh-cycle.md)
- [After a partition, a slow unsequenced standby takes prices back](slow-standby-after-partition.md)
- [A slow unsequenced standby takes back what follows the stream's last market event](slow-standby-after-refresh.md)
- [A slow unsequenced standby takes a price back after the active handler restarted](slow-standby-after-restart.md)
- [A slow unsequenced standby that has seen no market event takes back a refreshed value](slow-standby-before-first-event.md)
- [A slow unsequenced standby that restarts after its takeover takes prices back](slow-standby-restarts.md)
- [Without source times, a slow unsequenced standby takes prices back](slow-standby-without-source-times.md)
- [A standby does not copy a snapshot that follows a stated loss](snapshot-at-stated-loss.md)
- [A host repeated a snapshot that it could not continue](snapshot-before-refused-hole.md)
- [A snapshot inside a message made an identical standby differ](snapshot-inside-message.md)
- [Timestamp jitter at a snapshot start was a conflict](snapshot-start-jitter.md)
- [A snapshot never completed under a low byte budget](snapshot-under-budget.md)
- [A publisher that started as the only one could not run beside another](sole-publisher-beside-another.md)
- [The only publisher of an unsequenced feed restarted without a feed gap](sole-unsequenced-restart.md)
- [A correction of the source's clock blinds readers](source-clock-correction.md)
- [With source-specific groups, a new publisher or recovery host needed restarts](source-specific-reload.md)
- [A step of the source's clock hid a lasting delay](source-step-during-delay.md)
- [Spans exceeded 64 updates, and the documented strategies ordered at old prices](spans-and-events.md)
- [Sparse heartbeats caused a takeover although every host was fresh](sparse-heartbeat-takeover.md)
- [A CSV that was split inside one time lost rows](split-csv.md)
- [A stopped receiver made the only publisher wait as a standby](stale-heard-flag.md)
- [A stopped reader kept its host's writer from starting](stalled-reader-blocks-writer.md)
- [A stalled root delays the repair of a loss that all other servers share (open)](stalled-root-under-loss.md)
- [A stopped standby was reported as ready](stalled-standby.md)
- [A standby took its own probe reply for its recovery server](standby-answers-for-its-server.md)
- [A standby without its recovery server or its multicast was ready](standby-cannot-serve-hosts.md)
- [A standby stayed `feed_behind` after a session change](standby-lag-across-sessions.md)
- [A standby numbered updates in another publisher's epoch](standby-mirror.md)
- [A restart on a host in an earlier epoch delivered trades twice](start-after-earlier-epoch.md)
- [`start_after` reported gaps for updates that the ring had](start-after-false-gaps.md)
- [A loss that a handler stated before its session's first message never reached the readers](stated-loss-at-first-sequence.md)
- [A stated loss that no host of the publishers' site knows keeps readers blind (open)](stated-loss-forgotten-by-hosts.md)
- [The first fix of stated losses was incomplete](stated-loss-with-restatements.md)
- [A loss that a handler stated never reached the readers](stated-loss.md)
- [New tools misread the counters of a 0.3.0 daemon](statistics-format.md)
- [Commands took unreadable statistics for a host without daemons](statistics-outside-group.md)
- [A status that overtook live data counted as a loss](status-overtakes-live-data.md)
- [The stream recorder's unit failed with the documented options](stream-recorder-unit-options.md)
- [One stream that could not start stopped all publishers of a host](stream-start-stops-supervisor.md)
- [A change of the partitions blinded a subscriber with a recording, and hid lost instruments of a prefix](subscriber-across-partition-changes.md)
- [A blocked or closed log stopped the supervisor](supervisor-log.md)
- [A change of symbol skipped the backlog](symbol-change-skips-backlog.md)
- [A strategy stayed out of the market after a change of symbol](symbol-change-without-status.md)
- [Each move of a symbol scanned the reader's table](symbol-moves-scan-table.md)
- [A standby that was one message ahead replaced a repaired stream](tables-at-different-positions.md)
- [A refresh after a loss left an unsequenced standby without prices](tail-blocks-next-day.md)
- [`tail` hid a change that a refresh made](tail-hides-restated-change.md)
- [`tail` printed an invalid volume as fresh](tail-invalid-fields.md)
- [A standby took over for fields that the stream already had](takeover-on-old-comparison.md)
- [The publishers exchanged roles while 250 hosts came and went](takeovers-with-250-hosts.md)
- [Python reported no expiry after a read that timed out](timed-out-read-omits-expiry.md)
- [A recorder of trades lost later trades after a restart in a quiet moment](trade-recorder-restart-ids.md)
- [An old feed mark passed for a reused session start](trailing-feed-mark.md)
- [A CSV that was cut inside its last number was read as valid](truncated-csv.md)
- [Truncating a segment ended its readers](truncated-segment.md)
- [A wrong session together with a clock step needs two commands](two-reset-commands.md)
- [A price from before a stated loss is fresh again](unannounced-stated-loss.md)
- [Datagrams were not authenticated](unauthenticated-datagrams.md)
- [A standby with other ids continued the stream](unchecked-ids.md)
- [A snapshot hid a standby's differing update](uncompared-update.md)
- [The rule for unfollowed epochs ended too early, and reclaimed too much](unfollowed-epoch-remainders.md)
- [An epoch that no host followed displaced the healthy publisher](unfollowed-epoch.md)
- [A unicast line on another network got nothing](unicast-line-on-another-network.md)
- [With unicast, heavy loss and one slow host stopped the repairs of all](unicast-repairs-under-heavy-loss.md)
- [A second stated loss vanishes if its publisher has not heard of the first one's snapshot (open)](uninformed-second-loss.md)
- [A reader in a user namespace trusted any user's segment](unmapped-segment-owner.md)
- [CSV files of releases 0.1 and 0.2 were refused as unsorted](unmarked-default-status.md)
- [Fields that only one handler had restated were lost or stayed invalid](unmerged-restatements.md)
- [A reset was needed, but no reader said so](unnamed-reset.md)
- [Servers kept multicasting to hosts that the repair group did not reach](unreachable-repair-group.md)
- [A callback found another partition expired, and no status followed](unread-partition-expiry.md)
- [A fresh price expired without a callback](unreported-expiry.md)
- [An incomplete snapshot had no feed gap event](unreported-incomplete-snapshot.md)
- [A snapshot hid that a trade had invalidated a volume](unreported-lost-volume.md)
- [A writer that crashed at some points cost its readers a gap](unresumable-crash-points.md)
- [An unsequenced feed gap made a backlog fresh](unsequenced-gap-time.md)
- [After a feed gap, readers lack fields that one handler has (open)](unsupplied-fields.md)
- [A heartbeat without a time made the next late message fresh](untimed-heartbeat.md)
- [A reader trusted another user's segment](untrusted-segment-owner.md)
- [One unwritten page made all later parts unreadable](unwritten-page.md)
- [`furlong up` blinded a host when another was removed](up-reload-address.md)
- [Snapshots with `updates_only` trusted an outdated table](updates-only-snapshots.md)
- [A reader's address space grew](user-value-reallocation.md)
- [The watchdog killed healthy publishers while a netlink call waited](watchdog-behind-netlink.md)
- [The watchdog killed a receiver that installed millions of instruments](watchdog-long-install.md)
- [A host stayed blind for good after an overload](window-passed-snapshot.md)
- [A change of symbol left a reader with older prices stale](withheld-live-after-symbol-change.md)
- [The segment's checksums made saturated hosts blind (partly fixed)](writer-cost.md)
- [Checks that became lighter or looser](../loosened-checks.md)
- [Tests that failed intermittently](../intermittent-tests.md)
- [What the fixes since 0.3.0 cost](../cost-of-fixes.md)
