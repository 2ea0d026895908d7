"""Planned handover, by command and by SIGTERM."""

import os
import signal
import time

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until

pytestmark = pytest.mark.sanitize


@pytest.mark.smoke
def test_command_hands_over_and_back(cluster):
    cluster.start_cluster()
    for _ in range(2):
        active_host, standby_host = cluster.wait_for_standby()
        assert f"host {active_host} handed over" in cluster.run_command("handover", cluster.config_path).stdout
        assert cluster.wait_for_standby() == (standby_host, active_host)
        cluster.wait_for_fresh_price("gamma")
    assert "already a standby" in cluster.run_command("handover", cluster.config_path, "--host", active_host).stdout


@pytest.mark.smoke
def test_sigterm_hands_over_before_exit(cluster):
    supervisor = cluster.start_cluster()
    active_host, standby_host = cluster.wait_for_standby()
    os.kill(cluster.find_process(active_host, "publisher")["process_id"], signal.SIGTERM)
    wait_for_output(supervisor, f"publisher {active_host} exited with status 0")
    assert f"[publisher {active_host}] handed over" in supervisor.log_path.read_text()
    assert cluster.wait_for_standby() == (standby_host, active_host)
    wait_for_output(supervisor, "this publisher became active: takeovers=1 reason=")


def test_publisher_stays_active_without_standby(cluster):
    publisher = cluster.start_daemon("publisher", "alpha")
    cluster.start_command("feed", cluster.config_path)
    wait_until(lambda: cluster.get_counter("alpha", "publisher", "is_active"), "alpha is active")
    result = cluster.run_command("handover", cluster.config_path, "--timeout", "300ms", expected_status=1)
    assert "no standby took over" in result.stderr
    cluster.wait_for_fresh_price("alpha")
    publisher.terminate()
    assert publisher.wait(TIMEOUT_SECONDS) == 0
    assert "stopping without a handover" in publisher.log_path.read_text()


def test_standby_that_is_paused_repeatedly_takes_over(cluster):
    """Each pause exceeds half of takeover_timeout (200 ms), and each run between two pauses is shorter than it."""
    publishers = {host: cluster.start_daemon("publisher", host) for host in ("alpha", "beta")}
    for role, host in (("recovery", "alpha"), ("recovery", "beta"), ("receiver", "gamma")):
        cluster.start_daemon(role, host)
    cluster.start_command("feed", cluster.config_path, "--sleep")
    active_host, standby_host = cluster.wait_for_standby()
    standby = publishers[standby_host]
    standby.send_signal(signal.SIGSTOP)
    publishers[active_host].kill()

    def run_standby_briefly():
        time.sleep(0.12)
        standby.send_signal(signal.SIGCONT)
        time.sleep(0.06)
        standby.send_signal(signal.SIGSTOP)
        return cluster.get_counter(standby_host, "publisher", "is_active")

    wait_until(run_standby_briefly, "the standby takes over")
