"""Adding and removing plain hosts with SIGHUP."""

import os
import pty
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.bridged_cluster import get_address
from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, wait_for_output, wait_until

pytestmark = [pytest.mark.sanitize, pytest.mark.thread_sanitize]

NEW_HOST = '[[hosts]]\nname = "delta"\naddress = "127.0.0.4"\ndirectory = "delta"\nring_slots = 65536\nidle = "sleep"\n'
FIRST_HOST = '[[hosts]]\nname = "alpha"'
FEED_BUFFER_BYTES = 4 << 20


def get_daemons(cluster):
    return [process for host in HOST_NAMES for process in cluster.get_processes(host) if process["role"] != "reader"]


def wait_for_every_daemon(cluster, counter_name, expected_value):
    wait_until(
        lambda: {daemon["counters"][counter_name] for daemon in get_daemons(cluster)} == {expected_value},
        f"every daemon has {counter_name}={expected_value}",
    )


@pytest.mark.parametrize("source", ["generator", "udp"])
@pytest.mark.parametrize("transport", ["multicast", "unicast"])
def test_host_is_added_and_removed_without_a_restart_or_an_epoch_change(cluster, transport, source):
    cluster.edit_config('takeover_timeout = "200ms"', 'takeover_timeout = "2s"')
    if source == "udp":
        # A publisher whose feed socket overflows while it is preempted hands over, which changes the epoch.
        rmem_max = int(Path("/proc/sys/net/core/rmem_max").read_text())
        if rmem_max < FEED_BUFFER_BYTES:
            pytest.skip(f"net.core.rmem_max={rmem_max} is below socket_buffer_bytes={FEED_BUFFER_BYTES}")
        cluster.edit_config("socket_buffer_bytes = 200_000", f"socket_buffer_bytes = {FEED_BUFFER_BYTES}")
    else:
        cluster.replace_feed_table(
            '[feed]\nsource = "generator"\ninstrument_count = 1000\nrate = 20_000\n'
            "halts_per_second = 1\nlistings_per_second = 0"
        )
        cluster.edit_config('roles = ["publisher"]  # The standby.', 'roles = ["recovery"]')
    if transport != "multicast":
        cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    supervisor = cluster.start_cluster()
    active_host = cluster.wait_for_standby()[0] if source == "udp" else "alpha"
    epoch = cluster.get_counter(active_host, "publisher", "epoch_counter")

    cluster.edit_config(FIRST_HOST, NEW_HOST + FIRST_HOST)  # Changes every host's index in the file.
    supervisor.send_signal(signal.SIGHUP)
    cluster.wait_for_fresh_price("delta")
    wait_for_every_daemon(cluster, "configured_hosts", 4)

    old_config_path = cluster.directory / "old.toml"
    old_config_path.write_text(cluster.config_path.read_text())
    cluster.edit_config(NEW_HOST, "")
    supervisor.send_signal(signal.SIGHUP)
    wait_for_output(supervisor, "receiver delta finished")
    wait_for_every_daemon(cluster, "configured_hosts", 3)

    def count_refusals():
        return sum(daemon["counters"]["datagrams_unconfigured"] for daemon in get_daemons(cluster))

    if transport != "unicast":  # Without live data, a removed host sends nothing.
        refusal_count = count_refusals()
        cluster.start_command("receiver", old_config_path, "--host", "delta")
        wait_until(lambda: count_refusals() > refusal_count, "the removed host is refused")
    assert cluster.get_counter(active_host, "publisher", "epoch_counter") == epoch
    assert "restarting" not in supervisor.log_path.read_text()


def test_up_starts_and_stops_the_server_of_a_recovery_host(cluster):
    supervisor = cluster.start_cluster()
    host_table = NEW_HOST + 'roles = ["recovery"]\n'
    cluster.edit_config(FIRST_HOST, host_table + FIRST_HOST)
    supervisor.send_signal(signal.SIGHUP)
    cluster.wait_for_fresh_price("delta")
    wait_until(lambda: cluster.get_counter("delta", "recovery", "datagrams_received"), "the new server is probed")
    cluster.edit_config(host_table, "")
    supervisor.send_signal(signal.SIGHUP)
    for role in ("receiver", "recovery"):
        wait_for_output(supervisor, f"{role} delta finished")
    cluster.wait_for_fresh_price("gamma")


def test_up_refuses_a_change_of_the_publishers(cluster):
    supervisor = cluster.start_cluster()
    cluster.edit_config('address = "127.0.0.1"', 'address = "127.0.0.9"')
    supervisor.send_signal(signal.SIGHUP)
    wait_for_output(supervisor, "the reload was refused: the publisher hosts changed")
    wait_until(lambda: cluster.get_counter("beta", "publisher", "has_reload_failed"), "the daemons refuse the file")
    cluster.wait_for_fresh_price("gamma")
    assert not re.search("reloaded the hosts|finished", supervisor.log_path.read_text())


