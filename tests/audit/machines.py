"""One machine's part of an audit on separate machines, whose faults and episodes.jsonl come from outside."""

import bisect
import itertools
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

from .plan import BOOT_ID_PATH, FEED_PORTS, FEEDER_NAME, MILLISECOND_NS, Plan, get_time_ns

CLOCK_PORT = FEED_PORTS[1] + 1
MAX_ROUND_TRIP_NS = 8_000_000  # An offset's error is at most half of its probe's round trip.
ECHO_INTERVAL_S = 0.002
MAX_ECHO_DELAY_NS = 80 * MILLISECOND_NS  # A longer one is a fault, such as a paused feeder, and excuses no age.
ALLOWED_PATH_DELAY_NS = 5 * MILLISECOND_NS  # This much is part of the profile's age_allowance_ns.
ECHO_REQUEST, ECHO_FORMAT = 8, struct.Struct("!BBHHHq")
FEED_RECORD_FORMAT = struct.Struct("QQq")  # FeedRecord of records.hpp.


def serve_clock(address: str) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind((address, CLOCK_PORT))
        while True:
            request, source = server.recvfrom(8)
            server.sendto(request + struct.pack("q", get_time_ns()), source)


def record_clock_offsets(feed_address: str, clock_path: Path) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client, clock_path.open("a", buffering=1) as file:
        client.settimeout(0.1)
        while True:
            client.sendto(struct.pack("q", get_time_ns()), (feed_address, CLOCK_PORT))
            try:
                send_ns, feed_ns = struct.unpack("qq", client.recv(16))
            except TimeoutError:
                continue
            if (receive_ns := get_time_ns()) - send_ns <= MAX_ROUND_TRIP_NS:
                print(receive_ns, (send_ns + receive_ns) // 2 - feed_ns, file=file)
                time.sleep(5)


def make_echo_request(send_ns: int) -> bytes:
    word_sum = sum(struct.unpack("!8H", ECHO_FORMAT.pack(ECHO_REQUEST, 0, 0, 0, 0, send_ns)))
    return ECHO_FORMAT.pack(ECHO_REQUEST, 0, 0xFFFF - word_sum % 0xFFFF, 0, 0, send_ns)


def record_path_delays(publisher_address: str, delays_path: Path) -> None:
    """Writes "START END ARRIVAL": what the feeder sent in [START, END] had reached the publisher's host by ARRIVAL.

    ICMP echoes are answered by the kernel, so that a paused publisher does not look like a slow path.
    """
    def send_requests() -> None:
        while True:
            client.send(make_echo_request(get_time_ns()))
            time.sleep(ECHO_INTERVAL_S)

    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as client:
        client.connect((publisher_address, 0))
        threading.Thread(target=send_requests, daemon=True).start()
        previous_send_ns = 0
        while True:
            try:
                message_type, *_, send_ns = ECHO_FORMAT.unpack(client.recv(1500)[-ECHO_FORMAT.size:])
            except ConnectionRefusedError:  # The feed's datagrams found no socket.
                continue
            if message_type != 0:
                continue
            if ALLOWED_PATH_DELAY_NS < (receive_ns := get_time_ns()) - previous_send_ns <= MAX_ECHO_DELAY_NS:
                with delays_path.open("a") as file:
                    print(previous_send_ns, send_ns, receive_ns, file=file)
            previous_send_ns = send_ns


def write_arrival_record(directory: Path) -> None:
    """P6 counts from the arrival at the publisher's host: feed.arrived is feed.sent with the measured delays."""
    data = (directory / "feed.sent").read_bytes()
    entries = list(FEED_RECORD_FORMAT.iter_unpack(data[:len(data) - len(data) % FEED_RECORD_FORMAT.size]))
    send_times_ns = [entry[2] for entry in entries]
    for line in (directory / "feed.delays").read_text().splitlines():
        start_ns, end_ns, arrival_ns = map(int, line.split())
        for index in range(bisect.bisect_left(send_times_ns, start_ns), bisect.bisect_right(send_times_ns, end_ns)):
            entries[index] = (*entries[index][:2], max(entries[index][2], arrival_ns - ALLOWED_PATH_DELAY_NS))
    (directory / "feed.arrived").write_bytes(b"".join(itertools.starmap(FEED_RECORD_FORMAT.pack, entries)))


def run_machine(host_name: str, binary_directory: Path, directory: Path) -> None:
    """Runs the processes of host_name, or the feeder for "feed", until SIGTERM."""
    plan = Plan.load(directory)
    boot_id = Path(BOOT_ID_PATH).read_text()[:8]
    if host_name == "feed":
        names = [FEEDER_NAME]
        threading.Thread(target=serve_clock, args=[plan.feed_address], daemon=True).start()
        (directory / "feed.delays").touch()
        for host in plan.list_hosts("publisher"):
            threading.Thread(target=record_path_delays, args=[host.address, directory / "feed.delays"],
                             daemon=True).start()
        # Converts the Unix times of episodes.jsonl.
        (directory / "feed.wall_clock_offset").write_text(f"{time.time_ns() - get_time_ns()}\n")
    else:
        names = plan.find_host(host_name).list_daemon_names() + plan.find_host(host_name).list_reader_names()
        arguments = [plan.feed_address, directory / f"{host_name}.{boot_id}.clock"]
        threading.Thread(target=record_clock_offsets, args=arguments, daemon=True).start()
    processes = []
    signal.signal(signal.SIGTERM, lambda *_: [process.terminate() for process in processes])
    for name in names:
        with (directory / f"{name}.log").open("a") as log:
            command = plan.make_command(name, binary_directory, directory, boot_id)
            processes.append(subprocess.Popen(command, stdout=log, stderr=log))
    for name, process in zip(names, processes):
        print(f"{name} exit_status={process.wait()}", flush=True)
