"""Sends real datagrams between emulated hosts and checks that each link fault does what its keys say."""

import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest

from furlong_scenario.hosts import connect_hosts, create_host
from furlong_scenario.link_faults import LinkFaults, split_timeline
from furlong_scenario.sandbox import call_in_sandbox
from furlong_scenario.scenario import FaultSeries
from furlong_scenario.schedule import Fault
from furlong_scenario.system import CLONE_NEWNET, MILLISECOND_NS, SECOND_NS, call_libc, get_time_ns, run_command

BASE_PORT = 14600
GROUP = "239.255.70.1"
UDP_SEGMENT, UDP_GRO = 103, 104
SO_TIMESTAMPNS = 35
DATAGRAM_SIZE = 16
HEADER_SIZE = 28
TIMEOUT_SECONDS = 30


def create_hosts(directory):
    hosts = {
        name: create_host(name, index, True, index * 7 * SECOND_NS, directory / name)
        for index, name in enumerate("abc")
    }
    connect_hosts(list(hosts.values()))
    return hosts


def open_socket(host, port=BASE_PORT):
    with open("/proc/self/ns/net") as own, open(host.network_namespace) as other:
        call_libc("setns", other.fileno(), CLONE_NEWNET)
        udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        call_libc("setns", own.fileno(), CLONE_NEWNET)
    udp.bind(("", port))
    udp.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
    udp.setsockopt(
        socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(GROUP) + socket.inet_aton(host.address)
    )
    udp.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
    udp.setsockopt(socket.SOL_UDP, UDP_SEGMENT, DATAGRAM_SIZE)
    udp.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    return udp


def receive_batches(udp, timeout_seconds=0.0):
    """Return each waiting batch as its datagram indexes and its wall-clock arrival time."""
    udp.settimeout(timeout_seconds)
    batches = []
    while True:
        try:
            payload, messages, _, _ = udp.recvmsg(65536, 256)
        except (BlockingIOError, TimeoutError):
            return batches
        seconds, nanoseconds = next(struct.unpack("qq", data) for _, kind, data in messages if kind == SO_TIMESTAMPNS)
        batches.append(([index for (index,) in struct.iter_unpack("q8x", payload)], seconds * SECOND_NS + nanoseconds))
        udp.settimeout(0)


def start_fault(hosts, table, build_directory):
    series = FaultSeries.parse_obj({"at": "0s", "duration": "600s"} | table)
    link_faults = LinkFaults([Fault(0, series, 0, tuple(series.hosts), tuple(series.peers))], hosts, BASE_PORT, seed=1)
    for index, arguments in enumerate(link_faults.create_diversions()):
        subprocess.Popen([build_directory / "bin/furlong_impairment", *arguments])
        while len(Path("/proc/self/net/packet").read_text().splitlines()) < 2 * index + 3:
            time.sleep(0.01)
        time.sleep(0.1)
    link_faults.load_ruleset()
    link_faults.start_schedule(time.time_ns())
    return link_faults


def multicast_through_fault(directory, build_directory, table, batch_count, batch_size, min_received_count=0):
    """Host a sends. Return the send times, the batches that b and c received, and the byte counts."""
    hosts = create_hosts(directory)
    sockets = {name: open_socket(host) for name, host in hosts.items()}
    link_faults = start_fault(hosts, table, build_directory)
    send_times_ns, received = [], {"b": [], "c": []}
    for first_index in range(0, batch_count * batch_size, batch_size):
        send_times_ns.append(time.time_ns())
        payload = b"".join(struct.pack("q8x", first_index + offset) for offset in range(batch_size))
        sockets["a"].sendto(payload, (GROUP, BASE_PORT))
        for name in received:
            received[name] += receive_batches(sockets[name])
    while sum(len(indexes) for indexes, _ in received["b"]) < min_received_count:
        batches = receive_batches(sockets["b"], TIMEOUT_SECONDS)
        assert batches
        received["b"] += batches
    received["c"] += receive_batches(sockets["c"], 0.1)
    return send_times_ns, received, link_faults.read_byte_counts()


def list_indexes(batches):
    return [index for indexes, _ in batches for index in indexes]


@pytest.fixture
def multicast(sandbox, tmp_path, build_directory):
    return lambda *arguments: call_in_sandbox(multicast_through_fault, tmp_path, build_directory, *arguments)


