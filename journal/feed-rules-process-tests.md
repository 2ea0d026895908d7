# The process tests under the four feed rules

[The rules](feed-rules.md) removed features that tests on real processes used. Each such test was ported, or became a test of the refusal. Labels are model-labelled.

## Changed tests

| Old test | Now | Reason |
|---|---|---|
| `test_crashed_publisher_resumes_its_run`, `test_another_input_starts_at_its_first_update` | `test_crashed_publisher_waits_for_a_reset`, and `*_with_another_input_*` | A replay is not resumed. No volume may go back before the reset |
| `test_publisher_without_a_segment_resumes_only_a_crashed_run`, `test_crashed_run_that_only_a_plain_host_has_is_resumed` | `test_publisher_without_a_segment_finds_the_run_of_another_host` | The same; only the publisher's own segment shows a clean stop |
| `test_run_is_resumed_if_the_plain_host_missed_the_crash`, an expected failure | `test_run_is_found_*`, `test_run_that_the_publisher_could_not_find_refuses_the_next` | A former wrong answer. They pass, also for a host that was down, and for a reader whose segment was removed |
| Three tests of a replay's standby | `test_standby_is_refused_with_its_remedy`, `*_by_a_reload` | A replay has one publisher |
| `test_long_run_is_resumed_within_a_second`, an expected failure | Removed | Nothing is resumed |
| `test_step_back_of_the_source_clock_is_stale_until_a_clock_reset` | `test_source_clock_beyond_its_declared_error_*`, `test_step_of_a_probed_clock_needs_no_operator` | `reset-feed --clock` is gone |
| The rest of `test_live_feed.py` | The sender answers probes, and the age limit is 50 ms instead of 56 | Stricter |
| `test_itch_cluster.py` | The age limit is 50 ms instead of 56, with `max_clock_error`. Starts, repairs and quiet markets also run with ages from the arrival | Those runs check values, order and trades, but not the age of a retransmission, which that rule hides |
| Its freshness during heartbeats | Required with ages from the arrival, and forbidden otherwise | MoldUDP64's heartbeats have no time |
| `test_session_that_is_idle_for_25_hours_keeps_its_date` | Only with ages from the arrival | Its wall clock is wrong on purpose |
| `test_publisher_that_starts_with_a_wall_clock_ahead_probes_the_sender` | Expects no disagreement instead of one | A probed clock is not compared with the wall clock |
| The generator cases of `test_reload.py`, `test_interfaces.py` and `test_publisher_hosts.py` | The second publisher is a recovery host, or the feed is UDP | A replay has one publisher |
| `ctypes_publisher.py` | Publishes a sequenced feed | The subscribers' tests need a session that starts without a feed gap |
| The audit's `rewind` | Whole snapshots instead of restatements, one in four although none is needed | |
| The audit's ages | No allowance for a held feed (6 ms), a rewind (1 ms) or the path between machines. `hide_backlog` applies to every linked run, also in an overlap | Stricter |
| `test_path_delay_applies_only_to_the_messages_that_it_covers` | Removed, with that allowance | |

`test_linked_handlers.py` is new: two C handlers, with and without sequences, under delays, losses, resets and lost segments.

## What the port found

| Fault | Fix |
|---|---|
| Two handlers that called `publish_feed_gap()` a few messages apart supplied each other's tables, and an old price stayed fresh | A handler that has stated a loss takes no table without it |
| With heartbeats that have no time, a standby whose feed was dead stayed ready | Readiness no longer reads the stream's origin time as a time |
| `reset-feed` left a playing replay without any instrument, although it is the remedy for a host that refuses the run | The replay keeps its table |
| After a reset, the first snapshot won, also that of an ITCH handler without volumes | In the example, such a handler waits 100 ms. `FeedCoverage` does not count valid fields, so other handlers must do the same |
| A reader that caught up counted every age as `max_age` | Not of these rules; fixed in the client |

## Other evidence

One fault is open: [a handler that rewinds displaces a stream that lacks nothing](bugs/rewind-displaces-valid-stream.md).

**Random faults.** A throwaway driver ran the handlers of `test_linked_handlers.py` on one to three hosts, with up to seven overlapping faults: delays of up to 3 s, losses, crashes,
pauses, partitions, lost segments, resets and handovers. In 29 runs of about a minute and some 1,450 episodes, no value was old, wrong or went back, and every reader recovered.
A 30th run stopped because the handler had loaded a snapshot from the future.

**The audit,** each fault once: no violation in `small` (66 episodes), in `small` with linked handlers over unicast (67), or in `mistakes` with a mirror (110). `mistakes` with `rewind` found the open
fault, and that the audit's own handler no longer checked a datagram's version.

**The reproductions of earlier bugs,** 154 scripts, with the new keys, datagrams and probe replies, and `load_snapshot` for a restatement:

| Result | Count | Which |
|---|---|---|
| Pass | 148 | Ten of them only after a further upgrade step: a status, a trade summary, a deleted key, a reset or true replies. One fails on an overloaded machine, with takeovers at the default timeout |
| Void | 4 | A replay's standby, a merge of recordings' CSV files, a standby's mirror, and a restatement that must reach readers without a gap |
| Fail | 1 | A busy reader's `late` gap in a takeover, a known issue |
| Undecided | 1 | A slow link to the standby. It needs 12 idle CPUs, and failed on an overloaded machine |

**The upgrade.** Of the examples of 27ef8a3, the two handlers fail to compile at `publish_restatement`, and the others build. Its `cluster.toml` runs unchanged,
and a handler refuses its `example.toml` with the remedy.
