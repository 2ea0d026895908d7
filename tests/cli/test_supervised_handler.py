"""`furlong publisher --supervise` with a user's program."""

import os
import re
import signal
import socket
import sys
import time

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, is_process_running, wait_for_output, wait_until

pytestmark = pytest.mark.usefixtures("declared_feed_clock")

# Arguments: the message that reports readiness, and the seconds of work before it.
NOTIFYING_PROGRAM = """
import os, socket, sys, time
supervisor = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
supervisor.connect(os.environ["NOTIFY_SOCKET"].replace("@", "\\0"))
supervisor.send(b"STATUS=loading")
end_time = time.monotonic() + float(sys.argv[2])
while time.monotonic() < end_time:
    sum(range(50_000))
    time.sleep(0.05)
supervisor.send(sys.argv[1].encode())
while True:
    time.sleep(0.1)
    supervisor.send(b"STATUS=running\\nWATCHDOG=1\\n")
"""


def start_supervisor(cluster, *command, environment=None):
    arguments = ("publisher", "--supervise", "--", cluster.config_path, *command)
    return cluster.start_command(*arguments, environment=environment)


def run_until_ready(cluster, ready_message, start_seconds):
    """Returns the supervisor's earlier messages to the service manager."""
    socket_path = str(cluster.directory / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(socket_path)
        manager.settimeout(TIMEOUT_SECONDS + start_seconds)
        command = (sys.executable, "-c", NOTIFYING_PROGRAM, ready_message, str(start_seconds))
        supervisor = start_supervisor(cluster, *command, environment={"NOTIFY_SOCKET": socket_path})
        messages = []
        while (message := manager.recv(100)) != b"READY=1":
            messages.append(message)
            assert len(messages) <= 3, "the supervisor does not become ready"
    assert len(re.findall("started publisher", supervisor.log_path.read_text())) == 1
    return messages


@pytest.mark.parametrize("ready_message", ["READY=1\n", "READY=1\nSTATUS=running", "STATUS=READY=0\nREADY=1\n"])
def test_readiness_is_one_line_of_a_notification(cluster, ready_message):
    run_until_ready(cluster, ready_message, 0)


def test_status_before_readiness_does_not_start_the_watchdog(cluster):
    run_until_ready(cluster, "READY=1", 2)


def test_program_that_works_may_start_for_longer_than_the_start_timeout(cluster):
    assert b"EXTEND_TIMEOUT_USEC=90000000" in run_until_ready(cluster, "READY=1", 62)


@pytest.fixture
def start_script(cluster, build_directory):
    def start(wrapper=""):
        """Returns the supervisor, and the process id of the handler that the script started."""
        script = f'{wrapper} "$@"; echo the handler exited'
        handler_command = (build_directory / "bin/feed_handler", cluster.config_path, "alpha")
        supervisor = start_supervisor(cluster, "sh", "-c", script, "sh", *handler_command)
        wait_for_output(supervisor, "this publisher became active")
        return supervisor, cluster.find_process("alpha", "publisher")["process_id"]

    return start


@pytest.mark.parametrize("wrapper", ["", "timeout 60", "setsid --wait"])
@pytest.mark.parametrize("fault", ["frozen_handler", "killed_script"])
def test_handler_behind_a_script_is_restarted(cluster, start_script, wrapper, fault):
    cluster.remove_standby()
    supervisor, process_id = start_script(wrapper)
    if fault == "frozen_handler":
        time.sleep(1.5)  # More than the watchdog's timeout.
        assert "restarting" not in supervisor.log_path.read_text()
        os.kill(process_id, signal.SIGSTOP)
    else:
        os.kill(int(re.search(r"process_id=(\d+)", supervisor.log_path.read_text())[1]), signal.SIGKILL)
    wait_until(lambda: not is_process_running(process_id), "the first handler is killed")
    wait_until(lambda: cluster.get_counter("alpha", "publisher", "is_active"), "the second handler is active")
    assert "already has a writer" not in supervisor.log_path.read_text()


def test_handler_behind_a_script_hands_over_before_the_supervisor_exits(cluster, start_script, build_directory):
    cluster.start_daemon("recovery", "alpha")
    supervisor, process_id = start_script()
    cluster.start_program([build_directory / "bin/feed_handler", cluster.config_path, "beta"])
    cluster.wait_for_standby()
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert not is_process_running(process_id)
    assert cluster.get_counter("beta", "publisher", "is_active") == 1
    assert "killing" not in supervisor.log_path.read_text()


def test_handler_behind_a_script_does_not_outlive_a_killed_supervisor(cluster, start_script):
    cluster.remove_standby()
    supervisor, process_id = start_script()
    supervisor.kill()
    wait_until(lambda: not is_process_running(process_id), "the handler is killed")
