"""Runs scenarios through scripts/run-scenario, scaled down to two cores so that any machine can run them."""

import csv
import json
import os
import subprocess
import sys
from decimal import Decimal

import pytest

from support.expected_failure import OpenBugError, expect_failure
TIMEOUT_SECONDS = 300


@pytest.fixture
def run_scenario(sandbox, source_directory, build_directory, tmp_path):
    def run_and_read_report(*arguments, expected_status=0, script="run-scenario", may_have_violations=False):
        report_path = tmp_path / "report.json"
        result = subprocess.run(
            [source_directory / "scripts" / script, *arguments, "--cores=2", f"--report={report_path}"],
            env=os.environ | {"FURLONG_BUILD_DIRECTORY": str(build_directory)},
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        output = result.stdout + result.stderr
        assert result.returncode == expected_status or (may_have_violations and result.returncode == 1), output
        return json.loads(report_path.read_text()) if expected_status < 2 else None, output

    return run_and_read_report


def read_state(path):
    with path.open() as file:
        return {row.pop("symbol"): {key: Decimal(text) for key, text in row.items()} for row in csv.DictReader(file)}


def test_demo_prints_recoveries_and_writes_every_format(run_scenario, tmp_path):
    report, output = run_scenario(f"--html={tmp_path}/report.html", f"--histograms={tmp_path}", script="demo")
    assert report["violation_count"] == 0
    assert report["gap_count"] > 0
    assert "scaled down" in output
    assert "Latency on other hosts" in output
    assert "End of a fault to live" in output
    assert "edge0/reader1" in (tmp_path / "report.html").read_text()
    assert f"{report['histograms']['remote']['count']}]" in (tmp_path / "remote.hgrm").read_text()


def test_replay_of_real_ticks_ends_in_the_expected_state(run_scenario, source_directory, tmp_path):
    shared_directory = source_directory.parent / "shared"
    if not (shared_directory / "data/lean").is_dir():
        pytest.skip("../shared/data/lean is absent")
    feed_path, expected_path, state_path = (tmp_path / name for name in ("feed.csv", "expected.csv", "state.csv"))
    converter = shared_directory / "tools/convert_lean.py"
    subprocess.run([sys.executable, converter, shared_directory / "data/lean", feed_path, expected_path], check=True)
    report, _ = run_scenario("replay", f"--feed={feed_path}", f"--final-state={state_path}")
    assert report["published_count"] >= 698_387
    assert read_state(state_path) == read_state(expected_path)


def test_replay_of_one_row(run_scenario, tmp_path):
    (tmp_path / "feed.csv").write_text("time_ns,symbol,kind,price,size\n5,IBM,trade,1.25,7\n")
    run_scenario("replay", f"--feed={tmp_path}/feed.csv", f"--final-state={tmp_path}/state.csv")
    assert (tmp_path / "state.csv").read_text().splitlines()[1].endswith(",1.25,7,7")


def test_final_state_keeps_a_formula_as_text(run_scenario, tmp_path):
    (tmp_path / "feed.csv").write_text('time_ns,symbol,kind,price,size\n5,=1+1,trade,1,7\n6,"@a,""b",trade,1,7\n')
    run_scenario("replay", f"--feed={tmp_path / 'feed.csv'}", f"--final-state={tmp_path / 'state.csv'}")
    with (tmp_path / "state.csv").open() as file:
        assert [row["symbol"] for row in csv.DictReader(file)] == ["'=1+1", "'@a,\"b"]


@pytest.mark.parametrize(
    "name",
    [
        "bad-network",
        "both-publishers-down",
        "default-socket-buffers",
        "failover",
        "freshness-dead-feed",
        "freshness-paused-receiver",
        "freshness-tail-loss",
        "recovery-servers-down",
        "restart-memory",
        "unicast-relays",
    ],
)
def test_fault_scenario_has_no_violation(run_scenario, name):
    report, _ = run_scenario(name)
    assert report["violation_count"] == 0
    assert report["fault_count"] > 0
    assert 0 < report["max_fresh_age_ns"] <= report["max_age_ns"]


def test_definition_flood_has_no_quote_or_trade(run_scenario, tmp_path):
    report, _ = run_scenario("definition-flood", "--set=workload.duration='500ms'", f"--final-state={tmp_path}/a.csv")
    assert report["published_count"] > 100_000
    rows = (tmp_path / "a.csv").read_text().splitlines()[1:]
    assert len(rows) >= 10_000
    assert not any(digit in row.partition(",")[2] for row in rows for digit in "123456789")


def test_rolling_upgrade_to_added_fields_and_back_costs_no_update(run_scenario, build_directory):
    if not (build_directory / "bin/furlong_later").exists():
        pytest.skip("only a GCC build without sanitizers has furlong_later")
    report, _ = run_scenario("rolling-upgrade", "--set=workload.rate=20e3", "--set=workload.instruments=1000")
    assert report["violation_count"] == 0
    assert report["gap_count"] == 0
    assert report["epoch_count"] >= 3


def test_two_sites_fail_over_at_both_ends_without_a_gap(run_scenario):
    report, _ = run_scenario("two-sites", "--set=workload.instruments=1000")
    assert report["violation_count"] == 0
    assert report["remote_site_gap_count"] == 0
    assert report["remote_site_worst_p50_ns"] > 35e6
    assert 0.5 < report["link_stream_ratio"] < 3  # At this rate a batch is one datagram, and its parity another.


def test_default_socket_buffers_lose_no_state_without_feed_sockets(run_scenario):
    """Linked handlers have no feed socket, so no overflow can excuse a violation of lost_state."""
    report, _ = run_scenario("default-socket-buffers", "--set=workload.input=api")
    assert report["violation_count"] == 0


@pytest.mark.parametrize("feed_input", ["multicast", "udp"])
def test_deployed_measures_its_bytes_and_every_sample_from_its_arrival(run_scenario, feed_input):
    report, _ = run_scenario("deployed", "--set=workload.duration=1s", f"--set=workload.input={feed_input}")
    assert 1 < 2 * report["live_bytes_per_update"] < report["publisher_sent_bytes_per_update"]  # It has a mirror.
    assert report["max_host_received_fraction"] == 1
    for side in ("local", "remote"):
        from_arrival, from_send = (report["histograms"][f"{side}_{origin}"] for origin in ("arrival", "send"))
        assert from_arrival["count"] == from_send["count"] >= 4 * (report["published_count"] // 61)
        assert 0 < from_arrival["p50_ns"] < from_send["p50_ns"]
        assert report[f"{side}_arrival_worst_p999_ns"] >= from_arrival["p50_ns"]


def test_paused_thread_delays_readers_that_count_as_unfaulted(run_scenario):
    fault = 'faults=[{kind="pause_thread", processes=["edge0/receiver"], at="300ms", duration="300ms"}]'
    report, _ = run_scenario("paused-daemons", f"--set={fault}", "--set=workload.duration=1s")
    assert not any(reader["is_targeted"] for reader in report["readers"])
    assert report["remote_arrival_worst_p999_ns"] > 250_000_000


@expect_failure("late-recovery-on-narrow-link", is_race=True)
def test_link_limit_delays_a_stream_above_it(run_scenario):
    """A stream of 200,000 updates/s needs over 1 MB/s, so it exceeds the link."""
    report, output = run_scenario("one-remote-host", "--set=workload.duration=1s", "--set=hosts.1.readers.0.count=1",
                                  "--set=hosts.1.receive_bytes_per_second=2e5", "--set=workload.instruments=100",
                                  '--set=faults=[{kind="overload", at="0s", duration="4s"}]', may_have_violations=True)
    assert report["remote_p999_ns"] > 100_000_000
    rules = [violation["rule"] for violation in report["violations"]]
    if rules == ["unjustified_blind"] and 1_000_000_000 < report["recovery_max_ns"] < 2_000_000_000:
        raise OpenBugError(f"recovery_max_ns={report['recovery_max_ns']}")
    assert "PASSED" in output, output


def test_only_linked_handler_survives_its_restart_between_updates(run_scenario):
    """At this rate, its first call is a heartbeat that is ahead of its segment."""
    fault = 'faults=[{kind="kill", processes=["source/publisher"], at="1s", duration="300ms"}]'
    report, _ = run_scenario("low-rate", f"--set={fault}", "--set=workload.duration=3s", "--set=workload.rate=200",
                             "--set=workload.instruments=10", "--set=workload.refresh_cycle=500ms")
    assert 0.2 < report["min_live_fraction"] < 0.95


def test_paused_reader_is_stale_in_the_timeline_during_its_pause(run_scenario):
    report, _ = run_scenario("lapped-reader", "--set=faults.0.count=1", "--set=faults.0.duration=600ms",
                             "--set=workload.duration=1500ms", "--set=requirements.gap_count.min=0")
    (pause,) = report["faults"]
    timeline = next(reader["timeline"] for reader in report["readers"] if reader["is_targeted"])
    assert [event for time_ns, event in timeline if time_ns < pause["end_ns"] - 100_000_000][-1] == "stale"


def test_violation_sets_the_exit_status(run_scenario):
    report, output = run_scenario(
        "same-host", "--set=workload.duration=200ms", "--set=requirements.host_count.min=2", expected_status=1
    )
    assert report["violation_count"] == 1
    assert "host_count = 1" in output


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["no-such-scenario"], "is neither a file nor one of"),
        (["replay", "--feed=/no/such/feed.csv"], "/no/such/feed.csv: No such file"),
        (["replay", "--set=cluster.max_instrument=5"], "max_instrument"),
    ],
)
def test_bad_input_is_an_error_and_not_a_violation(run_scenario, arguments, expected_message):
    _, output = run_scenario(*arguments, expected_status=2)
    assert expected_message in output
    assert "Traceback" not in output


def test_each_of_several_streams_keeps_its_promises_under_faults(run_scenario):
    report, _ = run_scenario("many-streams-faults", "--set=streams.count=2")
    assert report["stream_count"] == 2
    assert {reader["name"].partition("/")[0] for reader in report["readers"]} == {"stream1", "stream2"}
