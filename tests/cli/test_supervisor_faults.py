"""Supervision depends neither on the log, the terminal nor the standard descriptors."""

import fcntl
import os
import pty
import re
import resource
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until

pytestmark = pytest.mark.sanitize

NEW_HOST = '[[hosts]]\nname = "delta"\ndirectory = "delta"\nring_slots = 65536\nidle = "sleep"\n'


@contextmanager
def run_process(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_receiver(cluster, old_process_id=0):
    def find_process_id():
        process = cluster.find_process("gamma", "receiver")
        return process and process["process_id"] != old_process_id and process["process_id"]

    return wait_until(find_process_id, "a new receiver runs")


@pytest.mark.parametrize("arguments", [["up"], ["receiver", "--supervise"]], ids="-".join)
@pytest.mark.parametrize("is_log_closed", [False, True])
def test_daemon_is_restarted_while_the_log_is_blocked_or_closed(cluster, arguments, is_log_closed):
    command = cluster.make_command([*arguments, cluster.config_path, "--host", "gamma"])
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as read_end, open(write_descriptor, "wb", buffering=0) as write_end:
        write_end.write(bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
        if is_log_closed:
            read_end.close()
        with run_process(command, stderr=write_end):
            process_id = wait_for_receiver(cluster)
            os.kill(process_id, signal.SIGKILL)
            wait_for_receiver(cluster, process_id)


def test_supervised_daemon_reloads_after_its_terminal_was_closed(cluster):
    master, slave = pty.openpty()
    command = cluster.make_command(["receiver", "--supervise", cluster.config_path, "--host", "gamma"])
    with run_process(["env", "--default-signal=HUP", "setsid", "--ctty", *command], stdin=slave) as supervisor:
        os.close(slave)
        wait_for_receiver(cluster)
        os.close(master)
        wait_until(lambda: cluster.get_counter("gamma", "receiver", "configured_hosts") == 3, "the receiver runs")
        cluster.config_path.write_text(cluster.config_path.read_text() + NEW_HOST + 'address = "127.0.0.4"\n')
        supervisor.send_signal(signal.SIGHUP)
        wait_until(lambda: cluster.get_counter("gamma", "receiver", "configured_hosts") == 4, "it has reloaded")
        assert supervisor.poll() is None


def test_up_restarts_a_receiver_whose_default_address_changes(cluster):
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    text = re.sub(r"(?m)^address = .*\n", "", cluster.config_path.read_text())
    cluster.config_path.write_text(text + NEW_HOST)
    supervisor = cluster.start_cluster()
    cluster.wait_for_fresh_price("delta")
    cluster.config_path.write_text(text[: text.rindex("[[hosts]]")] + NEW_HOST)
    supervisor.send_signal(signal.SIGHUP)
    wait_for_output(supervisor, "receiver delta finished")
    cluster.wait_for_fresh_price("delta")


def test_crash_before_the_first_readiness_stops_the_supervisor(cluster):
    arguments = ("publisher", "--supervise", "--", cluster.config_path, "sh", "-c", "ulimit -c 0; kill -SEGV $$")
    result = cluster.run_command(*arguments, expected_status=1)
    assert f"was killed by signal {signal.SIGSEGV.value}" in result.stderr


def test_crash_of_the_feed_restarts_only_the_feed(cluster):
    supervisor = cluster.start_cluster()
    cluster.wait_for_fresh_price("gamma")
    time.sleep(1)  # An earlier crash is a failed start.
    process_id = int(re.search(r"started feed: process_id=(\d+)", supervisor.log_path.read_text())[1])
    resource.prlimit(process_id, resource.RLIMIT_CORE, (0, 0))
    os.kill(process_id, signal.SIGABRT)
    wait_for_output(supervisor, f"feed was killed by signal {signal.SIGABRT.value}; restarting it")
    cluster.wait_for_fresh_price("gamma")


def test_messages_reach_no_file_if_the_standard_descriptors_are_closed(cluster):
    def start_command(*arguments):
        return cluster.start_program(["sh", "-c", 'exec "$@" >&- 2>&-', "sh", *cluster.make_command(arguments)])

    cluster.remove_standby()
    recording_path = cluster.directory / "day.rec"
    start_command("publisher", cluster.config_path)
    start_command("recovery", cluster.config_path, "--host", "alpha")
    feed = cluster.start_command("feed", cluster.config_path, "--sleep")
    recorder = start_command("record", recording_path, "--config", cluster.config_path, "--host", "alpha")
    wait_until(lambda: cluster.get_counter("alpha", "reader", "updates_delivered"), "the recorder has updates")
    feed.kill()
    wait_until(lambda: cluster.get_counter("alpha", "reader", "reader_status") == 2, "the recorder is blind")
    recorder.terminate()
    assert recorder.wait(TIMEOUT_SECONDS) == 0
    cluster.run_command("convert", recording_path, cluster.directory / "day.csv")
    assert {process["role"] for process in cluster.get_processes("alpha")} == {"publisher", "recovery"}
