import os
import socket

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
