"""The design load. An expected failure is a line of docs/known-issues.md, and depends on timing, so it is not strict.

They need more cores than a worker of scripts/test has. Run this file by itself, on an idle machine.
"""

import json
import os
import subprocess
from pathlib import Path

import pytest

REQUIRED_CORE_COUNT = 32
pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < REQUIRED_CORE_COUNT,
    reason=f"needs {REQUIRED_CORE_COUNT} idle cores; run pytest on test_design_load.py alone",
)


@pytest.fixture
def run_script(sandbox, source_directory, build_directory):
    def run_and_get_status(name, *arguments):
        environment = os.environ | {"FURLONG_BUILD_DIRECTORY": str(build_directory)}
        result = subprocess.run([source_directory / "scripts" / name, *arguments], env=environment, timeout=600)
        if result.returncode != 1:  # 1 reports a violation.
            result.check_returncode()
        return result.returncode

    return run_and_get_status


@pytest.fixture
def run_scenario(run_script, tmp_path):
    def run_and_read_report(scenario, *options, known_rules=()):
        report_path = tmp_path / f"{scenario}.json"
        run_script("run-scenario", scenario, f"--report={report_path}", *options)
        report = json.loads(report_path.read_text())
        if rules := {violation["rule"] for violation in report["violations"]} - set(known_rules):
            pytest.fail(f"scenario={scenario} violates rules={rules}")  # It is no AssertionError, so no mark covers it.
        return report

    return run_and_read_report


missed_limit = pytest.mark.xfail(reason="design-load-limits", raises=AssertionError, strict=False)


@missed_limit
@pytest.mark.parametrize(
    "scenario, key, limit",
    [
        ("deployed", "local_arrival_worst_p999_ns", 50_000),
        ("deployed", "remote_arrival_worst_p999_ns", 200_000),
        ("depth-of-book", "local_arrival_worst_p999_ns", 75_000),
        ("depth-of-book", "remote_arrival_worst_p999_ns", 300_000),
        ("paused-daemons", "remote_arrival_worst_p999_ns", 200_000),
        ("many-streams", "stream_p999_ratio", 1.5),
        ("many-streams-opening", "stream_p999_ratio", 1.5),
        ("feed-loss", "gap_count", 0),
        ("large-table-recovery", "recovery_max_ns", 1_000_000_000),
        ("nak-storm", "recovery_p50_ns", 10_000_000),
        ("slow-readers", "publisher_latency_ratio", 1.05),
        ("unicast-many-hosts", "gap_count", 0),
        ("unicast-design-load", "remote_worst_p999_ns", 50_000_000),
        ("handover-50", "failover_max_ns", 100_000_000),
        ("failover-host-crashes", "other_hosts_failover_max_ns", 100_000_000),
        ("loss-1-percent", "remote_p999_ns", 200_000),
        ("mirror-failover", "remote_arrival_p999_ns", 200_000),
        ("lapped-reader", "recovery_p50_ns", 2_000_000),
        ("same-host", "local_p999_ns", 50_000),
        ("cross-host", "remote_p999_ns", 200_000),
    ],
)
def test_scenario_keeps_its_limit(run_scenario, scenario, key, limit):
    assert run_scenario(scenario)[key] <= limit


@missed_limit
@pytest.mark.parametrize(
    "scenario",
    ["barely-fresh-reader", "constant-rate-feed", "constant-rate-linked", "constant-rate-unicast", "definition-flood"],
)
def test_readers_stay_live_at_the_limit(run_scenario, scenario):
    report = run_scenario(scenario, known_rules=("unjustified_blind",))
    assert report["violation_count"] == 0
    assert report["min_live_fraction"] >= 0.9


@missed_limit
def test_full_scale_keeps_its_deadlines(run_scenario):
    report = run_scenario("full-scale", known_rules=("failover_time", "unjustified_blind", "blind_deadline"))
    assert report["violation_count"] == 0
    assert report["failover_max_ns"] <= 500_000_000


@missed_limit
def test_books_add_at_most_half_to_the_tail_latency(run_scenario):
    quotes, books = run_scenario("deployed"), run_scenario("depth-of-book")
    for key in ("local_arrival_worst_p999_ns", "remote_arrival_worst_p999_ns"):
        assert books[key] <= 1.5 * quotes[key]


@missed_limit
def test_readers_of_options_scale_stay_live_in_its_peaks(run_scenario):
    assert run_scenario("options-scale")["peak_live_fraction"] >= 0.99


@missed_limit
def test_idle_streams_add_at_most_half_to_the_tail_latency(run_scenario):
    options = ("--set", "streams.idle_count=15", "--set", "streams.spinning_count=1")
    assert run_scenario("many-streams", *options)["stream_p999_ratio"] <= 1.5


@missed_limit
@pytest.mark.parametrize("accelerator", ["onload", "vma"])
def test_readers_stay_live_in_bursts_without_udp_offloads(run_scenario, build_directory, monkeypatch, accelerator):
    monkeypatch.setenv("LD_PRELOAD", str((build_directory / "mocks" / f"lib{accelerator}_mock.so").resolve(True)))
    assert run_scenario("one-remote-host", "--set", "workload.burst_rate=10e6")["min_live_fraction"] >= 0.99


@missed_limit
@pytest.mark.parametrize("key, limit", [("gap_count", 0), ("blind_reader_seconds", 0), ("recovery_max_ns", 10**9)])
def test_run_on_separate_machines_keeps_its_limit(key, limit):
    """The recovery time needs a run with faults, and the other keys a run without."""
    path = os.environ.get("FURLONG_MACHINES_REPORT")
    if not path:
        pytest.skip("set FURLONG_MACHINES_REPORT to the report.json of `scripts/run-machine check`")
    report_path = Path(path)
    has_faults = bool(json.loads(report_path.with_name("run.json").read_text())["faults"])
    if has_faults != (key == "recovery_max_ns"):
        pytest.skip(f"key={key} does not apply to a run with has_faults={has_faults}")
    assert json.loads(report_path.read_text())[key] <= limit


def test_hosts_that_come_and_go_cause_no_takeover(run_scenario):
    assert run_scenario("joining-hosts")["epoch_count"] == 1


@pytest.mark.xfail(reason="failover-at-peak-rate", raises=AssertionError, strict=False)
@pytest.mark.parametrize("features", ["linked", "linked unbatched"])
def test_failovers_of_linked_handlers_at_the_peak_rate_lose_nothing(run_script, features):
    arguments = ("--profile=peak", "--seed=1", "--duration=60", "--features", *features.split())
    assert run_script("run-audit", *arguments, "--faults", "kill_active", "hand_over", "rolling_restart") == 0
