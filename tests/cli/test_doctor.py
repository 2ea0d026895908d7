import re
import socket
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.loopback_cluster import wait_until
from support.namespaces import run_in_namespaces

pytestmark = pytest.mark.sanitize

SOCKET_CHURN_PROGRAM = """
import socket, time
end_time = time.monotonic() + 60
while time.monotonic() < end_time:
    sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(50)]
    for each in sockets:
        each.bind(("127.0.0.1", 0))
"""


def run_doctor(cluster, *options, expected_status=0):
    """Maps each check's name to its (severity, detail and remedy)."""
    arguments = ("doctor", cluster.config_path, "--host", "gamma", "--noise-duration", "20ms", *options)
    output = cluster.run_command(*arguments, expected_status=expected_status).stdout
    return {line[9:24].strip(): (line[:8].strip(), line[25:]) for line in re.split(r"\n(?=\S)", output)}


def test_running_cluster_passes_network_checks(cluster):
    cluster.start_cluster()
    findings = run_doctor(cluster)
    assert findings["multicast"][0] == findings["MTU"][0] == findings["shared memory"][0] == "ok"
    assert "offset=" in findings["clock offset"][1]
    assert findings["noise floor"][0] == "skipped"


def test_each_problem_has_its_remedy(cluster):
    cluster.edit_config("socket_buffer_bytes = 200_000", "socket_buffer_bytes = 1_073_741_823")
    cluster.edit_config('stream = "demo"', 'stream = "demo"\nsegment_group = "no-such-group"')
    cluster.edit_config('name = "gamma"', 'name = "gamma"\nwriter_cpu = 1023')
    findings = run_doctor(cluster, expected_status=1)
    for name, expected_severity, expected_text in (
        ("socket buffers", "WARNING", "remedy: sysctl -w net.core.rmem_max=1073741823"),
        ("shared memory", "ERROR", "remedy: create the group"),
        ("multicast", "WARNING", "IGMP querier"),
        ("CPU isolation", "ERROR", "cpu=1023 is not online"),
    ):
        assert findings[name][0] == expected_severity and expected_text in findings[name][1]


@pytest.mark.parametrize("bound_address", ["239.255.71.1", "0.0.0.0"])
def test_second_socket_on_the_feed_group_is_a_warning(cluster, bound_address):
    cluster.edit_config("0.0.0.0:", "239.255.71.1:")

    def read_findings():
        doctor = cluster.start_command("doctor", cluster.config_path, "--host", "alpha", "--noise-duration", "1ms")
        doctor.wait()
        return doctor.log_path.read_text()

    def check_without_and_with_capture():
        assert re.search("ok +feed sockets", read_findings())
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as capture:
            capture.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            capture.bind((bound_address, cluster.base_port + 10))
            assert re.search("WARNING +feed sockets .*other_socket_count=1;", read_findings())

    check_without_and_with_capture()
    cluster.start_command("publisher", cluster.config_path, "--host", "alpha")
    wait_until(lambda: f":{cluster.base_port + 10:04X} " in Path("/proc/net/udp").read_text(), "the line is bound")
    check_without_and_with_capture()


def test_socket_count_is_exact_while_other_sockets_open_and_close(cluster):
    """The kernel returns /proc/net/udp in several reads, between which its rows shift."""
    cluster.edit_config("0.0.0.0:", "239.255.71.1:")
    with ExitStack() as sockets:
        sockets.callback(cluster.start_program([sys.executable, "-c", SOCKET_CHURN_PROGRAM]).kill)
        for _ in range(200):
            capture = sockets.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            capture.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            capture.bind(("239.255.71.1", cluster.base_port + 10))
        for _ in range(4):
            doctor = cluster.start_command("doctor", cluster.config_path, "--host", "alpha", "--noise-duration", "1ms")
            doctor.wait()
            assert "other_socket_count=200;" in doctor.log_path.read_text()


def test_strict_fails_for_warning(cluster):
    findings = run_doctor(cluster, "--strict", expected_status=1)
    assert "ERROR" not in [severity for severity, _ in findings.values()]
    assert re.search(r"delayed by [\d.]+[um]?s at p99.9", findings["noise floor"][1])


def run_doctor_in_namespaces(cluster, script):
    doctor = [cluster.furlong_binary, "doctor", "cluster.toml", "--host", "gamma", "--noise-duration", "1ms"]
    return run_in_namespaces(script, doctor, cluster.directory)


def test_small_mtu_and_small_filesystem_are_errors(cluster):
    script = 'ip link set lo up mtu 1200 && mkdir gamma && mount -t tmpfs -o size=1m none gamma || exit 77; exec "$@"'
    result = run_doctor_in_namespaces(cluster, script)
    assert result.returncode == 1
    assert re.search(r"ERROR +MTU +mtu=1500 interface=lo interface_mtu=1200\n +remedy: lower", result.stdout)
    assert re.search(r"ERROR +shared memory .* available_bytes=1048576\n +remedy: lower ring_slots", result.stdout)


@pytest.mark.parametrize("runtime_us, expected_severity", [("-1", "ok"), ("1000", "WARNING")])
def test_real_time_throttling_is_a_warning_on_a_spinning_host(cluster, runtime_us, expected_severity):
    cluster.edit_config('idle = "sleep"', 'idle = "spin"')
    (cluster.directory / "runtime").write_text(runtime_us)
    script = 'ip link set lo up && mount --bind runtime /proc/sys/kernel/sched_rt_runtime_us || exit 77; exec "$@"'
    assert re.search(f"{expected_severity} +RT throttling", run_doctor_in_namespaces(cluster, script).stdout)
