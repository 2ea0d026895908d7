import os
import socket

from furlong_scenario.checker import split_at_overflows
from furlong_scenario.measurements import count_socket_drops


def test_only_the_drops_of_the_given_ports_are_counted():
    with socket.socket(type=socket.SOCK_DGRAM) as full_socket, socket.socket(type=socket.SOCK_DGRAM) as sender:
        full_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        full_socket.bind(("127.0.0.1", 0))
        sender.bind(("127.0.0.1", 0))
        for _ in range(1000):
            sender.sendto(bytes(1000), full_socket.getsockname())
        assert count_socket_drops(os.getpid())[full_socket.getsockname()[1]] > 0
        assert count_socket_drops(os.getpid())[sender.getsockname()[1]] == 0


def test_each_overflow_ends_an_interval_of_complete_feed():
    assert split_at_overflows(15, []) == [{"start_ns": 15}]
    assert split_at_overflows(15, [(0, 5), (10, 20), (50, 60), (60, 70)]) == [
        {"start_ns": 20, "end_ns": 50},
        {"start_ns": 70},
    ]
