"""Runs a short audit, then corrupts its records to show that each rule can fail."""

import copy
import struct
from collections import namedtuple

import pytest
from furlong_scenario.system import SECOND_NS

from audit import rules
from audit.faults import Episode
from audit.plan import Plan

FAULTS = ["kill_active", "shared_outage", "feed_gap", "unlisted_sender", "reboot_active", "new_session"]
FAILOVER_EPISODE, OUTAGE_EPISODE = 1, 2
READER, CONFLATING_READER = "edge0.reader0", "edge1.reader0"
SAMPLE, GAP, SNAPSHOT, STATE, STATUS, CONTINUATION = range(1, 7)
LIVE, STALE = 0, 1
LATE, FEED_GAP, SYMBOL_CHANGE = 1, 4, 5
RECORD_FORMAT = struct.Struct("Qq7Qq9QqQQ")
Record = namedtuple("Record", """type time_ns epoch_counter incarnation sequence update_count update_digest
    disorder_count claim_sequence claim_fresh_until_ns code symbol_index fresh_fields value_digest last_sequence
    feed_session_id feed_first_missing_sequence feed_next_sequence unreported_change_count latency_ns
    contradiction_bits validity_size validity""")


@pytest.fixture(scope="module")
def audit_directory(record_audit):
    return record_audit("--profile=small", "--seed=1", "--features", "drift", "--faults", *FAULTS)


@pytest.fixture(scope="module")
def audit_result(audit_directory, build_directory):
    return rules.check_directory(build_directory / "bin", audit_directory)


def test_promises_hold(audit_result):
    findings, episodes = audit_result
    assert findings.violations == []
    assert len(episodes) == len(FAULTS) + 1
    assert findings.counts["gap_epoch_change"] >= 18 and findings.counts["gap_feed_gap"] >= 18
    assert findings.counts["updates"] > 10**6 and findings.counts["fresh_queries"] > 500


@pytest.mark.parametrize("feature", ["mirror", "unbatched"])
def test_promises_hold_for_linked_publishers(record_audit, build_directory, feature):
    directory = record_audit("--profile=small", "--seed=1", "--features", "linked", feature, "--faults", "kill_active")
    findings, _ = rules.check_directory(build_directory / "bin", directory)
    assert findings.violations == []
    assert findings.counts["continuation_checks"] > 0


def read_records(path):
    records = []
    with path.open("rb") as file:
        while data := file.read(RECORD_FORMAT.size):
            fields = RECORD_FORMAT.unpack(data)
            records.append(Record(*fields, validity=file.read(fields[-1])))
    return records


def check_records(records, audit_directory, build_directory, record_path):
    record_path.write_bytes(b"".join(RECORD_FORMAT.pack(*item[:-1]) + item.validity for item in records))
    findings = rules.Findings()
    findings.add_checker_output(READER, rules.run_record_checker(
        Plan.load(audit_directory), build_directory / "bin", audit_directory, record_path))
    return findings


def find_index(records, predicate, start_index=0):
    return next(index for index in range(start_index, len(records)) if predicate(records[index]))


def is_fresh_sample(record):
    return record.type == SAMPLE and record.fresh_fields != 0 and record.claim_fresh_until_ns > 0


def is_gap(record):
    return record.type == GAP and record.code != FEED_GAP


def is_feed_gap(record):
    return record.type == GAP and record.code == FEED_GAP


def add_to_field(predicate, field_name, amount, is_after_gap=False):
    def plant_bug(records):
        index = find_index(records, predicate, find_index(records, is_gap) if is_after_gap else 0)
        value = getattr(records[index], field_name) + amount
        records[index] = records[index]._replace(**{field_name: value % 2**64})
    return plant_bug


def omit_gap(records):
    del records[find_index(records, is_gap)]


def omit_snapshot(records):
    del records[find_index(records, is_gap) + 1]


def omit_feed_gap(records):
    del records[find_index(records, is_feed_gap)]


def stamp_snapshot_one_off(records):
    # The same position in the feed, so that only the sequences of later updates are wrong.
    indexes = [index for index in range(find_index(records, is_gap), len(records)) if records[index].type == SNAPSHOT]
    # On a busy machine, the next gap can come before any update.
    index = next(index for index, end_index in zip(indexes, [*indexes[1:], len(records)])
                 if records[end_index - 1].update_count > records[index].update_count)
    records[index] = records[index]._replace(sequence=records[index].sequence + 1)


