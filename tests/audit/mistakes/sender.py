"""Sends the market through one or more sessions, and records when each true value was sent."""

import argparse
import socket
import time
from collections import deque
from contextlib import suppress

from furlong_scenario.system import MILLISECOND_NS, get_time_ns

from .market import Market, Session

CAPTURE_DATAGRAM_COUNT = 20_000
SNAPSHOT_INTERVAL_NS = 50 * MILLISECOND_NS


class Sender:
    def __init__(self, options: argparse.Namespace) -> None:
        self.market = Market(options.seed)
        self.sessions = [Session(self.market, time.time_ns())]  # The last one is the current one.
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((options.source, 0))
        endpoints = [text.split(":") for text in options.destination]
        self.destinations = [(address, int(port)) for address, port in endpoints]
        self.file = options.record.open("w")
        self.capture: deque[tuple[int, bytes]] = deque(maxlen=CAPTURE_DATAGRAM_COUNT)
        self.line_b_delay_ns = 0
        self.delayed_datagrams: deque[tuple[int, bytes]] = deque()
        self.hold_ns = 0  # Delays both lines.
        self.held_datagrams: deque[tuple[int, int, bytes]] = deque()
        # The current numbering's datagrams, for a handler that rewinds.
        self.rewind_file = options.rewind_file and options.rewind_file.open("ab", buffering=0)
        self.next_snapshot_ns = 0

    def clear_rewind_file(self) -> None:
        if self.rewind_file:
            self.rewind_file.truncate(0)

    def clear_capture(self) -> None:
        self.capture.clear()
        self.clear_rewind_file()

    def change_field(self, symbol: str, field: str) -> None:
        self.market.change_field(symbol, field)
        for session in self.sessions:
            session.add_field(symbol, field)

    def send_datagram(self, line_index: int, datagram: bytes) -> None:
        for destination in self.destinations[line_index::2]:
            with suppress(ConnectionError):
                self.socket.sendto(datagram, destination)

    def send_updates(self) -> None:
        """Writes "START END SYMBOL FIELD VALUE": the value became true between these two times."""
        start_ns = get_time_ns()
        for line_index, datagram in (item for session in self.sessions for item in session.take_datagrams()):
            self.held_datagrams.append((start_ns, line_index, datagram))
        while self.held_datagrams and self.held_datagrams[0][0] + self.hold_ns <= start_ns:
            _, line_index, datagram = self.held_datagrams.popleft()
            self.capture.append((line_index, datagram))
            if line_index == 0:
                if self.rewind_file:
                    self.rewind_file.write(datagram)
                self.send_datagram(0, datagram)
            else:
                self.delayed_datagrams.append((start_ns, datagram))
        while self.delayed_datagrams and self.delayed_datagrams[0][0] + self.line_b_delay_ns <= start_ns:
            self.send_datagram(1, self.delayed_datagrams.popleft()[1])
        end_ns = get_time_ns()
        session = self.sessions[-1]
        has_snapshot = self.rewind_file and session.next_sequence > 1 and not (self.hold_ns or session.is_muted)
        if has_snapshot and end_ns >= self.next_snapshot_ns:
            self.next_snapshot_ns = end_ns + SNAPSHOT_INTERVAL_NS
            self.send_datagram(0, session.encode_snapshot())
        self.file.writelines(f"{start_ns} {end_ns} {change}\n" for change in self.market.unsent_changes)
        self.market.unsent_changes.clear()
