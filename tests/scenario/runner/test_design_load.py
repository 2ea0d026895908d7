"""The known issues at the design load. They depend on timing, so their marks are not strict.

They need more cores than a worker of scripts/test has. Run this file by itself, on an idle machine.
"""

import json
import os
import subprocess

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


@pytest.mark.xfail(reason="design-load-limits", raises=AssertionError, strict=False)
@pytest.mark.parametrize(
    "scenario, key, limit",
    [
        ("deployed", "local_arrival_worst_p999_ns", 50_000),
        ("deployed", "remote_arrival_worst_p999_ns", 200_000),
        ("full-scale", "failover_max_ns", 500_000_000),
        ("many-streams", "stream_p999_ratio", 1.5),
        ("feed-loss", "gap_count", 0),
        ("large-table-recovery", "recovery_max_ns", 1_000_000_000),
        ("nak-storm", "recovery_p50_ns", 10_000_000),
        ("slow-readers", "publisher_latency_ratio", 1.05),
    ],
)
def test_scenario_keeps_its_limit(run_script, tmp_path, scenario, key, limit):
    if run_script("run-scenario", scenario, f"--report={tmp_path}/report.json") != 0:
        pytest.fail(f"scenario={scenario} has a violation")
    assert json.loads((tmp_path / "report.json").read_text())[key] <= limit


@pytest.mark.xfail(reason="failover-at-peak-rate", raises=AssertionError, strict=False)
@pytest.mark.parametrize("features", ["linked", "linked unbatched"])
def test_failovers_of_linked_handlers_at_the_peak_rate_lose_nothing(run_script, features):
    arguments = ("--profile=peak", "--seed=1", "--duration=60", "--features", *features.split())
    assert run_script("run-audit", *arguments, "--faults", "kill_active", "hand_over", "rolling_restart") == 0
