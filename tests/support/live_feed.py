"""A sender of the live feed that is written from docs/feeds.md alone, and can break its rules."""

import heapq
import itertools
import socket
import struct
import time

from support.envelope import HEADER_SIZE, TEST_KEY, EnvelopeWriter

QUOTE_KIND, STATUS_KIND, DEFINITION_KIND = 1, 3, 4
END_OF_EVENT_FLAG, REFRESH_FLAG = 1, 2
TRADING_STATUS = 3
RECORDS_TYPE, CLOCK_REPLY_TYPE = 64, 67
MAX_UPDATE_COUNT = 34  # At an MTU of 1500.


class FeedWriter(EnvelopeWriter):
    def encode_datagram(
        self, start_ns: int, sequence: int, feed_time_ns: int, updates: list[bytes], message_type: int = RECORDS_TYPE
    ) -> bytes:
        body = struct.pack("<qQqI12x", start_ns, sequence, feed_time_ns, len(updates))
        return self.seal_datagram(message_type, body, b"".join(updates))

    def encode_clock_reply(self, probe: bytes, start_ns: int, source_time_ns: int) -> bytes:
        body = probe[HEADER_SIZE : HEADER_SIZE + 16] + struct.pack("<qq", start_ns, source_time_ns)
        return self.seal_datagram(CLOCK_REPLY_TYPE, body)


def encode_instrument(symbol: str, bid_price: int) -> list[bytes]:
    """A refreshed definition and status of instrument id 0, and a new quote."""
    fields = [
        (DEFINITION_KIND, REFRESH_FLAG, symbol.encode()),
        (STATUS_KIND, REFRESH_FLAG, bytes([TRADING_STATUS])),
        (QUOTE_KIND, END_OF_EVENT_FLAG, struct.pack("<qqII", bid_price, bid_price + 1, 1, 1)),
    ]
    return [struct.pack("<IBBHq24s", 0, kind, flags, 0, 0, payload) for kind, flags, payload in fields]


class FeedLines:
    """Lines A and B to the publishers on loopback. Each keeps its datagrams in order."""

    def __init__(self, addresses: list[str], ports: list[int]) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.addresses = addresses
        self.ports = ports
        self.delays_ns: list[int | None] = [0, 0]  # None: the line loses every datagram.
        self.last_due_times_ns = [0, 0]
        self.queue: list[tuple[int, int, int, bytes]] = []
        self.serial_numbers = itertools.count()

    def send_datagram(self, datagram: bytes) -> None:
        for index, delay_ns in enumerate(self.delays_ns):
            if delay_ns is not None:
                due_time_ns = max(self.last_due_times_ns[index], time.monotonic_ns() + delay_ns)
                self.last_due_times_ns[index] = due_time_ns
                heapq.heappush(self.queue, (due_time_ns, next(self.serial_numbers), self.ports[index], datagram))
        for _ in range(8):  # A backlog drains gradually, and does not overflow the receive buffers.
            if self.queue and self.queue[0][0] <= time.monotonic_ns():
                _, _, port, due_datagram = heapq.heappop(self.queue)
                for address in self.addresses:
                    self.socket.sendto(due_datagram, (address, port))


class FeedSession:
    def __init__(self, lines: FeedLines, start_ns: int | None = None, key: bytes | None = TEST_KEY) -> None:
        self.writer = FeedWriter("demo", key)
        self.lines = lines
        self.start_ns = time.time_ns() if start_ns is None else start_ns
        self.next_sequence = 1
        self.clock_error_ns = 0
        self.feed_time_ns = self.start_ns

    def send_updates(self, updates: list[bytes]) -> None:
        self.feed_time_ns = max(self.feed_time_ns, time.time_ns() + self.clock_error_ns)
        datagram = self.writer.encode_datagram(self.start_ns, self.next_sequence, self.feed_time_ns, updates)
        self.lines.send_datagram(datagram)
        self.next_sequence += len(updates)
