"""Runs a short audit of a misbehaving feed, then corrupts its records to show that each of its rules can fail."""

from dataclasses import replace

import pytest

from audit import rules
from audit.mistakes.checker import BLIND, LIVE
from audit.plan import Plan

FAULTS = ["prolong_conflict", "swap_ids", "rename_symbol", "send_unknown_values", "use_wall_clock", "hand_over",
          "reload_wrong_file", "hold_feed", "kill_active", "restart_with_same_start"]
CONFLICT_EPISODE = 1
READER = "edge0.reader0"


@pytest.fixture(scope="module")
def audit_directory(record_audit):
    return record_audit("--profile=mistakes", "--seed=1", "--features", "linked", "rewind", "--faults", *FAULTS)


def test_promises_hold(audit_directory, build_directory):
    findings, _ = rules.check_directory(build_directory / "bin", audit_directory)
    assert findings.violations == []
    assert findings.counts["gap_epoch_change"] >= 18 and findings.counts["gap_symbol_change"] >= 6
    assert findings.counts["updates"] > 10**4 and findings.counts["fresh_queries"] > 10**5
    assert findings.counts["backtest_fresh_queries"] > 10**4


def test_recording_of_old_values_is_a_violation(audit_directory, build_directory, tmp_path):
    for path in [*audit_directory.glob("recording.*"), audit_directory / "feed.sent"]:
        (tmp_path / path.name).symlink_to(path)
    clock_path = next(audit_directory.glob("*.wall.clock"))
    points = [line.split() for line in clock_path.read_text().splitlines()]
    (tmp_path / clock_path.name).write_text("".join(f"{time} {int(offset) - 10**8}\n" for time, offset in points))
    findings = rules.Findings()
    rules.check_recording(findings, Plan.load(audit_directory), build_directory / "bin", tmp_path)
    assert "wrong_answer" in {violation.rule for violation in findings.violations}


def test_conflict_with_other_stale_cause_is_a_violation(audit_directory):
    episode = rules.read_episodes(audit_directory)[CONFLICT_EPISODE]
    assert len(episode.stale_causes) == len(Plan.load(audit_directory).hosts)
    findings = rules.Findings()
    rules.check_feed_rules(findings, [replace(episode, stale_causes=episode.stale_causes | {"edge0": "no_data"})])
    assert [violation[1:3] for violation in findings.violations] == [("conflict_unnamed", "edge0")]


def list_lines(lines, kind, field=None):
    return [words for words in lines if words[0] == kind and words[-1][0].isdigit() and field in (None, *words)]


def use_value_of_other_symbol(kind):
    def plant_bug(lines):
        first, *others = list_lines(lines, kind, "quote")
        first[-1] = next(words[-1] for words in others if words[2] != first[2])
    return plant_bug


def keep_old_value(field):
    def plant_bug(lines):
        first = list_lines(lines, "answer", field)[0]
        lines[:] = [words for words in lines if words is first or (words[0], words[2:4]) != ("answer", first[2:4])]
    return plant_bug


def keep_values_of_delisted_symbol(lines):
    last_answers = {tuple(words[2:4]): words for words in lines if words[0] == "answer"}
    for words in last_answers.values():
        if words[-1] == "-":
            lines.remove(words)


def return_to_previous_quote(lines):
    first, *others = list_lines(lines, "answer", "quote")
    second = next(words for words in others if words[2] == first[2] and words[-1] != first[-1])
    lines.insert(lines.index(second) + 1, [*second[:-1], first[-1]])


def repeat_trade(lines):
    trade = list_lines(lines, "trade")[0]
    lines.insert(lines.index(trade), trade)


def omit_trades(lines):
    for trade in list_lines(lines, "trade")[:100:2]:
        lines.remove(trade)


def return_to_earlier_position(lines):
    *words, next_sequence = list_lines(lines, "snapshot")[0]
    lines.insert(lines.index([*words, next_sequence]) + 1, [*words, str(int(next_sequence) - 1)])


def report_live_instead_of_blind(lines):
    for words in list_lines(lines, "sample"):
        words[2] = LIVE if words[2] == BLIND else words[2]


def omit_volumes(lines):
    for words in list_lines(lines, "answer", "volume"):
        words[-1] = "-"


@pytest.mark.parametrize(("rule", "plant_bug"), [
    ("wrong_answer", use_value_of_other_symbol("answer")),
    *(("wrong_answer", keep_old_value(field)) for field in ("status", "quote", "trade", "volume")),
    ("wrong_answer", keep_values_of_delisted_symbol),
    ("wrong_delivery", use_value_of_other_symbol("delivery")),
    ("value_regressed", return_to_previous_quote),
    ("trade_order", repeat_trade),
    ("trade_order", omit_trades),
    ("state_lost", omit_volumes),
    ("position_regressed", return_to_earlier_position),
    ("live_in_conflict", report_live_instead_of_blind),
])
def test_corrupt_record_violates_rule(audit_directory, build_directory, tmp_path, rule, plant_bug):
    record_name = next(audit_directory.glob(f"{READER}.*.record")).name
    lines = [line.split() for line in (audit_directory / record_name).read_text().splitlines()]
    plant_bug(lines)
    (tmp_path / record_name).write_text("".join(f"{' '.join(words)}\n" for words in lines))
    plan = Plan.load(audit_directory)
    findings = rules.Findings()
    findings.add_checker_output(READER, rules.run_record_checker(plan, build_directory / "bin", audit_directory,
                                                                 tmp_path / record_name))
    episodes = rules.read_episodes(audit_directory)
    rules.check_timeline(findings, plan, episodes, READER)
    rules.check_feed_rules(findings, episodes)
    assert rule in {violation.rule for violation in findings.violations}
