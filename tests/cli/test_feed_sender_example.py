"""What examples/feed_sender.c sends for incomplete and old input."""

import ctypes
import fcntl
import os
import select
import socket
import struct
import subprocess
import time

import pytest

from support.live_feed import QUOTE_KIND, REFRESH_FLAG
from support.loopback_cluster import TIMEOUT_SECONDS

SO_ATTACH_FILTER = 26


@pytest.fixture
def line(cluster):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as line:
        # A classic BPF program that drops heartbeats, which would overflow the buffer.
        program = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x80, 0, 0, 0, 0x25, 0, 1, 40, 6, 0, 0, 2000,
                                                          6, 0, 0, 0))
        line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 4, ctypes.addressof(program)))
        line.bind(("127.0.0.1", cluster.base_port + 10))
        line.settimeout(TIMEOUT_SECONDS)
        yield line


@pytest.fixture
def command(cluster, build_directory):
    return [build_directory / "bin" / "feed_sender", cluster.config_path, "IBM"]


def receive_bids(line):
    updates = struct.iter_unpack("<4xBB10xq16x", line.recv(2000)[40:])
    return [bid // 10**9 for kind, flags, bid in updates if kind == QUOTE_KIND and not flags & REFRESH_FLAG]


def wait_for_bids(line):
    while not (bids := receive_bids(line)):
        pass
    return bids


@pytest.mark.parametrize(
    "queued_input, later_input",
    [(b"1 2\n", b"3 4\n5 6"), (b"7 8\n" * 5 + b"1 2\n", b"3 4\n"), (b"1 2\n", b"#" * 255 + b"5 6\n3 4\n"),
     (b"1 2\n", b"5 1,820\n3 4\r\n")],
    ids=["truncated_line", "backlog_at_start", "long_line", "thousands_separator"],
)
def test_example_sender_sends_only_whole_and_current_lines(line, command, queued_input, later_input):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as input_file:
        os.write(write_descriptor, queued_input)
        with subprocess.Popen(command, stdin=input_file), open(write_descriptor, "wb") as output_file:
            bids = wait_for_bids(line)
            output_file.write(later_input)
        while 3 not in bids or select.select([line], [], [], 0)[0]:
            bids += receive_bids(line)
    assert bids == [1, 3]


def open_tcp_connection():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()).detach(), listener.accept()[0].detach()


def open_one_page_pipe():
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 1)  # The kernel rounds it up to a page.
    return read_descriptor, write_descriptor


@pytest.mark.parametrize("open_channel", [open_tcp_connection, open_one_page_pipe], ids=["tcp", "one_page_pipe"])
def test_example_sender_consumes_a_burst_that_fills_its_input(line, command, open_channel, tmp_path):
    burst_path = tmp_path / "burst.txt"
    burst_path.write_bytes(b"1000.25 1000.755\n" * 60000)  # 17 bytes each, so blocks end inside lines.
    read_descriptor, write_descriptor = open_channel()
    with open(read_descriptor) as input_file, open(write_descriptor, "wb", buffering=0) as output_file:
        output_file.write(b"1 2\n")
        with subprocess.Popen(command, stdin=input_file) as sender:
            try:
                assert wait_for_bids(line) == [1]
                subprocess.run(["dd", f"if={burst_path}", "bs=4096", "status=none"], stdout=output_file, check=True,
                               timeout=TIMEOUT_SECONDS)
                output_file.close()
                assert sender.wait(TIMEOUT_SECONDS) == 0
            finally:
                sender.kill()


@pytest.mark.parametrize(
    "open_channel",
    [os.pipe, pytest.param(
        lambda: [end.detach() for end in socket.socketpair()],
        marks=pytest.mark.xfail(reason="example-sender-restart-inside-line", raises=AssertionError))],
    ids=["pipe", "socket"],
)
def test_example_sender_that_restarts_inside_a_line_sends_the_whole_line(line, command, open_channel):
    read_descriptor, write_descriptor = open_channel()
    with open(read_descriptor) as input_file, open(write_descriptor, "wb", buffering=0) as output_file:
        output_file.write(b"1 2\n")
        with subprocess.Popen(command, stdin=input_file) as sender:
            try:
                assert wait_for_bids(line) == [1]
                output_file.write(b"18")
                # For a sender that would consume it. A correct one has no visible reaction.
                deadline = time.monotonic() + (0.2 if open_channel is os.pipe else TIMEOUT_SECONDS)
                while select.select([input_file], [], [], 0)[0] and time.monotonic() < deadline:
                    time.sleep(0.01)
            finally:
                sender.kill()
        output_file.write(b"2 183\n")
        with subprocess.Popen(command, stdin=input_file), output_file:
            assert wait_for_bids(line) == [182]