def enter_lower_epoch(records):
    index = find_index(records, is_fresh_sample)
    snapshot = records[find_index(records, lambda record: record.type == SNAPSHOT)]
    records.insert(index + 1, snapshot._replace(time_ns=records[index].time_ns, epoch_counter=1))


def keep_fresh_after_feed_gap(records):
    index = find_index(records, is_feed_gap)
    records.insert(index + 1, records[index]._replace(type=SAMPLE, code=LIVE, fresh_fields=4))


def keep_valid_after_feed_gap(records):
    index = find_index(records, is_feed_gap)
    records.insert(index + 1, records[index]._replace(type=STATE))


def find_sample_while_reported_live(records):
    """Prices are also fresh before kLive is reported, which on a busy machine can take several samples."""
    reported_status = STALE
    for index, record in enumerate(records):
        if record.type == STATUS:
            reported_status = record.code
        elif reported_status == LIVE and is_fresh_sample(record):
            return index
    raise AssertionError("the reader was never live")


def stay_stale_without_blind(records):
    index = find_sample_while_reported_live(records)
    stale_sample = records[index]._replace(code=STALE, fresh_fields=0)
    records[index:index] = [stale_sample._replace(type=STATUS),
                            stale_sample._replace(time_ns=stale_sample.time_ns + SECOND_NS + 1)]


