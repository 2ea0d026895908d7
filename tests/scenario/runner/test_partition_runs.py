"""Runs with several partitions, each of which the checker judges by itself."""

import json
import os
import subprocess

import pytest


@pytest.mark.parametrize("transport", ["multicast", "unicast"])
def test_partitions_keep_their_promises_while_subscriptions_change(
    sandbox, source_directory, build_directory, tmp_path, transport
):
    command = [source_directory / "scripts" / "run-scenario", "partition-faults", "--cores=2"]
    command += [f"--set=cluster.network.transport={transport}", f"--report={tmp_path}/report.json"]
    subprocess.run(command, env=os.environ | {"FURLONG_BUILD_DIRECTORY": str(build_directory)}, timeout=120, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    readers = {reader["name"]: reader for reader in report["readers"]}
    assert readers.keys() == {f"scenario+{index}/{host}/reader0" for index in range(3) for host in ("whole", "moving")}
    assert all(reader["update_count"] > 1000 for reader in readers.values())
    assert 0 < report["join_max_ns"] < 2e9
    assert "failover_max_ns" in report
    assert report["hosts"]["moving"]["ring_position_count"] < report["hosts"]["whole"]["ring_position_count"]
