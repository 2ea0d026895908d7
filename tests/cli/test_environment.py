"""Real daemons under a wall-clock step, a blocked log, a flood of bad datagrams and mismatched configurations."""

import fcntl
import glob
import grp
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from cli.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, wait_for_output, wait_until

HOUR_MS = 3_600_000


def send_invalid_datagrams(port, addresses):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        for address in addresses:
            sender.sendto(b"invalid", (address, port))


def start_sole_publisher(cluster):
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 1000\nrate = 2000\n')
    cluster.start_daemon("recovery", "alpha")
    cluster.start_daemon("publisher", "alpha")
    cluster.wait_for_fresh_price("alpha")


def start_receiver_with_edit(cluster, old_text, new_text):
    text = cluster.config_path.read_text()
    assert old_text in text
    path = cluster.directory / "edited.toml"
    path.write_text(text.replace(old_text, new_text))
    return cluster.start_command("receiver", path, "--host", "gamma")


def test_wall_clock_step_causes_no_takeover_no_false_freshness_and_no_lower_epoch(cluster):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("libfaketime is not installed")
    offset_path = cluster.directory / "wall-clock-offset"

    def step_wall_clock(offset):
        offset_path.with_suffix(".new").write_text(offset)
        offset_path.with_suffix(".new").replace(offset_path)

    def get_epoch_counter():
        return cluster.get_counter("gamma", "receiver", "epoch_counter")

    def start_feed():
        return cluster.start_command("feed", cluster.config_path, "--sleep", environment=environment)

    environment = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    step_wall_clock("+1h")
    cluster.edit_config('takeover_timeout = "200ms"', 'takeover_timeout = "1s"')
    publishers = {host: cluster.start_daemon("publisher", host, environment) for host in ("alpha", "beta")}
    for role, host in (("recovery", "alpha"), ("recovery", "beta"), ("receiver", "gamma")):
        cluster.start_daemon(role, host, environment)
    feed = start_feed()
    active_host, standby_host = cluster.wait_for_standby()
    cluster.wait_for_fresh_price("gamma")
    first_counter = get_epoch_counter()
    assert first_counter > time.time() * 1000 + HOUR_MS / 2, "the daemons do not see the offset"

    for offset in ("+2h", "-1h"):
        step_wall_clock(offset)
        time.sleep(1.2)  # Longer than takeover_timeout.
        cluster.wait_for_fresh_price("gamma")
        assert get_epoch_counter() == first_counter

    publishers[active_host].kill()
    wait_until(lambda: get_epoch_counter() > first_counter, "the standby starts a higher epoch")
    second_counter = get_epoch_counter()

    tail = cluster.start_command("tail", "--config", cluster.config_path, "--host", "gamma", environment=environment)
    wait_for_output(tail, " fresh ")
    feed.kill()
    step_wall_clock("-2h")
    wait_for_output(tail, "blind")

    start_feed()  # Its session id is three hours lower than that of its predecessor.
    wait_until(lambda: get_epoch_counter() > second_counter, "the new session starts a higher epoch")
    for host in (standby_host, "gamma"):
        cluster.wait_for_fresh_price(host)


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


@pytest.mark.parametrize(
    "old_text, new_text, expected_text",
    [
        ("max_instruments = 4096", "max_instruments = 8192", None),
        ("[network]\n", "[network]\nmtu = 576\n", None),
        ('max_age = "50ms"', 'max_age = "2s"', None),
        ('max_age = "50ms"', 'max_age = "10us"', "max_age_ns=10000"),
        ('stream = "demo"', 'stream = "other"', "another stream"),
        ('address = "127.0.0.1"', 'address = "127.0.0.9"', "unconfigured source"),
        ('address = "127.0.0.3"', 'address = "127.0.0.9"', "this host's readers are not live"),
    ],
)
def test_receiver_with_another_configuration_is_live_or_logs_why(cluster, old_text, new_text, expected_text):
    start_sole_publisher(cluster)
    receiver = start_receiver_with_edit(cluster, old_text, new_text)
    if expected_text:
        wait_for_output(receiver, expected_text)
    else:
        cluster.wait_for_fresh_price("gamma")


