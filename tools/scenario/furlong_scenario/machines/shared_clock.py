"""The feeder's machine serves its clock to the others, as the oracle's clock."""

import socket
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass

from ..system import get_time_ns

# The client's send time, the oracle's time, and the oracle's times at which the trace starts and ends.
MESSAGE = struct.Struct("<qqqq")
REPLY_TIMEOUT_SECONDS = 0.1
MAX_DRIFT = 100e-6


@dataclass(frozen=True)
class ClockReading:
    time_ns: int  # On this machine's clock.
    offset_ns: int  # This machine's clock minus the oracle's.
    error_ns: int  # Half of the round trip.
    start_ns: int
    end_ns: int

    def get_error_ns(self, time_ns: int) -> int:
        return self.error_ns + round(MAX_DRIFT * (time_ns - self.time_ns))


def serve_clock(address: tuple[str, int], start_ns: int, end_ns: int) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(address)
        while True:
            request, client = server.recvfrom(MESSAGE.size)
            if len(request) == MESSAGE.size:
                server.sendto(MESSAGE.pack(MESSAGE.unpack(request)[0], get_time_ns(), start_ns, end_ns), client)


def sample_clock(address: tuple[str, int], count: int, interval_seconds: float) -> Iterator[ClockReading]:
    """Send `count` probes, and yield a reading for each one that is answered."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(REPLY_TIMEOUT_SECONDS)
        for _ in range(count):
            time.sleep(interval_seconds)
            try:
                client.sendto(MESSAGE.pack(get_time_ns(), 0, 0, 0), address)
                send_ns, oracle_ns, start_ns, end_ns = MESSAGE.unpack(client.recv(MESSAGE.size))
            except OSError:
                continue
            half_round_trip_ns = (get_time_ns() - send_ns) // 2
            time_ns = send_ns + half_round_trip_ns
            yield ClockReading(time_ns, time_ns - oracle_ns, half_round_trip_ns, start_ns, end_ns)


def select_best(readings: list[ClockReading]) -> ClockReading:
    return min(readings, key=lambda reading: reading.error_ns)
