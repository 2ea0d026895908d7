"""Keys on a running cluster: what they refuse, their rotation, and a start without one."""

import signal
import socket

import pytest

from support.envelope import write_key_file
from support.live_feed import FeedLines, FeedSession, encode_instrument
from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, wait_for_output, wait_until

CONFIG_ERROR_STATUS = 78
OTHER_KEY = bytes(32)
PROBE_TYPE = 4


def sum_counters(cluster, name):
    return sum(process["counters"].get(name, 0) for host in HOST_NAMES for process in cluster.get_processes(host))


@pytest.mark.parametrize("key", [None, OTHER_KEY], ids=["no_key", "other_key"])
def test_other_program_at_the_senders_address_publishes_nothing(cluster, key):
    supervisor = cluster.start_cluster()
    tail = cluster.start_tail("gamma")
    wait_for_output(tail, " fresh ")
    session = FeedSession(FeedLines(["127.0.0.1", "127.0.0.2"], [cluster.base_port + 10] * 2), key=key)

    def send_and_check_delivery():
        for _ in range(10):
            session.send_updates(encode_instrument("INJECTED", 666))
        return "INJECTED" in tail.log_path.read_text() or session.next_sequence > 1500

    wait_until(send_and_check_delivery, "a quote is delivered or 500 are sent")
    wait_for_output(supervisor, "not authenticated by the feed's key")
    assert "INJECTED" not in tail.log_path.read_text()


def test_host_with_another_key_gets_no_price_and_logs_the_remedy(cluster):
    cluster.start_command("up", cluster.config_path, "--host", "alpha", "--host", "beta")
    cluster.start_command("feed", cluster.config_path)
    cluster.wait_for_fresh_price("beta")
    other_config_path = cluster.directory / "other.toml"
    other_config_path.write_text(cluster.config_path.read_text().replace("cluster.key", "other.key"))
    write_key_file(cluster.directory / "other.key", OTHER_KEY)
    receiver = cluster.start_command("receiver", other_config_path, "--host", "gamma")
    wait_for_output(receiver, "give every host the same network.key_file")
    assert cluster.get_counter("gamma", "receiver", "sequence") <= 1
    assert "datagrams_unauthenticated" in cluster.run_command(
        "doctor", other_config_path, "--host", "gamma", "--noise-duration", "1ms", expected_status=1
    ).stdout


def test_replayed_probe_gets_no_answer(cluster):
    def bind_socket(address, port_offset):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind((address, cluster.base_port + port_offset))
        udp_socket.settimeout(TIMEOUT_SECONDS)
        return udp_socket

    with bind_socket("127.0.0.1", 3) as server:
        receiver = cluster.start_daemon("receiver", "gamma")
        probe = server.recv(2000)
        receiver.terminate()
        receiver.wait(TIMEOUT_SECONDS)
    assert probe[3] == PROBE_TYPE
    cluster.start_daemon("recovery", "alpha")
    wait_until(lambda: cluster.get_counter("alpha", "recovery", "last_poll_time_ns"), "the server runs")
    with bind_socket("127.0.0.3", 2) as client:
        for _ in range(3):
            client.sendto(probe, ("127.0.0.1", cluster.base_port + 3))
        assert len(client.recv(2000)) <= len(probe)
        wait_until(lambda: cluster.get_counter("alpha", "recovery", "datagrams_replayed") == 2, "two are dropped")
        client.setblocking(False)
        with pytest.raises(BlockingIOError):
            client.recv(2000)


def test_rotation_by_reload_drops_no_datagram_and_ends_the_old_key(cluster):
    # The feed's sender reads its file once a second, and publishers at a reload.
    sender_key_path = cluster.directory / "sender.key"
    sender_config_path = cluster.directory / "sender.toml"
    write_key_file(sender_key_path)
    sender_config_path.write_text(cluster.config_path.read_text().replace("cluster.key", "sender.key"))
    daemons = [cluster.start_daemon(role, host) for host in ("alpha", "beta") for role in ("publisher", "recovery")]
    daemons.append(cluster.start_daemon("receiver", "gamma"))
    cluster.start_command("feed", sender_config_path)
    cluster.wait_for_fresh_price("gamma")

    def wait_for_updates(count):
        end_sequence = cluster.get_counter("gamma", "receiver", "sequence") + count
        wait_until(lambda: cluster.get_counter("gamma", "receiver", "sequence") > end_sequence, "updates arrive")

    for reload_count, step in enumerate(("add", "promote", "retire"), 1):
        cluster.run_command("key", step, cluster.key_path)
        cluster.directory.joinpath("copy.key").hardlink_to(cluster.key_path)
        cluster.directory.joinpath("copy.key").replace(sender_key_path)
        for daemon in daemons:
            daemon.send_signal(signal.SIGHUP)
            wait_until(lambda: daemon.log_path.read_text().count("reloaded") == reload_count, "a reload")  # noqa: B023
        wait_for_updates(40_000)  # Over a second of the feed.
    assert sum_counters(cluster, "datagrams_unauthenticated") == sum_counters(cluster, "feed_datagrams_dropped") == 0

    FeedSession(FeedLines(["127.0.0.1"], [cluster.base_port + 10] * 2)).send_updates(encode_instrument("OLD", 1))
    wait_for_output(daemons[0], "not authenticated by the feed's key")
    cluster.key_path.write_text("damaged\n")
    daemons[-1].send_signal(signal.SIGHUP)
    wait_for_output(daemons[-1], "the reload was refused")
    wait_for_updates(1000)


@pytest.mark.bridged
@pytest.mark.parametrize("command", [["up", "--host", "gamma"], ["receiver", "--host", "gamma"],
                                     ["publisher", "--host", "alpha"], ["recovery", "--host", "alpha"], ["feed"]],
                         ids=lambda command: command[0])
def test_cluster_that_is_not_on_loopback_does_not_start_without_a_decision(cluster, command):
    cluster.edit_config(f'key_file = "{cluster.key_path}"\n', "")
    result = cluster.run_command(command[0], cluster.config_path, *command[1:], expected_status=CONFIG_ERROR_STATUS)
    assert "furlong key create" in result.stderr and 'authentication = "none"' in result.stderr


def test_key_command_replaces_no_key_and_keeps_the_order_of_a_rotation(cluster):
    path = cluster.directory / "new.key"
    cluster.run_command("key", "create", path)
    old_key = path.read_text()
    for step, expected_text in (("create", "File exists"), ("promote", "key add"), ("retire", "no key is left")):
        assert expected_text in cluster.run_command("key", step, path, expected_status=1).stderr
    assert path.read_text() == old_key
    cluster.run_command("key", "add", path)
    assert "finish the last rotation" in cluster.run_command("key", "add", path, expected_status=1).stderr
    assert "key promote" in cluster.run_command("key", "retire", path, expected_status=1).stderr
    new_key = path.read_text().removeprefix(old_key).replace(" pending", "")
    cluster.run_command("key", "promote", path)
    assert "key retire" in cluster.run_command("key", "promote", path, expected_status=1).stderr
    assert path.read_text() == new_key + old_key
    cluster.run_command("key", "retire", path)
    assert path.read_text() == new_key
