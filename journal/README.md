# Journal

Each entry records one decision: the problem, the options and their measurements. Figures and names are those of the time of
writing. [docs/](../README.md#documentation) describes the present.

## Measurements and comparisons

- [Time tables: 60 machines, and the deployed form](time-tables.md)
- [Where the system breaks](limits.md)
- [Corrections of the scenario harness](harness-corrections.md)
- [The figures of 0.4.0, against 27ef8a3 and the baseline](figures-0.4.0.md)
- [The figures of 0.3.0, and measuring the deployed form](figures-0.3.0.md)
- [The figures published with 0.2.0](published-figures-0.2.0.md)
- [The figures of 0.2.0](figures-0.2.0.md)
- [What the fixes of 0.5.0 cost](cost-of-fixes-0.5.0.md)
- [What the fixes since 0.3.0 cost](cost-of-fixes.md)
- [The baseline](baseline.md)
- [Rooflines on one host](rooflines.md)
- [The highest rate on one host](highest-rate.md)
- [The opening, and the first update after an idle period](local-costs.md)
- [Speed on traffic that nothing was tuned to](untuned-traffic.md)
- [Where the latency tail comes from](tail-latency.md)
- [The highest multicast rate](network-throughput.md)
- [1,200 readers on one machine](full-scale.md)
- [A writer that its own readers starve](writer-priority.md)
- [Separate machines](separate-machines.md)
- [How Aeron is tuned for the comparison](aeron-comparison.md)
- [What we take from other systems, and what we reject](prior-art.md)

## The segment and the subscriber

- [What readers poll, and how slots are stored](ring-polling.md)
- [An id index beside the ring](id-index.md)
- [What an update costs the segment's writer](table-cost.md)
- [Eight slots at a time, and what the table still costs](slot-groups.md)
- [How fast a daemon drains a backlog](drain-rates.md)
- [A segment format that later releases can extend](segment-additions.md)
- [Huge pages](huge-pages.md)
- [Wrong updates in a build with profile feedback](strict-aliasing.md)
- [From slot to callback](subscriber-path.md)
- [A filtered subscriber's snapshot](filtered-snapshots.md)
- [Replay or snapshot, as lag grows](replay-or-snapshot.md)
- [Whole feed events](feed-events.md)
- [Stated losses: an exchange between publishers, and its removal](stated-losses.md)
- [The rate of the default refresh cycle](refresh-rate.md)
- [Spans of updates, and a subscriber without a table](update-spans.md)
- [What a reader costs](reader-cost.md)
- [Each stage beside its limit, without AVX-512](stage-costs.md)
- [Waking sleeping readers](waking-readers.md)
- [Conflation in the subscriber](conflation.md)
- [A price that expires in a callback, and one invalid instrument](expiry-and-invalid-instruments.md)
- [Adding a symbol to a running subscriber](changing-subscriptions.md)
- [Last values of user-defined kinds](user-defined-kinds.md)
- [Books by price level: why updates name a price, and what they cost](depth.md)
- [The cost of a Python callback](python-callbacks.md)
- [Python batches: where one ends](python-batches.md)
- [A restart at noon: a recording before the ring](restart-at-noon.md)
- [Which stage was late](stage-ages.md)

## The network

- [Wire records: 40 bytes, delta-coded, or 24 bytes](wire-records.md)
- [Packed frames: 9 bytes an update](packed-frames.md)
- [One envelope, authentication and its nonces](authentication.md)
- [Sending from the publishing thread against a sender thread](sender-thread.md)
- [Where the 7 µs of one send goes](send-cost.md)
- [A sender for each path](racing-senders.md)
- [Racing ring writers](racing-writers.md)
- [UDP sockets: what the kernel does, and what `UdpSocket` does about it](udp-sockets.md)
- [One destination never delays another](destination-isolation.md)
- [Running without UDP offloads](socket-accelerators.md)
- [Sending and arbitrating live feed format 2](live-feed-sender.md)
- [One loop for each role, over a two-way transport](host-loop.md)
- [Many streams in one daemon](many-streams.md)
- [Partitions: names, rule, demand, one sender, and options-scale](partitions.md)
- [One subscriber for several partitions](spanning-subscriber.md)
- [A relay joins what it receives before it forwards it](relay-batching.md)
- [Leaving a slow relay](relay-selection.md)
- [A rotation of forwarding hosts](relay-rotation.md)
- [Hosts that stall for half of the time](half-stalled-hosts.md)
- [A window on the rotation](send-window.md)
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
- [Repairs from many peers](peer-repairs.md)
- [Hosts that come and go](membership.md)
- [A second site](sites.md)
- [Snapshots without a build](snapshot-slices.md)
- [Partial snapshots: numbering continues across epochs](partial-snapshots.md)
- [A new host in 50 ms](new-host.md)

## Failover

- [A failover that continues the stream](continuation.md)
- [Failover on a busy machine](busy-failover.md)
- [Crashes and handovers at the peak rate](crashes-at-the-peak.md)
- [Which publisher may be active](publisher-election.md)
- [What a standby starts its epoch from](standby-state.md)
- [A standby's roles, election and threads](standby-roles.md)
- [A linked standby that keeps up](linked-standby.md)
- [An election by measured delays](measured-election.md)
- [A standby's handler queues its calls](feed-queue.md)
- [Slack for a standby, and for its restart](standby-throughput.md)
- [A mirroring standby that keeps up](deployed-form.md)
- [A standby that is paused often, or sleeps](paused-standby.md)
- [Planned handover, and how fast a writer comes back](handover-and-restart.md)

## Feeds and files

- [One order for the feed](feed-order.md)
- [Four rules instead of the publishers' inference](feed-rules.md)
- [The simulation's tests under the four feed rules](feed-rules-tests.md)
- [The process tests under the four feed rules](feed-rules-process-tests.md)
- [A review of the changed fault tests and checkers](feed-rules-review.md)
- [Admitting a feed that misbehaves](feed-admission.md)
- [Instrument state, feed gaps and symbols](state-and-feed-gaps.md)
- [Symbols that lost their ids](former-symbols.md)
- [Arbitrating two feed lines without overstating freshness](live-feed-arbitration.md)
- [Repairing the live feed](live-feed-repair.md)
- [The generator and open-loop pacing](feed-generator.md)
- [Feed files and recordings](feed-files-and-recordings.md)
- [Version 2 of feed files and recordings](file-format-2.md)
- [A CSV that cannot show a hole is not merged](csv-exports.md)
- [Continuing after a position](continuing-after-a-position.md)
- [Continuing a recording, and merging DBN files](continuing-recordings.md)
- [CSV files that overlap](overlapping-files.md)
- [Backtests](backtests.md)

## Building and operating

- [Which libraries are installed, and how long a first build takes](libraries-and-build.md)
- [What programs and files of 0.3.0 do with 0.4.0](upgrade-from-0.3.md)
- [The time of the CI, and a check for each commit](ci-time.md)
- [What is shared between the checkers, and the parts of the subscriber](code-structure.md)
- [Operating a cluster](operating-a-cluster.md)
- [Stale causes, true histograms and the event history](stale-causes.md)
- [Whether `furlong top` slows the writer](observing-the-writer.md)
- [The code's assumptions about Linux and about its surroundings](linux-assumptions.md)

## Verification

- [The promises that were added after 0.4.0](promises-after-0.4.0.md)
- [The audit](audit.md)
- [Checking every update without disturbing the measurement](scenario-oracle.md)
- [Deterministic simulation](simulation.md)
- [Simulating a feed that misbehaves](simulated-feed-faults.md)
- [What the simulation's checkers allow](simulation-exemptions.md)
- [Review of changed fault tests](changed-tests-review.md)
- [Checking rules by their premises](false-premises.md)
- [Checks that became lighter or looser](loosened-checks.md)
- [Tests that failed intermittently](intermittent-tests.md)
- [Where the documents of 0.3.0 contradicted each other](contradictions.md)
- [The last liveness violations](liveness-violations.md)
- [The documented limits, reread](documented-limits.md)
- [An ITCH handler as the test of the publishing calls](itch-example.md)
- [Checking the segment and the subscriber](checking-shared-memory.md)
- [Model-checking epochs, and fuzzing the parsers](epoch-model-and-fuzzing.md)

## Bugs

[Each bug has an entry](bugs/README.md) with its cause, fix and test.
