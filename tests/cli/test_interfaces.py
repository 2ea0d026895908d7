"""Real daemons in a network namespace with its own interfaces and routes."""

import sys
from pathlib import Path

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS
from support.namespaces import run_in_namespaces


def run_daemon_on_interface(cluster, script, role, host):
    """Runs `script` in a network namespace that has the interface `data`, with the daemon's command as arguments."""
    cluster.edit_config('address = "127.0.0.', 'address = "10.202.0.')
    cluster.replace_feed_table('[feed]\nmax_clock_error = "0s"\ninstrument_count = 10\nrate = 100\n')
    setup = """
        add_interface() { ip link add data type veth peer name peer && ip link set data up; }
        ip link set lo up && add_interface || exit 77
    """
    daemon = ["timeout", str(TIMEOUT_SECONDS), cluster.furlong_binary, role, "cluster.toml", "--host", host]
    run_in_namespaces(setup + script, daemon, cluster.directory)
    return (cluster.directory / "daemon.log").read_text()


@pytest.mark.parametrize(
    "route, expected_text",
    [
        ("239.255.70.1/32", "] mtu=1500 exceeds path_mtu=1200 of the route to 239.255.70.1"),
        ("10.202.0.2/31", "] mtu=1500 exceeds path_mtu=1200 of the route to 10.202.0."),
        ("10.202.0.3/32", "] mtu=1500 exceeds path_mtu=1200 of the route to 10.202.0.3"),
    ],
)
def test_route_with_a_lower_mtu_is_logged_and_the_daemon_runs(cluster, route, expected_text):
    cluster.edit_config('roles = ["publisher"]  # The standby.', 'roles = ["recovery"]')
    script = f"""
        ip address add 10.202.0.1/24 dev data && ip route add {route} dev data mtu 1200 || exit 77
        "$@" 2> daemon.log &
        until grep -qs -e running -e furlong: daemon.log; do sleep 0.02; done
        kill $! && wait
    """
    log = run_daemon_on_interface(cluster, script, "publisher", "alpha")
    assert expected_text in log and "running" in log


def test_daemons_send_only_on_the_configured_interface_and_with_the_configured_ttl(cluster):
    """The default route and the multicast route both lead to another interface."""
    cluster.remove_standby()
    cluster.edit_config("[network]\n", "[network]\nmulticast_ttl = 7\n")
    script = f"""
        ip address add 10.202.0.1/24 dev data && ip link set peer up || exit 77
        ip link add other type veth peer name other-peer && ip link set other up && ip link set other-peer up
        ip address add 10.203.0.1/24 dev other && ip route add default dev other && ip route add 224.0.0.0/4 dev other
        {sys.executable} {Path(__file__).with_name("capture_multicast.py")} "$@" > daemon.log
    """
    packets = set(run_daemon_on_interface(cluster, script, "up", "alpha").splitlines())
    assert {"data igmp", "data udp 239.255.70.1 ttl=7"} <= packets
    assert packets <= {"data igmp", "data udp 239.255.70.1 ttl=7", "data udp 239.255.70.2 ttl=7"}


def test_linked_handler_sends_on_an_interface_that_is_created_again(cluster, build_directory):
    cluster.remove_standby()
    script = f"""
        ip address add 10.202.0.1/24 dev data && ip link set peer up
        timeout {TIMEOUT_SECONDS} {build_directory}/bin/feed_handler cluster.toml alpha 2> handler.log &
        until grep -qs "became active" handler.log; do sleep 0.02; done
        ip link delete data && add_interface && ip address add 10.202.0.1/24 dev data && ip link set peer up
        count_packets() {{ awk '$1 == "data:" {{ print $11 }}' /proc/net/dev; }}
        while kill -0 $! && [ "$(count_packets)" -lt 200 ]; do sleep 0.02; done
        count_packets > daemon.log
        kill $! && wait
    """
    assert int(run_daemon_on_interface(cluster, script, "publisher", "alpha")) >= 200
