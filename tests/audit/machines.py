"""One machine's part of an audit on separate machines, whose faults and episodes.jsonl come from outside."""

import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

from .plan import FEED_PORTS, FEEDER_NAME, Plan, get_time_ns

CLOCK_PORT = FEED_PORTS[1] + 1
MAX_ROUND_TRIP_NS = 8_000_000  # An offset's error is at most half of its probe's round trip.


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


def run_machine(host_name: str, binary_directory: Path, directory: Path) -> None:
    """Runs the processes of host_name, or the feeder for "feed", until SIGTERM."""
    plan = Plan.load(directory)
    if host_name == "feed":
        names = [FEEDER_NAME]
        threading.Thread(target=serve_clock, args=[plan.feed_address], daemon=True).start()
        # Converts the wall clock times of outside faults.
        (directory / "feed.wall_clock_offset").write_text(f"{time.time_ns() - get_time_ns()}\n")
    else:
        names = plan.find_host(host_name).list_daemon_names() + plan.find_host(host_name).list_reader_names()
        arguments = [plan.feed_address, directory / f"{host_name}.clock"]
        threading.Thread(target=record_clock_offsets, args=arguments, daemon=True).start()
    processes = []
    signal.signal(signal.SIGTERM, lambda *_: [process.terminate() for process in processes])
    for name in names:
        with (directory / f"{name}.log").open("a") as log:
            processes.append(subprocess.Popen(plan.make_command(name, binary_directory, directory), stdout=log,
                                              stderr=log))
    for name, process in zip(names, processes):
        print(f"{name} exit_status={process.wait()}", flush=True)
