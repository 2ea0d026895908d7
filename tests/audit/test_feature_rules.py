"""Shows that each rule of partitions, subscriptions, books, sites and replays can fail. No daemon runs."""

import re
import struct
import subprocess
from dataclasses import replace

import pytest
from furlong_scenario.system import MILLISECOND_NS, SECOND_NS

from audit import replay_rules, rules
from audit.faults import Episode
from audit.findings import Event, Findings, Span
from audit.plan import LINK_DELAY_NS, PROFILES, Plan, make_hosts
from audit.test_audit import RECORD_FORMAT, SAMPLE, SNAPSHOT, STATE, Record

FEATURES = ["partitions", "depth", "sites", "subscriptions", "noon"]
PROFILE = replace(PROFILES["medium"], instrument_count=2, book_depth=2)
PLAN = Plan(1, PROFILE, "unicast", "", make_hosts([""] * 8, "unicast", FEATURES), "", features=FEATURES)
CONFLATING_READER, CHANGING_READER, HOME_READER = "edge1.reader0", "edge1.reader2", "edge0.reader0"
SESSION_ID, EPOCH = 7, "1:0"
# Symbol 0's opening has a definition, a status, a quote, a trade, and an event of a reset and four levels.
BOOK_END_SEQUENCE = 9
BOOK_VALID, UNSUBSCRIBED = 32, 128


def make_record(record_type, sequence, validity=b"", **fields):
    return Record(*[0] * (len(Record._fields) - 1), validity)._replace(
        type=record_type, epoch_counter=1, sequence=sequence, claim_fresh_until_ns=-2**63, validity_size=len(validity),
        **fields)


def make_empty_snapshot(validity=bytes(2)):
    return make_record(SNAPSHOT, 0, validity, feed_session_id=SESSION_ID, feed_next_sequence=1)


@pytest.fixture
def check_records(build_directory, tmp_path):
    """The whole feed was sent at time 0."""
    def run_checker(reader_name, *records):
        (tmp_path / "feed.sent+0").write_bytes(struct.pack("QQq", SESSION_ID, 1, 0))
        (tmp_path / f"{reader_name.split('.')[0]}.boot.clock").write_text("0 0\n")
        path = tmp_path / f"{reader_name}.boot.0000.record+0-0"
        path.write_bytes(b"".join(RECORD_FORMAT.pack(*record[:-1]) + record.validity for record in records))
        findings = Findings()
        findings.add_checker_output(reader_name,
                                    rules.run_record_checker(PLAN, build_directory / "bin", tmp_path, path))
        return {violation.rule: violation.detail for violation in findings.violations}
    return run_checker


def query_book(check_records, sequence, digest, validity=bytes(2)):
    return check_records(CONFLATING_READER, make_empty_snapshot(validity),
                         make_record(SAMPLE, sequence, fresh_fields=BOOK_VALID, value_digest=digest))


def find_book_digest(check_records, sequence):
    return int(re.search(r"expected_digest=(\d+)", query_book(check_records, sequence, 0)["fresh_value"])[1])


def test_fresh_book_must_be_the_latest(check_records):
    digest = find_book_digest(check_records, BOOK_END_SEQUENCE)
    assert query_book(check_records, BOOK_END_SEQUENCE, digest) == {}
    assert "fresh_value" in query_book(check_records, 1000, digest)


@pytest.mark.parametrize("sequence", range(5, BOOK_END_SEQUENCE))
def test_part_of_a_book_may_not_be_fresh(check_records, sequence):
    digest = find_book_digest(check_records, sequence)
    assert query_book(check_records, sequence, digest).keys() == {"partial_event_fresh"}


def test_symbol_may_not_be_fresh_before_its_addition(check_records):
    digest = find_book_digest(check_records, BOOK_END_SEQUENCE)
    validity = bytes([UNSUBSCRIBED, 0])
    assert query_book(check_records, BOOK_END_SEQUENCE, digest, validity).keys() == {"fresh_but_invalid"}


@pytest.mark.parametrize(("update_count", "expected_rules"), [(0, set()), (1, {"update_count"})])
def test_removed_symbol_may_get_no_update(check_records, update_count, expected_rules):
    assert check_records(CHANGING_READER, make_empty_snapshot(), make_record(STATE, 0, bytes([UNSUBSCRIBED, 0])),
                         make_record(SAMPLE, BOOK_END_SEQUENCE, update_count=update_count)).keys() == expected_rules


@pytest.mark.parametrize(("feed_next_sequence", "expected_rules"), [(1, set()), (2, {"position"})])
def test_snapshot_of_an_addition_may_skip_nothing(check_records, feed_next_sequence, expected_rules):
    addition = make_empty_snapshot()._replace(feed_next_sequence=feed_next_sequence)
    assert check_records(CHANGING_READER, make_empty_snapshot(), addition).keys() == expected_rules


@pytest.mark.parametrize(("bit_index", "rule"), enumerate(
    ["combined_status", "combined_status_callback", "wrong_partition", "state_after_removal"]))