def omit_stale_callback(records):
    index = find_sample_while_reported_live(records)
    stale_sample = records[index]._replace(code=STALE, fresh_fields=0)
    records[index:index] = [stale_sample._replace(time_ns=stale_sample.time_ns + step * SECOND_NS // 10)
                            for step in range(4)]


def repeat_status_callback(records):
    index = find_index(records, lambda record: record.type == STATUS)
    records.insert(index, records[index])


def report_symbol_change(records):
    index = find_index(records, is_gap)
    records[index] = records[index]._replace(code=SYMBOL_CHANGE)


def continue_in_lower_epoch(records):
    index = find_index(records, lambda record: record.type == CONTINUATION)
    records[index] = records[index]._replace(epoch_counter=1)


RECORD_BUGS = [
    ("epoch_order", continue_in_lower_epoch),
    ("update_content", add_to_field(is_fresh_sample, "update_digest", 1)),
    ("update_content", stamp_snapshot_one_off),
    ("update_count", add_to_field(is_fresh_sample, "update_count", -1)),
    ("update_count", add_to_field(is_gap, "sequence", 1)),
    ("update_content", omit_feed_gap),
    ("order", add_to_field(is_fresh_sample, "disorder_count", 1)),
    ("position", omit_gap),
    ("gap_without_snapshot", omit_snapshot),
    ("gap_range", add_to_field(is_gap, "last_sequence", -1)),
    ("feed_gap_range", add_to_field(is_feed_gap, "feed_first_missing_sequence", 1)),
    ("epoch_order", enter_lower_epoch),
    ("snapshot_content", add_to_field(lambda record: record.type == SNAPSHOT, "feed_next_sequence", -20,
                                      is_after_gap=True)),
    ("position_regressed", add_to_field(lambda record: record.type == SNAPSHOT, "feed_session_id", -3600 * SECOND_NS,
                                        is_after_gap=True)),
    ("state_content", add_to_field(lambda record: record.type == STATE, "value_digest", 1, is_after_gap=True)),
    ("changed_instruments", add_to_field(lambda record: record.type == SNAPSHOT, "unreported_change_count", 1)),
    ("fresh_value", add_to_field(is_fresh_sample, "value_digest", 1)),
    ("fresh_age", add_to_field(is_fresh_sample, "time_ns", SECOND_NS // 5)),
    ("delivery_age", add_to_field(is_fresh_sample, "claim_fresh_until_ns", SECOND_NS // 5)),
    ("fresh_but_not_live", add_to_field(is_fresh_sample, "code", STALE)),
    ("fresh_but_invalid", keep_fresh_after_feed_gap),
    ("valid_without_update", keep_valid_after_feed_gap),
    ("blind_deadline", stay_stale_without_blind),
    ("status_callback", omit_stale_callback),
    ("status_callback", repeat_status_callback),
    ("gap_cause", report_symbol_change),
]


CONFLATED_RECORD_BUGS = [
    ("update_content", add_to_field(is_fresh_sample, "update_digest", 1)),
    ("fresh_value", add_to_field(is_fresh_sample, "value_digest", 1)),
    ("delivery_age", add_to_field(is_fresh_sample, "claim_fresh_until_ns", SECOND_NS // 5)),
]


@pytest.mark.parametrize(("reader_name", "rule", "plant_bug"), [
    *((READER, *bug) for bug in RECORD_BUGS), *((CONFLATING_READER, *bug) for bug in CONFLATED_RECORD_BUGS)])
def test_corrupt_record_violates_rule(audit_directory, build_directory, tmp_path, reader_name, rule, plant_bug):
    record_name = next(audit_directory.glob(f"{reader_name}.*.record")).name
    records = read_records(audit_directory / record_name)
    plant_bug(records)
    findings = check_records(records, audit_directory, build_directory, tmp_path / record_name)
    rules.check_feed_rules(findings, rules.read_episodes(audit_directory))
    assert rule in {violation.rule for violation in findings.violations}


@pytest.mark.parametrize(("feed_offset_change", "expected_rules"), [(0, set()), (7, {"sequence_reused"})])
def test_own_gap_may_span_only_an_epoch_that_continues_the_numbering(
        audit_directory, build_directory, tmp_path, feed_offset_change, expected_rules):
    record_name = next(audit_directory.glob(f"{READER}.*.record")).name
    records = read_records(audit_directory / record_name)
    index = find_index(records, lambda record: record.type == SNAPSHOT and record.feed_session_id != 0)
    first = records[index]
    gap = first._replace(type=GAP, code=LATE, sequence=first.sequence + 1, last_sequence=first.sequence + 100,
                         validity_size=0, validity=b"")
    second = first._replace(epoch_counter=first.epoch_counter + 1, sequence=gap.last_sequence,
                            feed_next_sequence=first.feed_next_sequence + 100 + feed_offset_change)
    findings = check_records([first, gap, second], audit_directory, build_directory, tmp_path / record_name)
    assert findings.counts["gap_feed_gap"] == len(expected_rules)
    # Another reader has the later epoch from its start.
    spans = findings.spans[f"{second.epoch_counter}:{second.incarnation}"]
    spans.append(max(spans)._replace(first_sequence=1))
    span_findings = rules.Findings(spans=findings.spans)
    rules.check_spans(span_findings)
    assert {violation.rule for violation in span_findings.violations} == expected_rules


def drop_events(predicate):
    return lambda timeline, episodes: [event for event in timeline if not predicate(event, episodes)]


def add_event(episode_index, kind, **fields):
    return lambda timeline, episodes: sorted([*timeline, rules.Event(episodes[episode_index].end_ns, kind, **fields)])


TIMELINE_BUGS = {
    "recovery_deadline": drop_events(
        lambda event, episodes: 0 <= event.time_ns - episodes[OUTAGE_EPISODE].end_ns <= 3 * SECOND_NS),
    "failover_deadline": drop_events(
        lambda event, episodes: 0 <= event.time_ns - episodes[FAILOVER_EPISODE].start_ns <= 2 * SECOND_NS),
    "complete_state_deadline": lambda timeline, _: [event._replace(invalid_count=1) for event in timeline],
    "state_lost": add_event(FAILOVER_EPISODE, "snapshot", invalid_count=1),
    "false_failover": add_event(OUTAGE_EPISODE, "snapshot", epoch=(2**63, 0)),
    "update_lost": add_event(FAILOVER_EPISODE, "epoch_change"),
    "unfaulted_reader_blind": add_event(OUTAGE_EPISODE, "blind"),
    "lower_epoch_without_wipe": add_event(FAILOVER_EPISODE, "snapshot", epoch=(1, 0)),
    "final_state": lambda timeline, _: [*timeline, rules.Event(2**62, "state", (), 1)],
}


@pytest.mark.parametrize("rule", TIMELINE_BUGS)
def test_corrupt_timeline_violates_rule(audit_directory, audit_result, rule):
    original, episodes = audit_result
    findings = rules.Findings(timelines={READER: TIMELINE_BUGS[rule](original.timelines[READER], episodes)})
    rules.check_timeline(findings, Plan.load(audit_directory), episodes, READER)
    assert rule in {violation.rule for violation in findings.violations}


@pytest.mark.parametrize(("downtime_ns", "expected_rules"), [(SECOND_NS, ["restart_gap"]), (3 * SECOND_NS, [])])
def test_restart_within_the_reorder_window_may_cause_no_gap(audit_directory, downtime_ns, expected_rules):
    episode = Episode("kill_receiver", 0, downtime_ns, ["edge0"], restarted_host="edge0")
    events = [rules.Event(downtime_ns, "host_recovery"), rules.Event(downtime_ns, "live", (1, 0))]
    findings = rules.Findings()
    rules.check_episode(findings, Plan.load(audit_directory), episode, READER, (1, 0), events)
    assert [violation.rule for violation in findings.violations] == expected_rules


def test_only_a_refused_call_beside_another_fault_permits_an_empty_feed_gap():
    findings = rules.Findings()
    findings.add_checker_output(READER, "empty_feed_gap 1\nempty_feed_gap 3\nempty_feed_gap 5")
    rules.check_feed_rules(findings, [Episode("overlap: use_wall_clock + kill_standby", 0),
                                      Episode("overlap: feed_gap + kill_standby", 2), Episode("use_wall_clock", 4)])
    assert [violation[:2] for violation in findings.violations] == [(3, "feed_gap_range"), (5, "feed_gap_range")]


def test_reader_that_waits_for_another_is_a_violation(audit_directory):
    plan = Plan.load(audit_directory)
    episode = Episode("pause_readers", 0, 2 * SECOND_NS, ["edge1.reader0"])
    findings = rules.Findings()
    rules.check_episode(findings, plan, episode, READER, (1, 0), [rules.Event(episode.end_ns, "live", (1, 0))])
    assert [violation.rule for violation in findings.violations] == ["unfaulted_reader_stalled"]


@pytest.mark.parametrize(("latency_ns", "expected_rules"), [(1040, []), (1060, ["latency_ratio"])])
def test_latency_may_rise_by_five_percent_while_readers_fail(latency_ns, expected_rules):
    episode = Episode("pause_readers", 0, SECOND_NS)
    events = [rules.Event(time_ns, "live", latency_ns=latency_ns if time_ns < episode.end_ns else 1000)
              for time_ns in range(0, 2 * SECOND_NS, SECOND_NS // 50)]
    findings = rules.Findings()
    for _ in range(rules.MIN_LATENCY_RATIO_COUNT):
        rules.add_latency_ratio(findings, episode, events)
    rules.check_latency_ratios(findings)
    assert [violation.rule for violation in findings.violations] == expected_rules


@pytest.mark.parametrize(("name", "key"), [
    (READER, "writable_segment_count"), (READER, "thread_count"), (READER, "socket_count"),
    ("server0.recovery", "writable_segment_count"), ("tmpfs", "world_accessible_count")])
def test_missing_isolation_is_a_violation(audit_directory, name, key):
    samples = {sample["name"]: sample for sample in rules.read_json_lines(audit_directory / "resources.jsonl")}
    findings = rules.Findings()
    # The values are those of a real writer, which also shows that the driver can observe them.
    rules.check_isolation(findings, [{**samples[name], key: samples["edge0.receiver"].get(key, 1)}])
    assert [violation.rule for violation in findings.violations] == ["isolation"]


@pytest.mark.parametrize("field_name", ["session_id", "feed_offset"])
def test_sequence_with_two_meanings_is_a_violation(audit_result, field_name):
    findings = rules.Findings(spans=copy.deepcopy(audit_result[0].spans))
    spans = next(iter(findings.spans.values()))
    spans.append(spans[0]._replace(**{field_name: getattr(spans[0], field_name) + 1}))
    rules.check_spans(findings)
    assert {violation.rule for violation in findings.violations} == {"sequence_reused"}