def read_anonymous_kib(process_id):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1])


def test_reloads_do_not_increase_the_memory_of_a_recovery_server(cluster):
    cluster.edit_config("max_instruments = 4096", "max_instruments = 131072")
    server = cluster.start_daemon("recovery", "alpha")
    wait_until(lambda: cluster.get_counter("alpha", "recovery", "last_poll_time_ns"), "the server polls")
    if re.search(b"__[at]san_init", Path(f"/proc/{server.pid}/exe").read_bytes()):  # Clang links it statically.
        pytest.skip("a sanitizer's allocator retains freed memory")
    max_kib = read_anonymous_kib(server.pid) + 4096
    for old_text, new_text, host_count in 6 * [(FIRST_HOST, NEW_HOST + FIRST_HOST, 4), (NEW_HOST, "", 3)]:
        cluster.edit_config(old_text, new_text)
        server.send_signal(signal.SIGHUP)
        wait_until(
            lambda expected=host_count: cluster.get_counter("alpha", "recovery", "configured_hosts") == expected,
            f"configured_hosts={host_count}",
        )
    wait_until(lambda: read_anonymous_kib(server.pid) <= max_kib, f"RssAnon is at most max_kib={max_kib}")


def test_cluster_of_one_host_gets_a_second(cluster):
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 10\nrate = 1000\n')
    cluster.config_path.write_text(cluster.config_path.read_text().partition('[[hosts]]\nname = "beta"')[0])
    supervisor = cluster.start_command("up", cluster.config_path)
    cluster.wait_for_fresh_price("alpha")
    cluster.edit_config(FIRST_HOST, NEW_HOST + FIRST_HOST)
    supervisor.send_signal(signal.SIGHUP)
    cluster.wait_for_fresh_price("delta")
    assert "restarting" not in supervisor.log_path.read_text()


def test_bad_file_is_refused_and_the_cluster_keeps_running(cluster):
    supervisor = cluster.start_cluster()
    for old_text, new_text, expected_error in (
        ("max_age =", "max_ag =", "unknown key"),
        ('name = "gamma"', 'name = "gamma"\nroles = ["recovery"]', "gamma 127.0.0.3 recovery], which needs a restart"),
    ):
        cluster.edit_config(old_text, new_text)
        log_offset = len(supervisor.log_path.read_text())
        supervisor.send_signal(signal.SIGHUP)
        wait_until(
            lambda: supervisor.log_path.read_text()[log_offset:].count(expected_error) == 6,
            "the supervisor and five daemons refuse the file",
        )
        cluster.edit_config(new_text, old_text)
        wait_for_every_daemon(cluster, "has_reload_failed", 1)
        cluster.wait_for_fresh_price("gamma")
        supervisor.send_signal(signal.SIGHUP)
        wait_for_every_daemon(cluster, "has_reload_failed", 0)
    assert "restarting" not in supervisor.log_path.read_text()


@pytest.mark.bridged
def test_added_host_is_a_witness_that_the_stream_advances(cluster):
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    cluster.edit_config('takeover_timeout = "200ms"', 'takeover_timeout = "1s"')
    full_text = cluster.config_path.read_text()
    cluster.config_path.write_text(full_text.rpartition("[[hosts]]")[0])
    daemons = [cluster.start_daemon(role, host) for host in ("alpha", "beta") for role in ("publisher", "recovery")]
    cluster.start_command("feed", "--sleep", cluster.config_path)
    for daemon in daemons:
        wait_for_output(daemon, "running")
    cluster.config_path.write_text(full_text)
    for daemon in daemons:
        daemon.send_signal(signal.SIGHUP)
        wait_for_output(daemon, "reloaded the hosts")
    cluster.start_daemon("receiver", "gamma")
    cluster.wait_for_fresh_price("gamma")
    active_host, standby_host = cluster.wait_for_standby()
    takeover_count = cluster.get_counter(standby_host, "publisher", "takeovers")
    cluster.run_shell(active_host, f"ip neighbour replace {get_address(standby_host)} dev data lladdr 2:0:0:0:0:1")
    time.sleep(4)
    assert cluster.get_counter(standby_host, "publisher", "takeovers") == takeover_count
    cluster.wait_for_fresh_price("gamma")


def test_hangup_of_the_terminal_stops_the_cluster(cluster):
    master, slave = pty.openpty()
    command = ["env", "--default-signal=HUP", "setsid", "--ctty", cluster.furlong_binary, "up", cluster.config_path]
    with subprocess.Popen(command, stdin=slave) as supervisor:
        try:
            os.close(slave)
            cluster.wait_for_fresh_price("gamma")
            os.close(master)
            assert supervisor.wait(TIMEOUT_SECONDS) == 0
        finally:
            supervisor.kill()
