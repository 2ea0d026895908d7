"""The live feed's lines on their own interfaces, in a network namespace."""

from support.loopback_cluster import TIMEOUT_SECONDS
from support.namespaces import run_in_namespaces

FEED_TABLE = """[feed]
source = "udp"
line_a = "239.255.71.1:14700"
line_b = "239.255.71.2:14701"
line_a_interface = "line1"
line_b_interface = "line2"
sender_addresses = ["10.204.1.1", "10.204.2.1"]
session_file = "session"
instrument_count = 10
rate = 1000
"""
SETUP_SCRIPT = f"""
    add_line() {{
        ip link add line$1 type veth peer name peer$1 && ip address add 10.204.$1.1/24 dev line$1 &&
        ip link set line$1 up && ip link set peer$1 up
    }}
    has_sent() {{ [ "$(awk -v name=line$1: '$1 == name {{ print $11 }}' /proc/net/dev)" -ge 200 ]; }}
    start_command() {{ timeout {TIMEOUT_SECONDS} "$@" 2> command.log & }}
    wait_until() {{ until "$@"; do kill -0 $! || exit 1; sleep 0.02; done; }}
    ip link set lo up && add_line 1 && add_line 2 || exit 77
"""


def run_script(cluster, script):
    cluster.replace_feed_table(FEED_TABLE)
    result = run_in_namespaces(SETUP_SCRIPT + script, [cluster.furlong_binary], cluster.directory)
    assert result.returncode == 0, result.stderr + (cluster.directory / "command.log").read_text()


def test_sender_puts_each_line_on_its_interface(cluster):
    run_script(cluster, """
        start_command "$1" feed cluster.toml --sleep
        wait_until has_sent 1
        wait_until has_sent 2
    """)


def test_sender_refuses_a_unicast_line_on_another_network_than_its_publisher(cluster):
    run_script(cluster, """
        sed -i 's/239.255.71.2:/0.0.0.0:/' cluster.toml
        start_command "$1" feed cluster.toml --sleep
        ! wait $! && grep -q "line_b.* interface=line2" command.log
    """)


def test_sender_follows_an_interface_that_is_created_again(cluster):
    run_script(cluster, """
        start_command "$1" feed cluster.toml --sleep
        wait_until has_sent 1
        ip link delete line1 && add_line 1
        wait_until has_sent 1
    """)


def test_feed_socket_does_not_coalesce_on_an_interface_with_a_flush_timeout(cluster):
    """A file stands in for the setting, which needs privileges."""
    run_script(cluster, """
        mount -t tmpfs tmpfs /sys/class/net && mkdir -p /sys/class/net/line1 /sys/class/net/line2/lower_port || exit 77
        echo 20000000 > /sys/class/net/line1/gro_flush_timeout
        start_command "$1" publisher cluster.toml --host alpha
        wait_until grep -qs "interface=line1 .* without UDP_GRO" command.log
        echo 20000000 > /sys/class/net/line2/lower_port/gro_flush_timeout
        wait_until grep -qs "interface=line2 .* without UDP_GRO" command.log
    """)
