"""Daemons whose configuration disagrees with the other hosts' or with the machine."""

import os
import socket

import pytest

from support.envelope import replace_checksum
from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until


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


def test_receiver_with_lower_book_depth_names_the_key(cluster):
    cluster.edit_config("max_instruments = 4096", "max_instruments = 4096\nbook_depth = 10")
    start_sole_publisher(cluster)
    wait_for_output(start_receiver_with_edit(cluster, "book_depth = 10", "book_depth = 5"), "book_depth to the")


def test_publisher_warns_when_its_spinning_threads_share_one_cpu(cluster):
    cluster.edit_config('idle = "sleep"', 'idle = "spin"')
    cpu = str(min(os.sched_getaffinity(0)))
    command = [cluster.furlong_binary, "publisher", cluster.config_path, "--host", "alpha"]
    wait_for_output(cluster.start_program(["taskset", "--cpu-list", cpu, *command]), "set sender_cpu")


def change_wire_format(datagram, wire_format):
    return replace_checksum(datagram[:2] + bytes([wire_format]) + datagram[3:])


def test_peer_with_another_wire_format_is_named_by_the_log_and_doctor(cluster):
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    expected_text = "host beta sent wire_format=2, but this host has wire_format="
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as peer:
        peer.bind(("127.0.0.2", cluster.base_port))
        peer.settimeout(TIMEOUT_SECONDS)
        start_sole_publisher(cluster)
        datagram = change_wire_format(peer.recv(2000), 2)
        receiver = cluster.start_daemon("receiver", "gamma")

        def send_and_check_output(process):
            peer.sendto(datagram, ("127.0.0.3", cluster.base_port))
            return expected_text in process.log_path.read_text()

        wait_until(lambda: send_and_check_output(receiver), "the receiver names the peer")
        doctor = cluster.start_command("doctor", cluster.config_path, "--host", "gamma")
        wait_until(lambda: send_and_check_output(doctor), "doctor names the peer")
    assert doctor.wait(TIMEOUT_SECONDS) == 1
