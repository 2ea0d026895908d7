"""A daemon's log is bounded, and never blocks it."""

import fcntl
import os
import signal
import socket
import subprocess
import time

from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, wait_for_output, wait_until


def send_invalid_datagrams(port, addresses):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        for address in addresses:
            sender.sendto(b"invalid", (address, port))


def test_publisher_runs_while_its_log_is_blocked_or_closed(cluster):
    cluster.remove_standby()
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    publisher = subprocess.Popen([cluster.furlong_binary, "publisher", cluster.config_path], stderr=write_end)
    os.close(write_end)
    try:
        cluster.start_command("feed", cluster.config_path, "--sleep")
        cluster.wait_for_fresh_price("alpha")
        send_invalid_datagrams(cluster.base_port + 10, ["127.0.0.1"])
        wait_until(lambda: cluster.get_counter("alpha", "publisher", "feed_datagrams_dropped"), "the drop is counted")
        sequence = cluster.get_counter("alpha", "publisher", "sequence")
        wait_until(lambda: cluster.get_counter("alpha", "publisher", "sequence") > sequence + 5000, "it publishes")
        cluster.wait_for_fresh_price("alpha")
        os.close(read_end)
        publisher.send_signal(signal.SIGINT)
        assert publisher.wait(TIMEOUT_SECONDS) == 0
    finally:
        publisher.kill()
        publisher.wait()


def test_logging_is_bounded_under_invalid_datagrams_and_a_stopped_reader(cluster):
    supervisor = cluster.start_cluster()
    tail = cluster.start_tail("gamma")
    wait_for_output(tail, " fresh ")
    tail.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    first_line_count = supervisor.log_path.read_text().count("\n")
    addresses = [f"127.0.0.{number + 1}" for number in range(len(HOST_NAMES))]
    while (cluster.get_counter("gamma", "receiver", "datagrams_malformed") or 0) < 2000 or (
        time.monotonic() - start_time < 1.5  # Past the reader's blind timeout.
    ):
        assert time.monotonic() - start_time < TIMEOUT_SECONDS
        for port_offset in (2, 3, 4, 10):
            send_invalid_datagrams(cluster.base_port + port_offset, addresses * 50)
    wait_for_output(supervisor, "[receiver gamma] dropped corrupt datagrams")
    line_count = supervisor.log_path.read_text().count("\n") - first_line_count
    assert line_count <= 20 + 10 * (time.monotonic() - start_time)
    output_size = len(tail.log_path.read_text())
    tail.send_signal(signal.SIGCONT)
    wait_until(lambda: "live" in tail.log_path.read_text()[output_size:], "the reader is live again")


def test_only_a_publisher_logs_its_readiness(cluster):
    daemons = [cluster.start_daemon("receiver", "gamma"), cluster.start_daemon("recovery", "alpha")]
    wait_for_output(daemons[0], "running")
    wait_for_output(cluster.start_daemon("publisher", "alpha"), "this standby is not ready")
    time.sleep(0.5)
    for daemon in daemons:
        assert "this standby" not in daemon.log_path.read_text()