def test_delay_keeps_order_and_spares_other_hosts(multicast):
    send_times_ns, received, _ = multicast({"kind": "delay", "hosts": ["b"], "delay": "50ms"}, 10, 8, 80)
    assert list_indexes(received["b"]) == list(range(80))
    for indexes, arrival_ns in received["b"]:
        assert arrival_ns - send_times_ns[indexes[0] // 8] >= 49 * MILLISECOND_NS
    assert [len(indexes) for indexes, _ in received["c"]] == [8] * 10


def test_reordering_affects_single_datagrams(multicast):
    _, received, _ = multicast({"kind": "reorder", "hosts": ["b"], "probability": 0.3, "delay": "5ms"}, 1, 40, 40)
    assert list_indexes(received["b"]) != list(range(40))
    assert sorted(list_indexes(received["b"])) == list(range(40))


def test_duplication(multicast):
    _, received, _ = multicast({"kind": "duplicate", "hosts": ["b"]}, 5, 4, 40)
    assert sorted(list_indexes(received["b"])) == sorted(2 * list(range(20)))


@pytest.mark.parametrize("host_names, is_correlated", [("bc", False), ("bc", True), ("abc", False), ("abc", True)])
def test_loss_counts_each_packet_once(multicast, host_names, is_correlated):
    table = {"kind": "drop", "hosts": list(host_names), "probability": 0.25, "correlated": is_correlated}
    _, received, byte_counts = multicast(table, 1000, 1)
    lost_b, lost_c = (set(range(1000)) - set(list_indexes(received[name])) for name in "bc")
    assert 180 < len(lost_b) < 320
    assert (lost_b == lost_c) == is_correlated
    assert byte_counts["distinct_lost"] == len(lost_b | lost_c) * (DATAGRAM_SIZE + HEADER_SIZE)


@pytest.mark.parametrize("host_names", ["b", "abc"])
@pytest.mark.parametrize("group, expected_count", [(GROUP, 0), ("239.255.70.3", 10)])
def test_loss_affects_only_its_group(multicast, host_names, group, expected_count):
    _, received, _ = multicast({"kind": "drop", "hosts": list(host_names), "group": group}, 10, 1, expected_count)
    assert len(list_indexes(received["b"])) == expected_count


def send_through_outage(directory, host_names):
    """Return (before send, after send, arrived at b, arrived at c) for each datagram, in ns from the outage's start."""
    hosts = create_hosts(directory)
    sockets = {name: open_socket(host) for name, host in hosts.items()}
    link_faults = start_fault(hosts, {"kind": "drop", "hosts": list(host_names), "duration": "2ms"}, None)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:  # On a busy machine this process can miss an outage entirely.
        start_ns = time.time_ns() + 20 * MILLISECOND_NS
        link_faults.start_schedule(start_ns)
        samples = []
        while (before_ns := time.time_ns() - start_ns) < 6 * MILLISECOND_NS:
            sockets["a"].sendto(struct.pack("q8x", len(samples)), (GROUP, BASE_PORT))
            after_ns = time.time_ns() - start_ns
            has_arrived = [bool(receive_batches(sockets[name])) for name in "bc"]
            if before_ns > -4 * MILLISECOND_NS:
                samples.append((before_ns, after_ns, *has_arrived))
        if sum(0 < before_ns and after_ns < 2 * MILLISECOND_NS for before_ns, after_ns, _, _ in samples) > 5:
            return samples


@pytest.mark.parametrize("host_names", ["bc", "abc"])
def test_outage_has_its_exact_length_on_every_host(sandbox, tmp_path, host_names):
    for before_ns, after_ns, *has_arrived in call_in_sandbox(send_through_outage, tmp_path, host_names):
        if 0 < before_ns and after_ns < 2 * MILLISECOND_NS:
            assert has_arrived == [False, False]
        elif after_ns < 0 or before_ns > 2 * MILLISECOND_NS:
            assert has_arrived == [True, True]


def list_broken_paths(directory, table, port):
    hosts = create_hosts(directory)
    sockets = {name: open_socket(host, port) for name, host in hosts.items()}
    start_fault(hosts, table, None)
    broken_paths = []
    for source, destination in ("ab", "ba", "ac", "ca", "bc", "cb"):
        sockets[source].sendto(bytes(DATAGRAM_SIZE), (hosts[destination].address, port))
        if not receive_batches(sockets[destination], 0.1):
            broken_paths.append(source + destination)
    return broken_paths


@pytest.mark.parametrize(
    "table, port, expected_paths",
    [
        ({"kind": "partition", "hosts": ["a", "b"]}, BASE_PORT, ["ac", "ca", "bc", "cb"]),
        ({"kind": "partition", "hosts": ["a"], "peers": ["b"], "direction": "out"}, BASE_PORT, ["ab"]),
        ({"kind": "drop", "hosts": ["a"], "traffic": ["recovery"]}, BASE_PORT + 2, ["ba", "ca"]),
        ({"kind": "drop", "hosts": ["a"], "traffic": ["recovery"]}, BASE_PORT, []),
    ],
)
def test_fault_selects_paths_and_traffic(sandbox, tmp_path, table, port, expected_paths):
    assert call_in_sandbox(list_broken_paths, tmp_path, table, port) == expected_paths


def inspect_host(directory):
    host = create_hosts(directory)["c"]
    (host.directory / "segment").touch()
    host.wipe_directory()
    program = "import time; print(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))"
    before_ns = get_time_ns()
    host_time_ns = int(run_command(host.wrap_command([sys.executable, "-c", program])))
    return before_ns, host_time_ns - host.clock_offset_ns, get_time_ns(), os.listdir(host.directory)


def test_host_has_its_own_clock_and_memory(sandbox, tmp_path):
    before_ns, corrected_ns, after_ns, file_names = call_in_sandbox(inspect_host, tmp_path)
    assert before_ns < corrected_ns < after_ns
    assert file_names == []


def start_child_and_block():
    subprocess.Popen(["sh", "-c", "echo started; exec sleep 600"])
    time.sleep(600)


def test_sigkill_of_the_caller_ends_every_process(sandbox):
    program = f"import {__name__} as test; test.call_in_sandbox(test.start_child_and_block)"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    caller = subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE, env=environment)
    assert caller.stdout.readline() == b"started\n"
    caller.kill()
    caller.communicate(timeout=TIMEOUT_SECONDS)  # The pipe closes when its last writer has ended.


def test_overlapping_spans_become_disjoint_intervals():
    spans = [(0, 10, 0), (5, 20, 1), (8, 12, 0), (30, 40, 1), (50, 50, 2)]
    expected = [(0, 5, (0,)), (5, 8, (0, 1)), (8, 10, (0, 1)), (10, 12, (0, 1)), (12, 20, (1,)), (30, 40, (1,))]
    assert split_timeline(spans) == expected
