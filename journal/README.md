# Journal

Each entry records one decision: the problem, the options and their measurements. Figures and names are those of the time of
writing. [docs/](../README.md#documentation) describes the present.

## Measurements and comparisons

- [The figures of 0.3.0, and measuring the deployed form](figures-0.3.0.md)
- [The figures published with 0.2.0](published-figures-0.2.0.md)
- [The figures of 0.2.0](figures-0.2.0.md)
- [The baseline](baseline.md)
- [Rooflines on one host](rooflines.md)
- [The highest rate on one host](highest-rate.md)
- [The opening, and the first update after an idle period](local-costs.md)
- [Speed on traffic that nothing was tuned to](untuned-traffic.md)
- [Where the latency tail comes from](tail-latency.md)
- [The highest multicast rate](network-throughput.md)
- [1,200 readers on one machine](full-scale.md)
- [Separate machines](separate-machines.md)
- [How Aeron is tuned for the comparison](aeron-comparison.md)
- [What we take from other systems, and what we reject](prior-art.md)

## The segment and the subscriber

- [What readers poll, and how slots are stored](ring-polling.md)
- [An id index beside the ring](id-index.md)
- [Huge pages](huge-pages.md)
- [Wrong updates in a build with profile feedback](strict-aliasing.md)
- [From slot to callback](subscriber-path.md)
- [A filtered subscriber's snapshot](filtered-snapshots.md)
- [Replay or snapshot, as lag grows](replay-or-snapshot.md)
- [Conflation in the subscriber](conflation.md)
- [A price that expires in a callback, and one invalid instrument](expiry-and-invalid-instruments.md)
- [Adding a symbol to a running subscriber](changing-subscriptions.md)
- [Last values of user-defined kinds](user-defined-kinds.md)
- [The cost of a Python callback](python-callbacks.md)
- [Python batches: where one ends](python-batches.md)

## The network

- [Wire records: 40 bytes, delta-coded, or 24 bytes](wire-records.md)
- [Sending from the publishing thread against a sender thread](sender-thread.md)
- [Where the 7 µs of one send goes](send-cost.md)
- [UDP sockets: what the kernel does, and what `UdpSocket` does about it](udp-sockets.md)
- [Running without UDP offloads](socket-accelerators.md)
- [Sending and arbitrating live feed format 2](live-feed-sender.md)
- [One loop for each role, over a two-way transport](host-loop.md)
- [A relay joins what it receives before it forwards it](relay-batching.md)
- [Leaving a slow relay](relay-selection.md)
- [A redundant path only ever helps](redundant-paths.md)
- [Mirroring](mirroring.md)
- [Finding differing copies under a mirror](stream-digest.md)

## Freshness and recovery

- [Freshness without synchronized clocks](freshness-and-clocks.md)
- [Which server a host takes its clock bound from](clock-source.md)
- [Making a loss cost one round trip](fast-repair.md)
- [A regression under loss that was the harness](loss-measurement.md)
- [Repairing a shared loss once](repair-coalescing.md)
- [Recovery over a link with little spare rate](recovery-pacing.md)
- [Partial snapshots: numbering continues across epochs](partial-snapshots.md)
- [A new host in 50 ms](new-host.md)

## Failover

- [A failover that continues the stream](continuation.md)
- [Failover on a busy machine](busy-failover.md)
- [Which publisher may be active](publisher-election.md)
- [What a standby starts its epoch from](standby-state.md)
- [A standby's roles, election and threads](standby-roles.md)
- [A linked standby that keeps up](linked-standby.md)
- [Slack for a standby, and for its restart](standby-throughput.md)
- [A mirroring standby that keeps up](deployed-form.md)
- [A standby that is paused often, or sleeps](paused-standby.md)
- [Planned handover, and how fast a writer comes back](handover-and-restart.md)

## Feeds and files

- [One order for the feed](feed-order.md)
- [Admitting a feed that misbehaves](feed-admission.md)
- [Instrument state, feed gaps and symbols](state-and-feed-gaps.md)
- [Symbols that lost their ids](former-symbols.md)
- [Arbitrating two feed lines without overstating freshness](live-feed-arbitration.md)
- [The generator and open-loop pacing](feed-generator.md)
- [Feed files and recordings](feed-files-and-recordings.md)
- [Version 2 of feed files and recordings](file-format-2.md)
- [Continuing a recording, and merging DBN files](continuing-recordings.md)
- [CSV files that overlap](overlapping-files.md)
- [Backtests](backtests.md)

## Building and operating

- [Which libraries are installed, and how long a first build takes](libraries-and-build.md)
- [What is shared between the checkers, and the parts of the subscriber](code-structure.md)
- [Operating a cluster](operating-a-cluster.md)
- [Stale causes, true histograms and the event history](stale-causes.md)
- [Whether `furlong top` slows the writer](observing-the-writer.md)
- [The code's assumptions about Linux and about its surroundings](linux-assumptions.md)

## Verification

- [The audit](audit.md)
- [Checking every update without disturbing the measurement](scenario-oracle.md)
- [Deterministic simulation](simulation.md)
- [Simulating a feed that misbehaves](simulated-feed-faults.md)
- [What the simulation's checkers allow](simulation-exemptions.md)
- [The last liveness violations](liveness-violations.md)
- [The documented limits, reread](documented-limits.md)
- [An ITCH handler as the test of the publishing calls](itch-example.md)
- [Checking the segment and the subscriber](checking-shared-memory.md)
- [Model-checking epochs, and fuzzing the parsers](epoch-model-and-fuzzing.md)

## Bugs

- [An addition slowed the replay, and could have a wrong feed position](bug-addition-feed-position.md)
- [A backtest hung in a forked child](bug-backtest-after-fork.md)
- [Reading a batch's deadline made a backtest stale](bug-backtest-batch-deadline.md)
- [A gap advanced a backtest's clock](bug-backtest-gap-advances-clock.md)
- [A backtest skipped the updates after a restated symbol](bug-backtest-restated-symbol.md)
- [A backup sender with old input was ignored](bug-backup-sender-backlog.md)
- [A CSV of a BBO file had quotes from the future](bug-bbo-source-time.md)
- [Changing `clock_drift_ppm` blinded readers](bug-changed-clock-drift.md)
- [The checker misplaced a reader after messages whose updates a handler dropped](bug-checker-emptied-messages.md)
- [A snapshot of over 2^24 entries was malformed](bug-chunk-id-overflow.md)
- [Messages overwrote files if the standard descriptors were closed](bug-closed-standard-descriptors.md)
- [In a quiet market, a standby did not supply the state that the stream lacked](bug-complete-standby-in-quiet-market.md)
- [A compressed empty part failed the whole read](bug-compressed-empty-part.md)
- [`convert` replaced the second of two parts](bug-convert-replaces-part.md)
- [A corrupt second line counted as healthy](bug-corrupt-repeat.md)
- [`furlong up` restarted a daemon that crashed at each start](bug-crash-before-readiness.md)
- [A crashed writer was reported as a silent feed](bug-crashed-writer-cause.md)
- [Two handlers' losses voided each other's restatements](bug-crossed-losses.md)
- [A CSV with a long opening started in 1970](bug-csv-long-opening.md)
- [A merge dropped the invalid fields of a `definition` row](bug-csv-merge-loses-definitions.md)
- [A merge of overlapping CSV files rolled the state back](bug-csv-merge-rolls-back.md)
- [A CSV's opening state replaced the values of another open file](bug-csv-opening-replaces-open-file.md)
- [A CSV plays a lost and restated status early (open)](bug-csv-plays-restated-status-early.md)
- [A CSV range did not know its start](bug-csv-range-start.md)
- [A refresh at the start of a CSV moved its start](bug-csv-start-before-refresh.md)
- [A CSV of merged ranges defined a symbol before its time](bug-csv-symbol-defined-early.md)
- [A reader forgot its feed position with a damaged segment](bug-damage-hides-feed-position.md)
- [The remedy for a damaged part extracted too little](bug-damaged-part-hint.md)
- [A damaged segment was resumed, served and read](bug-damaged-segment.md)
- [A range by date was ignored for `--fixed-records`](bug-date-range-without-dates.md)
- [Consolidated DBN records were split by the venue of their trade](bug-dbn-consolidated-trades.md)
- [Two continuous symbols of one contract lost records](bug-dbn-continuous-symbols.md)
- [A venue's DBN levels stayed fresh under the plain symbol](bug-dbn-displaced-user-values.md)
- [A capture of MBP-1 and TBBO still had wrong volumes, books and last trades](bug-dbn-doubled-events.md)
- [A capture of MBP-1 and TBBO counted each trade twice](bug-dbn-doubled-trades.md)
- [A DBN error record hid the records after it](bug-dbn-error-time.md)
- [Skipped DBN records left an invented status valid](bug-dbn-invented-status.md)
- [DBN records went to another publisher's symbol](bug-dbn-publisher-routing.md)
- [A DBN snapshot record repeated a trade](bug-dbn-snapshot-trade.md)
- [A venue's DBN status stayed fresh under its suffix](bug-dbn-suffixed-status.md)
- [A lasting delay, or one after a quiet period, was fresh](bug-decayed-feed-delay.md)
- [The default `takeover_timeout` caused takeovers without a fault](bug-default-takeover-timeout.md)
- [Removals in a callback were judged by the last subscription](bug-deferred-removals.md)
- [Latency, isolation and failover limits at the design load (open)](bug-design-load-limits.md)
- [A remedy of `doctor` removed another stream](bug-doctor-remedy-glob.md)
- [The documented conflating strategy kept its orders](bug-documented-conflating-strategy.md)
- [A feed gap before the first message repeated the day's trades](bug-early-feed-gap-call.md)
- [An early restatement dropped a message, or was dropped](bug-early-restatement.md)
- [One source time that is ahead delays an unsequenced standby's takeover](bug-early-source-time-blocks-takeover.md)
- [An empty feed file delayed a replay by 53 years](bug-empty-feed-file.md)
- [Messages without updates misled the election](bug-empty-messages.md)
- [A backtest threw before it had delivered the intact updates](bug-error-before-intact-updates.md)
- [`furlong events` gave one cause to a period that spans a recorder's restart](bug-events-across-recorder-restart.md)
- [The example sender published truncated and old lines](bug-example-sender-input.md)
- [A restarted example sender published the tail of a line (partly open)](bug-example-sender-restart-inside-line.md)
- [A handover request expired unserved](bug-expired-handover-request.md)
- [No takeover when only the active publisher's multicast failed](bug-failed-multicast.md)
- [Failovers and restarts at the peak rate can cost a gap (open)](bug-failover-at-peak-rate.md)
- [An unsequenced failover keeps a status invalid that only the active handler got wrong (open)](bug-failover-keeps-invalid-status.md)
- [One crash of the feed stopped `furlong up`](bug-feed-crash-stops-up.md)
- [`furlong feed --exit-at-end` never exited after a stale end](bug-feed-stale-end.md)
- [A `[feed]` table without `source` published synthetic prices](bug-feed-table-without-source.md)
- [A child of fork crashed in `~Publisher`](bug-forked-child-destructor.md)
- [A forwarded feed gap applied at its batch's end](bug-forwarded-gap-in-batch.md)
- [A full arbiter skipped updates that the other line had](bug-full-arbiter.md)
- [The active publisher's loss was published although the standby had the messages](bug-gap-not-held.md)
- [The feed socket's own coalescing delay was fresh](bug-gro-flush-timeout.md)
- [A handler that hung before its first call was never restarted](bug-handler-hangs-at-start.md)
- [Heartbeats evicted updates that a repair needed](bug-heartbeats-evict-repairs.md)
- [Recovery from heavy loss collapsed on a busy machine](bug-heavy-loss-collapse.md)
- [A held feed gap was dropped at an exit, and not served by one of two standbys](bug-held-gap-remainders.md)
- [A new segment erased a reader's stale periods and totals](bug-history-of-replaced-segment.md)
- [A hole before a CSV range that opens after a feed gap is hidden (partly open)](bug-hole-before-invalid-opening.md)
- [A host that was ahead by a restatement stayed blind in a quiet market](bug-host-ahead-in-quiet-market.md)
- [A host that is ahead of the standby across a restatement gets a gap (partly open)](bug-host-ahead-of-restatement.md)
- [Two idle connections blocked the metrics](bug-idle-metrics-connections.md)
- [A backlog was taken for a step of the source's clock](bug-inferred-clock-step.md)
- [An empty message stopped every ITCH handler](bug-itch-empty-message.md)
- [The ITCH example kept a deleted bid fresh](bug-itch-heartbeat-during-repair.md)
- [The ITCH example repeated a session after an idle day](bug-itch-idle-session.md)
- [The ITCH example did not follow a recreated interface](bug-itch-recreated-interface.md)
- [The ITCH example applied the next day's messages to the old books](bug-itch-reused-session-name.md)
- [The ITCH example's repair never caught up](bug-itch-slow-repair.md)
- [A join of two inputs had a fresh old price, or no gap](bug-joined-inputs.md)
- [A standby that starts from a large snapshot is not ready in a quiet market](bug-large-restatement-readiness.md)
- [`convert` dropped a last stale period without its message](bug-last-stale-period-unreported.md)
- [A late first value of a CSV was accepted silently](bug-late-first-csv-value.md)
- [A takeover's backlog gave a busy reader a `late` gap](bug-late-gap-after-takeover.md)
- [A late report of a loss also invalidates the fields stated since (open)](bug-late-loss-report.md)
- [Leaked subscribers exhausted the writer's descriptors](bug-leaked-subscribers.md)
- [A blocked or closed log stopped senders and linked handlers](bug-library-log.md)
- [A takeover with a long backlog dropped the stream's fields](bug-long-backlog-drops-fields.md)
- [The event history shortened an outage of over 255 s](bug-long-outage-in-history.md)
- [A late handler's loss misses the fields that a takeover restated (open)](bug-loss-before-gap.md)
- [A loss discarded the next session's restatement](bug-loss-discards-next-restatement.md)
- [A loss or a reset in a quiet market blinded readers](bug-loss-in-quiet-market.md)
- [A stated loss missed four kinds of restatement](bug-loss-misses-restatement.md)
- [A host kept a lossy relay in a quiet market](bug-lossy-relay.md)
- [A takeover lost `reset-feed --clock` (partly open)](bug-lost-clock-reset.md)
- [A loss of the active handler left the standby unready](bug-lost-update-makes-standby-differ.md)
- [Critical alerts fired after the close](bug-market-close.md)
- [A change of max_age discarded each segment](bug-max-age-change.md)
- [A merge of 1,500 files failed](bug-merge-descriptor-limit.md)
- [Updates between two feed gaps were discarded](bug-merged-feed-gaps.md)
- [One misnumbered datagram blinded readers](bug-misnumbered-datagram.md)
- [A host that missed several late messages delivered updates under a later epoch](bug-missed-own-continuations.md)
- [A symbol that moved during a standby's feed gap invalidated its table](bug-moved-symbol-differs.md)
- [A host on a narrow link, or under a low budget, stayed blind](bug-narrow-link-snapshot.md)
- [A preempted writer was made to compare its whole table](bug-needless-repair.md)
- [A standby lost its proof of equal ids without a cause](bug-needless-unverified-standby.md)
- [Heartbeats did not apply a restatement at the start of the next session](bug-next-session-heartbeats.md)
- [A loss in the next session ended with its handler (partly open)](bug-next-session-loss-in-one-process.md)
- [A past reset made a new publisher refuse its first messages](bug-old-reset-refuses-opening.md)
- [A wrong wall clock made an earlier reset look new (partly open)](bug-old-reset-under-wrong-clock.md)
- [Simulation seeds that fail (open)](bug-open-simulation-seeds.md)
- [Two misnumbered heartbeats became a jump in an empty session](bug-outlier-heartbeats-in-empty-session.md)
- [A restart on an idle gigabit link cost a gap](bug-overrun-snapshot.md)
- [`record --overwrite` kept parts that it cannot decompress](bug-overwrite-keeps-unreadable-parts.md)
- [A refreshed quote with the handler's own clock blocks an unsequenced standby that starts later (open)](bug-own-clock-in-table-blocks-takeover.md)
- [One CSV for each part hid the recorder's downtime](bug-part-csvs-hide-downtime.md)
- [Part numbers started again at 1](bug-part-numbers-restart.md)
- [A failed snapshot was visible, and a rename in a snapshot broke later additions](bug-partial-snapshot-visible.md)
- [A snapshot that lacked some user values had no feed gap event](bug-partly-restated-user-values.md)
- [A past `reset-feed` repeated by itself](bug-past-reset-repeats.md)
- [`poll_pending` left pending work](bug-poll-pending-stops-early.md)
- [A failover of an unsequenced, file or generator feed gave wrong fresh values](bug-private-session-failover.md)
- [Source times alone did not order private sessions](bug-private-session-order.md)
- [Time, or a lead of the source's clock, hid a delay](bug-probed-feed-delay.md)
- [Python aborted at exit in `repr`](bug-python-exit-in-repr.md)
- [Python's `wait` ignored work](bug-python-wait-ignores-work.md)
- [A failover in a quiet market needed two heartbeats](bug-quiet-market-failover.md)
- [A range of overlapping recordings dropped one of them](bug-range-hides-overlap.md)
- [A later CSV range of other symbols is a gap (open)](bug-range-of-other-symbols.md)
- [A range of an unsorted input lacked rows](bug-range-of-unsorted-input.md)
- [A reset does not reach a reader that attached with a clock in the future (open)](bug-reader-attached-in-the-future.md)
- [A reader ignored the configured `feed.max_delay`](bug-reader-max-delay.md)
- [A reader that never polled raised no alert](bug-reader-without-poll.md)
- [`record --overwrite` kept old parts, and unlinked a running recording](bug-record-overwrite.md)
- [A paused recorder backdated its snapshot](bug-recorder-backdates-entries.md)
- [A slow disk was buffered for 5 s instead of 2M updates](bug-recorder-queue-of-empty-blocks.md)
- [A stopped recorder dropped its backlog](bug-recorder-stop-drops-backlog.md)
- [The recorder wrote its whole table for each rename](bug-recorder-table-for-each-rename.md)
- [Misses of the recovery and failover deadlines in audits](bug-recovery-deadline-misses.md)
- [A refresh burst overflowed the send buffer](bug-refresh-burst.md)
- [Symbol moves multiplied the refresh](bug-refresh-grows.md)
- [The refresh cycle repeated the last trade](bug-refresh-repeats-trade.md)
- [A refresh after the stream's last event blocks an unsequenced standby, or lets it take prices back](bug-refresh-replaces-stream-mark.md)
- [A failover during a repair cost a snapshot](bug-refusal-outlives-epoch.md)
- [Two refusals of one server cost a gap](bug-refusals-in-flight.md)
- [Two refusals named no remedy](bug-refusals-without-remedy.md)
- [A refused first message was no feed gap](bug-refused-first-message.md)
- [A reload after a logout stopped a supervised daemon](bug-reload-after-logout.md)
- [Replacing a publisher host lost all state](bug-reload-of-role-hosts.md)
- [A change of symbol in a long backlog skipped that backlog](bug-rename-in-long-backlog.md)
- [A repair across epochs was malformed when it was served again](bug-repair-across-epochs.md)
- [A clock reset did not reach the standbys](bug-repeated-clock-reset.md)
- [Two publishers displace each other without end](bug-repeated-displacement.md)
- [A replay had fresh updates that the recorder had read late](bug-replay-freshness.md)
- [A replay restates the last trade as a flagged trade (open)](bug-replayed-last-trade.md)
- [A recorded symbol change broke replays and CSV files](bug-replayed-symbol-change.md)
- [A reserved flag cancelled an invalidation](bug-reserved-flag.md)
- [A reset made a late feed fresh](bug-reset-forgets-feed-delay.md)
- [A reset kept the best delay of a future feed time](bug-reset-keeps-future-time.md)
- [A publisher that restarted after a step of the wall clock was stale](bug-restart-after-clock-step.md)
- [A restarted publisher forgot the feed's best delay (partly open)](bug-restart-forgets-best-delay.md)
- [A restarted file or generator publisher took fresh values back](bug-restarted-replay.md)
- [A restarted standby kept its restatement in a quiet market (partly open)](bug-restarted-standby-restatement.md)
- [The change of a restated instrument lacked kinds](bug-restated-change-kinds.md)
- [A feed gap inside a restatement invalidated one id](bug-restated-feed-gap.md)
- [A standby continued a stream whose restatement had changed the ids](bug-restated-other-ids.md)
- [Unchanged restatements made a standby unready](bug-restatement-backlog.md)
- [The wrong restated updates were dropped](bug-restatement-filter.md)
- [A standby's restatement undid a later stated loss](bug-restatement-undoes-loss.md)
- [An instrument that was removed and added again got no snapshot](bug-resubscription.md)
- [A poll after an exception did not report an expiry](bug-resumed-poll-omits-expiry.md)
- [A size that `%g` had rounded was accepted](bug-rounded-csv-size.md)
- [A second failure among three publishers lost updates](bug-second-publisher-failure.md)
- [A step forward of the sender's clock hid its backlog](bug-sender-clock-step.md)
- [A sender's feed gap needed a later update](bug-sender-gap-without-update.md)
- [A sender put both lines on one interface](bug-sender-one-interface.md)
- [A sender did not follow a recreated interface](bug-sender-recreated-interface.md)
- [A restarted sender followed a step back](bug-sender-restart-clock.md)
- [A sender's backlog at the start of its session was fresh](bug-session-start-backlog.md)
- [A linked handler once exited without a message (not reproduced)](bug-silent-handler-exit.md)
- [A Python batch that was not fresh was lost silently](bug-skipped-python-batch.md)
- [A slow line's heartbeats made the feed late](bug-slow-line-heartbeats.md)
- [The refresh cycle was slow with few calls](bug-slow-refresh-cycle.md)
- [After a partition, a slow unsequenced standby takes prices back (open above 2 s)](bug-slow-standby-after-partition.md)
- [A slow unsequenced standby takes back what follows the stream's last market event](bug-slow-standby-after-refresh.md)
- [A slow unsequenced standby takes a price back after the active handler restarted](bug-slow-standby-after-restart.md)
- [A slow unsequenced standby that has seen no market event takes back a refreshed value (open)](bug-slow-standby-before-first-event.md)
- [A slow unsequenced standby that restarts after its takeover takes prices back (open)](bug-slow-standby-restarts.md)
- [Without source times, a slow unsequenced standby takes prices back (open above 2 s)](bug-slow-standby-without-source-times.md)
- [A host repeated a snapshot that it could not continue](bug-snapshot-before-refused-hole.md)
- [A snapshot inside a message made an identical standby differ](bug-snapshot-inside-message.md)
- [Timestamp jitter at a snapshot start was a conflict](bug-snapshot-start-jitter.md)
- [A snapshot never completed under a low byte budget](bug-snapshot-under-budget.md)
- [A publisher that started as the only one could not run beside another](bug-sole-publisher-beside-another.md)
- [The only publisher of an unsequenced feed restarted without a feed gap](bug-sole-unsequenced-restart.md)
- [A correction of the source's clock blinds readers (open)](bug-source-clock-correction.md)
- [With source-specific groups, a new publisher or recovery host needed restarts](bug-source-specific-reload.md)
- [A step of the source's clock hid a lasting delay (partly open)](bug-source-step-during-delay.md)
- [Sparse heartbeats caused a takeover although every host was fresh](bug-sparse-heartbeat-takeover.md)
- [A CSV that was split inside one time lost rows](bug-split-csv.md)
- [A stopped receiver made the only publisher wait as a standby](bug-stale-heard-flag.md)
- [A stopped reader kept its host's writer from starting](bug-stalled-reader-blocks-writer.md)
- [A stopped standby was reported as ready](bug-stalled-standby.md)
- [A standby took its own probe reply for its recovery server](bug-standby-answers-for-its-server.md)
- [A standby without its recovery server or its multicast was ready](bug-standby-cannot-serve-hosts.md)
- [A standby stayed `feed_behind` after a session change](bug-standby-lag-across-sessions.md)
- [A standby numbered updates in another publisher's epoch](bug-standby-mirror.md)
- [A loss that a handler stated before its session's first message never reached the readers](bug-stated-loss-at-first-sequence.md)
- [The first fix of stated losses was incomplete](bug-stated-loss-with-restatements.md)
- [A loss that a handler stated never reached the readers](bug-stated-loss.md)
- [New tools misread the counters of a 0.3.0 daemon](bug-statistics-format.md)
- [Commands took unreadable statistics for a host without daemons](bug-statistics-outside-group.md)
- [A status that overtook live data counted as a loss](bug-status-overtakes-live-data.md)
- [A blocked or closed log stopped the supervisor](bug-supervisor-log.md)
- [A change of symbol skipped the backlog](bug-symbol-change-skips-backlog.md)
- [A strategy stayed out of the market after a change of symbol](bug-symbol-change-without-status.md)
- [Each move of a symbol scanned the reader's table](bug-symbol-moves-scan-table.md)
- [A standby that was one message ahead replaced a repaired stream](bug-tables-at-different-positions.md)
- [A refresh after a loss left an unsequenced standby without prices (partly open)](bug-tail-blocks-next-day.md)
- [`tail` hid a change that a refresh made](bug-tail-hides-restated-change.md)
- [`tail` printed an invalid volume as fresh](bug-tail-invalid-fields.md)
- [A standby took over for fields that the stream already had](bug-takeover-on-old-comparison.md)
- [Python reported no expiry after a read that timed out](bug-timed-out-read-omits-expiry.md)
- [An old feed mark passed for a reused session start](bug-trailing-feed-mark.md)
- [A CSV that was cut inside its last number was read as valid](bug-truncated-csv.md)
- [Truncating a segment ended its readers](bug-truncated-segment.md)
- [A wrong session together with a clock step needs two commands (open)](bug-two-reset-commands.md)
- [Datagrams are not authenticated (open)](bug-unauthenticated-datagrams.md)
- [A standby with other ids continued the stream](bug-unchecked-ids.md)
- [A snapshot hid a standby's differing update](bug-uncompared-update.md)
- [The rule for unfollowed epochs ended too early, and reclaimed too much](bug-unfollowed-epoch-remainders.md)
- [An epoch that no host followed displaced the healthy publisher](bug-unfollowed-epoch.md)
- [A reader in a user namespace trusted any user's segment](bug-unmapped-segment-owner.md)
- [CSV files of releases 0.1 and 0.2 were refused as unsorted](bug-unmarked-default-status.md)
- [Fields that only one handler had restated were lost or stayed invalid](bug-unmerged-restatements.md)
- [A reset was needed, but no reader said so](bug-unnamed-reset.md)
- [Servers kept multicasting to hosts that the repair group did not reach](bug-unreachable-repair-group.md)
- [A fresh price expired without a callback](bug-unreported-expiry.md)
- [An incomplete snapshot had no feed gap event](bug-unreported-incomplete-snapshot.md)
- [A snapshot hid that a trade had invalidated a volume](bug-unreported-lost-volume.md)
- [A writer that crashed at some points cost its readers a gap](bug-unresumable-crash-points.md)
- [An unsequenced feed gap made a backlog fresh](bug-unsequenced-gap-time.md)
- [A heartbeat without a time made the next late message fresh](bug-untimed-heartbeat.md)
- [A reader trusted another user's segment](bug-untrusted-segment-owner.md)
- [One unwritten page made all later parts unreadable](bug-unwritten-page.md)
- [`furlong up` blinded a host when another was removed](bug-up-reload-address.md)
- [A reader's address space grew](bug-user-value-reallocation.md)
- [The watchdog killed a receiver that installed millions of instruments](bug-watchdog-long-install.md)
- [A host stayed blind for good after an overload](bug-window-passed-snapshot.md)
- [A change of symbol left a reader with older prices stale](bug-withheld-live-after-symbol-change.md)
- [The segment's checksums made saturated hosts blind (partly fixed)](bug-writer-cost.md)
- [Checks that became lighter or looser](loosened-checks.md)
- [Three tests that failed under load](intermittent-tests.md)
- [What the fixes since 0.3.0 cost](cost-of-fixes.md)
