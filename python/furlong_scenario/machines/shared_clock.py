"""The feeder's machine lends its clock to the others, as the oracle's clock."""

import asyncio
import socket
import struct
from dataclasses import dataclass

from ..system import get_time_ns

# The client's send time, the oracle's time, and the oracle's time at which the run ends.
MESSAGE = struct.Struct("<qqq")
SAMPLE_COUNT = 8
REPLY_TIMEOUT_SECONDS = 0.1


@dataclass(frozen=True)
class ClockReading:
    offset_ns: int  # This machine's clock minus the oracle's.
    error_ns: int
    end_ns: int


async def serve_clock(address: tuple[str, int], end_ns: int) -> None:
    loop = asyncio.get_running_loop()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(address)
        server.setblocking(False)
        while True:
            request, client = await loop.sock_recvfrom(server, MESSAGE.size)
            if len(request) == MESSAGE.size:
                await loop.sock_sendto(server, MESSAGE.pack(MESSAGE.unpack(request)[0], get_time_ns(), end_ns), client)


def read_clock(address: tuple[str, int]) -> ClockReading | None:
    """Return the sample with the shortest round trip, or None if the server does not answer."""
    readings = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(REPLY_TIMEOUT_SECONDS)
        for _ in range(SAMPLE_COUNT):
            try:
                client.sendto(MESSAGE.pack(get_time_ns(), 0, 0), address)
                send_ns, oracle_ns, end_ns = MESSAGE.unpack(client.recv(MESSAGE.size))
            except OSError:
                continue
            half_round_trip_ns = (get_time_ns() - send_ns) // 2
            readings.append(ClockReading(send_ns + half_round_trip_ns - oracle_ns, half_round_trip_ns, end_ns))
    return min(readings, key=lambda reading: reading.error_ns, default=None)
