"""Runs scripts/run-machine on emulated hosts, each of which stands for a machine."""

import json
import os
import subprocess

import pytest

from furlong_scenario.hosts import connect_hosts, create_host
from furlong_scenario.sandbox import call_in_sandbox
from furlong_scenario.scenario import SCENARIO_DIRECTORY
from furlong_scenario.system import SECOND_NS, mount_tmpfs

SCENARIO_PATH = str(SCENARIO_DIRECTORY / "machines/design-load.toml")
SMALL_RUN = ["workload.rate=2e4", "workload.burst_rate=1e5", "workload.instruments=1000", "workload.duration=2s",
             "workload.trace_duration=1s", "cluster.max_age=500ms", "cluster.network.idle_sleep=1ms",
             "cluster.failover.takeover_timeout=300ms", *(f"hosts.{index}.readers.1.count=1" for index in range(4)),
             *(f"hosts.{index}.count=1" for index in range(1, 4))]


def run_on_machines(script, directory, machine_count, overrides):
    """Returns each machine's exit status and output."""
    mount_tmpfs(directory / "hosts")
    hosts = [create_host(f"machine{index}", index, True, index * SECOND_NS, directory / "hosts" / str(index), 9000)
             for index in range(machine_count)]
    connect_hosts(hosts)
    command = [script, "run", SCENARIO_PATH, "--start-delay=5", *(f"--set={item}" for item in overrides),
               "--machines", *(host.address for host in hosts)]
    processes = [subprocess.Popen(host.wrap_command([*command, f"--output={directory / host.name}"]),
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for host in hosts]
    return [(process.communicate(timeout=120)[0], process.returncode) for process in processes]


@pytest.fixture
def script(sandbox, source_directory, build_directory, monkeypatch):
    monkeypatch.setitem(os.environ, "FURLONG_BUILD_DIRECTORY", str(build_directory))
    return str(source_directory / "scripts/run-machine")


def test_run_gathers_checks_and_reports_where_the_time_went(script, tmp_path):
    assert call_in_sandbox(run_on_machines, script, tmp_path, 6, SMALL_RUN) == [("", 0)] * 6
    result = subprocess.run([script, "check", tmp_path / "machine0"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "machine0/report.json").read_text())
    assert (report["host_count"], report["reader_count"]) == (5, 15)
    assert 0 < report["remote_p50_ns"] < SECOND_NS // 2  # The machines' clocks differ by whole seconds.
    table = (tmp_path / "machine0/time-table.md").read_text()
    for text in ("The limit is", "| In the publisher's ring |", "| In another host's ring |", "| The last 10% |"):
        assert text in table

    next((tmp_path / "machine0").rglob("edge0-*/host.json")).unlink()
    result = subprocess.run([script, "check", tmp_path / "machine0"], capture_output=True, text=True)
    assert result.returncode == 1 and "host=edge0 did not run to the end" in result.stdout


def test_wrong_machine_count_is_an_error(script, tmp_path):
    for output, exit_status in call_in_sandbox(run_on_machines, script, tmp_path, 2, SMALL_RUN):
        assert exit_status == 2 and "expected the feeder's machine and 5 hosts, found 2 names" in output