def test_receiver_with_lower_max_instruments_names_the_key(cluster):
    start_sole_publisher(cluster)
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 10\n')
    wait_for_output(start_receiver_with_edit(cluster, "= 4096", "= 100"), "raise max_instruments")


def test_publisher_warns_when_its_spinning_threads_share_one_cpu(cluster):
    cluster.edit_config('idle = "sleep"', 'idle = "spin"')
    cpu = str(min(os.sched_getaffinity(0)))
    command = [cluster.furlong_binary, "publisher", cluster.config_path, "--host", "alpha"]
    wait_for_output(cluster.start_program(["taskset", "--cpu-list", cpu, *command]), "set sender_cpu")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to change its user id")
def test_unprivileged_daemons_serve_only_members_of_segment_group(cluster):
    group = grp.getgrgid(65534)
    cluster.edit_config('stream = "demo"\n', f'stream = "demo"\nsegment_group = "{group.gr_name}"\n')
    binary = shutil.copy(cluster.furlong_binary, tempfile.mkdtemp(prefix="furlong-test-"))
    for path in (Path(binary).parent, cluster.directory):
        path.chmod(0o755)
    os.chown(cluster.directory, 61001, -1)

    def start_as_user(user_id, group_option, *arguments):
        identity = [f"--reuid={user_id}", f"--regid={user_id}", group_option]
        return cluster.start_program(["setpriv", *identity, binary, *arguments])

    try:
        member_option = f"--groups={group.gr_gid}"
        wait_for_output(start_as_user(61001, member_option, "up", cluster.config_path), "the cluster is up")
        tail_arguments = ("tail", "--config", cluster.config_path, "--host", "gamma")
        wait_for_output(start_as_user(61002, member_option, *tail_arguments), " fresh ")
        assert cluster.find_process("gamma", "reader")
        wait_for_output(start_as_user(61003, "--clear-groups", *tail_arguments), "members of segment_group")
    finally:
        shutil.rmtree(Path(binary).parent)


def run_daemon_on_interface(cluster, script, role, host):
    """Runs `script` in a network namespace that has the interface `data`, with the daemon's command as arguments."""
    cluster.edit_config('address = "127.0.0.', 'address = "10.202.0.')
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 10\nrate = 100\n')
    setup = """
        PATH=$PATH:/usr/sbin:/sbin
        add_interface() { ip link add data type veth peer name peer && ip link set data up; }
        ip link set lo up && add_interface || exit 77
    """
    daemon = ["timeout", str(TIMEOUT_SECONDS), cluster.furlong_binary, role, "cluster.toml", "--host", host]
    command = ["unshare", "--map-root-user", "--net", "sh", "-c", setup + script, "sh", *daemon]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS)
    if result.returncode == 77 or result.stderr.startswith("unshare:"):
        pytest.skip(f"cannot set up the namespaces: {result.stderr}")
    return (cluster.directory / "daemon.log").read_text()


def test_daemon_exits_when_its_interface_is_replaced(cluster):
    """Group memberships end with the interface, and a new one of the same name has another index."""
    script = """
        ip address add 10.202.0.3/24 dev data
        "$@" 2> daemon.log &
        until grep -qs -e running -e furlong: daemon.log; do sleep 0.02; done
        ip link delete data && add_interface && wait
    """
    assert "interface=data was replaced" in run_daemon_on_interface(cluster, script, "receiver", "gamma")


@pytest.mark.parametrize(
    "route, expected_text",
    [
        ("239.255.70.1/32", "cluster.toml: mtu=1500 exceeds path_mtu=1200 of the route to 239.255.70.1"),
        ("10.202.0.2/31", "cluster.toml: mtu=1500 exceeds path_mtu=1200 of the route to 10.202.0."),
        ("10.202.0.3/32", "] mtu=1500 exceeds path_mtu=1200 of the route to 10.202.0.3"),
    ],
)
def test_route_with_a_lower_mtu_is_refused_or_logged_if_other_hosts_are_unaffected(cluster, route, expected_text):
    script = f"""
        ip address add 10.202.0.1/24 dev data && ip route add {route} dev data mtu 1200 || exit 77
        "$@" 2> daemon.log &
        until grep -qs -e running -e furlong: daemon.log; do sleep 0.02; done
        kill $! && wait
    """
    assert expected_text in run_daemon_on_interface(cluster, script, "publisher", "alpha")
