"""Hosts that the other hosts' files do not list, and that join from a subnet."""

import signal

import pytest

from support.bridged_cluster import get_address
from support.loopback_cluster import wait_for_output, wait_until

pytestmark = [pytest.mark.sanitize, pytest.mark.thread_sanitize]

HOST_KEYS = 'ring_slots = 65536\nidle = "sleep"\n'
POOL = '[[hosts]]\nname = "pool"\nsubnet = "127.0.1.0/24"\n'


def append_config(cluster, text):
    cluster.config_path.write_text(cluster.config_path.read_text() + text)


def start_unlisted_host(cluster, name, address):
    """Returns its receiver and a reader. Only its own file lists it."""
    path = cluster.directory / f"{name}.toml"
    own_table = f'[[hosts]]\nname = "{name}"\naddress = "{address}"\ndirectory = "{name}"\n{HOST_KEYS}'
    path.write_text(cluster.config_path.read_text() + own_table)
    receiver = cluster.start_command("receiver", path, "--host", name)
    return receiver, cluster.start_command("tail", "--config", path, "--host", name)


def wait_for_joined_count(cluster, count):
    daemons = [("alpha", "recovery"), ("beta", "publisher"), ("gamma", "receiver")]
    wait_until(
        lambda: all(cluster.get_counter(*daemon, "joined_hosts") == count for daemon in daemons),
        f"joined_hosts={count}",
    )


@pytest.mark.parametrize("transport", ["multicast", "unicast"])
def test_hosts_join_after_a_reload_adds_their_subnet_and_leave_by_falling_silent(cluster, transport):
    cluster.edit_config("[network]\n", f'[network]\ntransport = "{transport}"\n')
    supervisor = cluster.start_cluster()
    append_config(cluster, POOL)
    supervisor.send_signal(signal.SIGHUP)
    hosts = [start_unlisted_host(cluster, f"new{index}", f"127.0.1.{index + 1}") for index in range(4)]
    for _, reader in hosts:
        wait_for_output(reader, " fresh ")
        reader.terminate()
    wait_for_joined_count(cluster, 4)
    if transport == "unicast":
        wait_until(
            lambda: any(cluster.get_counter(host, "publisher", "forwarding_hosts") for host in ("alpha", "beta")),
            "the new hosts forward",
        )
    for receiver, _ in hosts[1:]:
        receiver.kill()
    wait_for_joined_count(cluster, 1)
    cluster.wait_for_fresh_price("gamma")


def test_host_outside_the_subnet_is_refused(cluster):
    append_config(cluster, POOL)
    cluster.start_cluster()
    _, reader = start_unlisted_host(cluster, "outsider", "127.0.2.1")
    wait_until(lambda: cluster.get_counter("alpha", "recovery", "datagrams_unconfigured") > 10, "it is refused")
    assert cluster.get_counter("alpha", "recovery", "joined_hosts") == 0
    assert " fresh " not in reader.log_path.read_text()


@pytest.mark.bridged
def test_machine_in_the_subnet_runs_with_the_common_file(cluster):
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    cluster.edit_config(f'address = "{get_address("gamma")}"', 'subnet = "10.202.0.0/24"')
    for host in ("alpha", "beta"):
        for role in ("publisher", "recovery"):
            cluster.start_daemon(role, host)
    cluster.start_command("feed", "--sleep", cluster.config_path)
    command = [cluster.furlong_binary, "receiver", cluster.config_path]
    cluster.start_program(cluster.hosts["gamma"].wrap_command(command))
    cluster.wait_for_fresh_price("gamma")
    assert cluster.get_counter("alpha", "recovery", "joined_hosts") == 1