def test_contradiction_is_a_violation(check_records, bit_index, rule):
    sample = make_record(SAMPLE, 0, contradiction_bits=1 << bit_index)
    assert check_records(CHANGING_READER, make_empty_snapshot(), sample).keys() == {rule}


@pytest.mark.parametrize(("reader_name", "max_age_ns"), [(HOME_READER, PROFILE.max_age_ns),
                                                         (CHANGING_READER, PROFILE.max_age_ns + 3 * LINK_DELAY_NS)])
def test_each_site_has_its_own_max_age(check_records, reader_name, max_age_ns):
    assert check_records(reader_name, make_empty_snapshot(), make_record(SAMPLE, 0, time_ns=max_age_ns)) == {}
    assert "fresh_age" in check_records(reader_name, make_empty_snapshot(),
                                        make_record(SAMPLE, 0, time_ns=max_age_ns + 1))


def check_episode(episode, *events):
    findings = Findings()
    rules.check_episode(findings, PLAN, episode, HOME_READER, (1, 0), [*events, Event(SECOND_NS, "live", (1, 0))])
    return {violation.rule for violation in findings.violations}


def test_fault_of_one_partition_may_not_affect_another():
    episode = Episode("feed_gap", 0, SECOND_NS, ["*"], may_change_epoch=True, may_lose_feed=True, partition=1,
                      is_partition_fault=True)
    events = [Event(1, "feed_gap"), Event(2, "blind"), Event(3, "state", (2, 0))]
    assert check_episode(episode.describe_partition(1), *events) == set()
    assert check_episode(episode.describe_partition(0), *events) == {
        "state_lost", "unfaulted_reader_blind", "false_failover"}


def test_failure_of_one_gateway_may_cost_no_gap():
    episode = Episode("kill_receiver", 0, SECOND_NS, ["server0"], failed_gateway="server0")
    assert check_episode(episode) == set()
    assert check_episode(episode, Event(1, "host_recovery")) == {"gateway_gap"}


@pytest.mark.parametrize(("end_ns", "violation_count"), [(3 * SECOND_NS, 0), (3 * SECOND_NS + 1, 1)])
def test_addition_has_a_second_from_the_end_of_the_fault(end_ns, violation_count):
    findings = Findings(additions=[(CHANGING_READER, end_ns, end_ns)])
    rules.check_additions(findings, PLAN, [Episode("cut_link", 0, 2 * SECOND_NS)])
    assert [violation.rule for violation in findings.violations] == ["addition_deadline"] * violation_count


@pytest.mark.parametrize(("start_ns", "episode_count"), [(SECOND_NS - MILLISECOND_NS, 1), (SECOND_NS, 2)])
def test_faults_of_separate_machines_overlap_until_the_deadline(start_ns, episode_count):
    episodes = [Episode("second", start_ns, start_ns), Episode("first", 0, 0)]
    assert len(rules.merge_episodes(episodes, PROFILE)) == episode_count


@pytest.mark.parametrize(("lines", "expected_rules"), [
    ([("updates", 11, 20), ("snapshot", 20, 20), ("updates", 21, 30), ("end", 30, 30)], []),
    ([("updates", 11, 20), ("lapped", 21, 200), ("snapshot", 200, 200)], []),
    ([("updates", 10, 20)], ["replay_repeat"]),
    ([("updates", 11, 20), ("snapshot", 20, 20), ("updates", 20, 30)], ["replay_repeat"]),
    ([("updates", 12, 20)], ["replay_omission"]),
    ([("updates", 11, 20), ("snapshot", 21, 21)], ["replay_omission"]),
    ([("updates", 11, 20), ("end", 21, 21)], ["replay_omission"]),
    ([("updates", 11, 20), ("lapped", 21, 30)], ["replay_gap"]),
    ([("updates", 11, 20, 1)], ["replay_content"]),
    ([("snapshot", 10, 10, 1)], ["replay_fresh"])])
def test_replay_has_each_update_once(build_directory, tmp_path, lines, expected_rules):
    command = PLAN.make_tool_command(build_directory / "bin", "digest", tmp_path / "server0")

    def format_line(kind, first_sequence, last_sequence, value=0):
        if kind == "updates":
            value += int(subprocess.run(command, input=f"{SESSION_ID} 0 {first_sequence} {last_sequence}", text=True,
                                        capture_output=True, check=True).stdout)
        return f"{kind} 0 {EPOCH} {first_sequence} {last_sequence} {value}\n"
    events = replay_rules.parse_events("".join(format_line(*line) for line in [("start", 10, 10), *lines]), 0)
    findings = Findings(spans={EPOCH: [Span(1, 100, SESSION_ID, 0, 0)]})
    replay_rules.check_replay(findings, "resumer", events, command, findings.spans, PROFILE.get_refresh_cycle_size())
    assert [violation.rule for violation in findings.violations] == expected_rules
