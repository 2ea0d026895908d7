"""A test exchange: MoldUDP64 lines, a re-request server and a GLIMPSE server. Each handler's host has its own link."""

import heapq
import random
import select
import socket
import struct
import time
from dataclasses import dataclass, field

from .market import History, Market

REQUEST_PORT = 26401
SNAPSHOT_PORT = 26402
USERNAME = "tester"
PASSWORD = "test"
MESSAGE_INTERVAL_SECONDS = 0.0005
HEARTBEAT_INTERVAL_SECONDS = 1.0
MAX_PACKET_MESSAGE_COUNT = 30
RETRANSMISSION_DELAY_SECONDS = 0.004
HEADER = struct.Struct(">10sQH")

Endpoint = tuple[str, int]


@dataclass
class Link:
    """The path of the lines and of the retransmissions to one host."""

    lines: tuple[Endpoint, Endpoint]
    delay_seconds: float = 0.0
    loss_probability: float = 0.0
    last_reply_time: float = 0.0
    queue: list[tuple[float, bytes, Endpoint]] = field(default_factory=list)  # A heap, by the time of the send.


class Exchange:
    def __init__(self, address: str, links: dict[str, Link], midnight_ns: int) -> None:
        """The keys of `links` are the hosts' addresses."""
        self.links = links
        self.history = History()
        self.market = Market(self.history, midnight_ns)
        self.session_name = b"000000002B"
        self.is_trading = False  # Otherwise it sends only heartbeats.
        self.serves_requests = True
        self.reply_interval_seconds = 0.004  # To each host. Makes a rewind last longer than an election.
        self.request_count = 0
        self.snapshot_count = 0
        self.random = random.Random(0)
        self.sent_message_count = 0
        self.send_time = 0.0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, REQUEST_PORT))
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(address))
        self.snapshot_listener = socket.create_server((address, SNAPSHOT_PORT))
        self.snapshot_connections: list[socket.socket] = []

    def start_session(self, name: bytes) -> None:
        self.session_name = name
        self.market = Market(self.history, self.market.midnight_ns)
        self.market.open_session()
        self.sent_message_count = 0
        self.is_trading = True

    def poll_once(self) -> None:
        """Block for at most MESSAGE_INTERVAL_SECONDS."""
        idle_seconds = time.monotonic() - self.send_time
        if self.is_trading:
            for _ in range(min(int(idle_seconds / MESSAGE_INTERVAL_SECONDS), 8)):
                self.market.add_random_message()
        if self.sent_message_count < len(self.market.messages) or idle_seconds >= HEARTBEAT_INTERVAL_SECONDS:
            self.send_next_packet()
        for link in self.links.values():
            while link.queue and link.queue[0][0] + link.delay_seconds <= time.monotonic():
                self.socket.sendto(*heapq.heappop(link.queue)[1:])
        sockets = [self.socket, self.snapshot_listener, *self.snapshot_connections]
        for readable_socket in select.select(sockets, [], [], MESSAGE_INTERVAL_SECONDS)[0]:
            if readable_socket is self.socket:
                self.serve_request()
            elif readable_socket is self.snapshot_listener:
                self.snapshot_connections.append(readable_socket.accept()[0])
            else:
                self.serve_snapshot(readable_socket)

    def encode_packet(self, first_sequence: int, max_count: int) -> bytes:
        index = first_sequence - 1
        messages = self.market.messages[index : index + min(max_count, MAX_PACKET_MESSAGE_COUNT)]
        return HEADER.pack(self.session_name, first_sequence, len(messages)) + encode_blocks(messages)

    def send_packet(self, link: Link, packet: bytes, endpoint: Endpoint, delay_seconds: float = 0) -> None:
        if self.random.random() >= link.loss_probability:
            heapq.heappush(link.queue, (time.monotonic() + delay_seconds, packet, endpoint))

    def send_next_packet(self) -> None:
        packet = self.encode_packet(self.sent_message_count + 1, MAX_PACKET_MESSAGE_COUNT)
        self.sent_message_count += HEADER.unpack_from(packet)[2]
        self.send_time = time.monotonic()
        for link in self.links.values():
            for line in link.lines:
                self.send_packet(link, packet, line)

    def serve_request(self) -> None:
        request, endpoint = self.socket.recvfrom(1500)
        session_name, first_sequence, message_count = HEADER.unpack(request)
        if self.serves_requests and session_name == self.session_name and first_sequence <= self.sent_message_count:
            self.request_count += 1
            packet = self.encode_packet(first_sequence, message_count)
            link, now = self.links[endpoint[0]], time.monotonic()
            delay_seconds = max(RETRANSMISSION_DELAY_SECONDS, link.last_reply_time + self.reply_interval_seconds - now)
            link.last_reply_time = now + delay_seconds
            self.send_packet(link, packet, endpoint, delay_seconds)

    def serve_snapshot(self, connection: socket.socket) -> None:
        credentials = f"{USERNAME:6}{PASSWORD:10}".encode()
        expected_login = encode_blocks([b"L" + credentials + self.session_name + b"%20d" % 1])
        packets = [b"JA"]
        if connection.recv(len(expected_login), socket.MSG_WAITALL) == expected_login:
            packets = [b"A" + self.session_name + b"%20d" % 1]
            packets += [b"S" + message for message in self.market.encode_snapshot()]
            self.snapshot_count += 1
        connection.sendall(encode_blocks(packets))
        connection.close()
        self.snapshot_connections.remove(connection)


def encode_blocks(blocks: list[bytes]) -> bytes:
    """The framing of both MoldUDP64 and SoupBinTCP."""
    return b"".join(struct.pack(">H", len(block)) + block for block in blocks)
