"""A daemon that shares CPUs with readers takes precedence over them."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from support.loopback_cluster import wait_for_output

DAEMONS = [("publisher", "alpha"), ("recovery", "alpha"), ("receiver", "gamma")]


def read_nice_values(cluster, role, host, prefix):
    """Starts a daemon, and returns the nice values of its threads."""
    daemon = cluster.start_program([*prefix, *cluster.make_command([role, cluster.config_path, "--host", host])])
    wait_for_output(daemon, "running: ")
    return {os.getpriority(os.PRIO_PROCESS, int(task.name)) for task in Path(f"/proc/{daemon.pid}/task").iterdir()}


@pytest.mark.parametrize("role, host", DAEMONS)
def test_sleeping_daemon_lowers_its_nice_value(cluster, role, host):
    nice_value = os.getpriority(os.PRIO_PROCESS, 0)
    if int(subprocess.check_output(["nice", "-n", "-10", "nice"], stderr=subprocess.DEVNULL)) != nice_value - 10:
        pytest.skip("this process may not lower its nice value by 10")
    assert read_nice_values(cluster, role, host, ["nice", "-n", "3"]) == {nice_value + 3 - 10}


def test_daemon_without_the_permission_keeps_its_nice_value(cluster):
    prefix = ["prlimit", "--nice=0"]
    if os.geteuid() == 0:
        if shutil.which("setpriv") is None:
            pytest.skip("setpriv is not installed")
        prefix += ["setpriv", "--bounding-set=-sys_nice"]
    assert read_nice_values(cluster, "receiver", "gamma", prefix) == {os.getpriority(os.PRIO_PROCESS, 0)}
