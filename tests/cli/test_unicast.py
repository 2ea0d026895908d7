"""The rotation of forwarding hosts, on real daemons."""

import signal

import pytest

from support.bridged_cluster import FEED_HOST, get_address
from support.loopback_cluster import wait_for_output, wait_until

EXTRA_HOSTS = ("delta", "epsilon", "zeta", "eta")


def describe_host(cluster, name, address):
    return (
        f'[[hosts]]\nname = "{name}"\naddress = "{address}"\ndirectory = "{cluster.directory / name}-files"\n'
        'ring_slots = 65536\nidle = "sleep"\n'
    )


def append_config(cluster, text):
    cluster.config_path.write_text(cluster.config_path.read_text() + text)


def wait_for_forwarding(cluster, host):
    def read_count():
        return cluster.get_counter(host, "receiver", "relay_bytes_sent") or 0

    start_count = read_count()
    wait_until(lambda: read_count() > start_count + 20_000, f"{host} forwards")


def wait_for_member_count(cluster, expected_count):
    wait_until(
        lambda: cluster.get_counter("alpha", "publisher", "forwarding_hosts") == expected_count,
        f"forwarding_hosts={expected_count}",
    )


@pytest.mark.sanitize
@pytest.mark.thread_sanitize
def test_reload_adds_a_forwarding_host_and_exempts_another(cluster):
    cluster.remove_standby()
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    tables = [describe_host(cluster, name, f"127.0.0.{4 + index}") for index, name in enumerate(EXTRA_HOSTS)]
    append_config(cluster, tables[0] + 'roles = ["relay"]\n')
    supervisor = cluster.start_cluster()
    assert cluster.get_counter("delta", "receiver", "relay_bytes_sent") == 0  # Three hosts get direct sends.

    append_config(cluster, "".join(tables[1:]))
    supervisor.send_signal(signal.SIGHUP)
    for host in ("gamma", *EXTRA_HOSTS):
        cluster.wait_for_fresh_price(host)
        wait_for_forwarding(cluster, host)

    cluster.edit_config('name = "gamma"\n', 'name = "gamma"\nforwarding = false\n')
    supervisor.send_signal(signal.SIGHUP)
    wait_until(lambda: supervisor.log_path.read_text().count("reloaded the hosts") >= 5 + 8, "all daemons reload")
    wait_until(lambda: supervisor.log_path.read_text().count("alpha] reloaded the hosts") >= 4, "the publisher reloads")
    wait_for_forwarding(cluster, "eta")
    sent_count = cluster.get_counter("gamma", "receiver", "relay_bytes_sent")
    wait_for_forwarding(cluster, "eta")
    cluster.wait_for_fresh_price("gamma")
    assert cluster.get_counter("gamma", "receiver", "relay_bytes_sent") == sent_count
    assert "restarting" not in supervisor.log_path.read_text()


@pytest.mark.bridged
@pytest.mark.parametrize("fault", ["restart", "new_interface"])
def test_forwarding_host_that_fails_is_reported_and_returns(cluster, fault):
    cluster.remove_standby()
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    append_config(cluster, describe_host(cluster, FEED_HOST, get_address(FEED_HOST)))
    for index, name in enumerate(EXTRA_HOSTS[:2]):
        cluster.hosts[name] = cluster.hosts["gamma"]
        cluster.run_shell(name, f"ip address add 10.202.0.{20 + index}/24 dev data")
        append_config(cluster, describe_host(cluster, name, f"10.202.0.{20 + index}"))
    hosts = ("beta", "gamma", FEED_HOST, *EXTRA_HOSTS[:2])
    receivers = {host: cluster.start_daemon("receiver", host) for host in hosts}
    for receiver in receivers.values():
        wait_for_output(receiver, "running")
    cluster.start_command("feed", "--sleep", cluster.config_path)
    publisher = cluster.start_daemon("publisher", "alpha")
    cluster.start_daemon("recovery", "alpha")
    wait_for_forwarding(cluster, "beta")

    if fault == "restart":
        receivers["beta"].kill()
        receivers["beta"].wait()
    else:
        cluster.run_shell("beta", "ip link delete data")
    wait_until(
        lambda: "last_host=beta" in publisher.log_path.read_text().partition("a host left the rotation")[2],
        "the publisher names the host",
    )
    wait_for_member_count(cluster, 4)
    cluster.wait_for_fresh_price("gamma")

    if fault == "restart":
        wait_for_output(cluster.start_daemon("receiver", "beta"), "running")
    else:
        cluster.add_interface("beta", "data")
    wait_for_member_count(cluster, 5)
    wait_for_forwarding(cluster, "beta")
    cluster.wait_for_fresh_price("beta")
