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

from support.envelope import HEADER_SIZE
from support.live_feed import QUOTE_KIND, REFRESH_FLAG
from support.loopback_cluster import TIMEOUT_SECONDS

SO_ATTACH_FILTER = 26
UPDATES_OFFSET = HEADER_SIZE + 40


@pytest.fixture
def line(cluster):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as line:
        # A classic BPF program that drops heartbeats, which would overflow the buffer. It counts the UDP header.
        program = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x80, 0, 0, 0, 0x25, 0, 1, UPDATES_OFFSET + 8,
                                                          6, 0, 0, 2000, 6, 0, 0, 0))
        line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 4, ctypes.addressof(program)))
        line.bind(("127.0.0.1", cluster.base_port + 10))
        line.settimeout(TIMEOUT_SECONDS)
        yield line


@pytest.fixture
def command(cluster, build_directory):
    return [build_directory / "bin" / "feed_sender", cluster.config_path, "IBM"]


def decode_compact_row(rows, control, layout):
    """Returns the row's size, kind, flags and price, as docs/wire-format.md describes them."""
    bits = int.from_bytes(rows, "little")
    bit_count = 6 * (control >> 6)
    attributes = bits % 2**bit_count
    for name, control_bit, offset in [("origin", 0, 0), ("price", 2, 8), ("time", 1, 4), ("spread", 3, 12),
                                      ("id", 7, 20), ("bid_size", 4, 16), ("ask_size", 5, 16)]:
        is_wide = control >> control_bit & 1
        width, exponents = layout[offset + 2 * is_wide:][:2]
        if name == "price":
            value = (bits >> bit_count) % 2**width - is_wide * (2**width // 2)
            price = value * 2**(exponents % 16) * 5**(exponents // 16)
        bit_count += width
    return (bit_count + 7) // 8, QUOTE_KIND + (attributes & 1), REFRESH_FLAG * (attributes >> 2 & 1), price


def decode_extended_row(rows, control):
    offset, values = 3, []
    for index in range(4):
        size = int.from_bytes(rows[:3], "little") >> 4 * index & 15
        values.append(int.from_bytes(rows[offset:][:size], "little"))
        offset += size
    return control & 127, values[2] >> 32 & 255, values[2] >> 40 & 255, values[3]


def receive_bids(line, price_unit=10**9):
    datagram = line.recv(2000)
    update_count, = struct.unpack_from("<I", datagram, HEADER_SIZE + 24)
    rows, layout, bids = datagram[UPDATES_OFFSET:], datagram[-24:], []
    for control in datagram[-24 - update_count:-24]:
        size, kind, flags, price = (
            decode_extended_row(rows, control) if control >> 7 else decode_compact_row(rows, control, layout))
        rows = rows[size:]
        if kind == QUOTE_KIND and not flags & REFRESH_FLAG:
            bids.append(price // price_unit)
    return bids


def wait_for_bids(line, price_unit=10**9):
    while not (bids := receive_bids(line, price_unit)):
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


@pytest.mark.parametrize(
    "text, expected_bid", [(b"1.08345", 1_083_450_000), (b"123456789.123456789", 123456789123456789)])
def test_example_sender_rounds_no_price(line, command, text, expected_bid):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as input_file:
        os.write(write_descriptor, b"1 2\n")
        with subprocess.Popen(command, stdin=input_file), open(write_descriptor, "wb", buffering=0) as output_file:
            assert wait_for_bids(line) == [1]
            output_file.write(b"1.0000000001 2\n%s %s\n" % (text, text))
            assert wait_for_bids(line, price_unit=1) == [expected_bid]


def test_example_sender_refuses_an_input_that_is_no_pipe(command):
    reading_end, writing_end = socket.socketpair()
    with reading_end, writing_end, open(__file__) as file:
        for input_file in (reading_end, file):
            result = subprocess.run(command, stdin=input_file, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            assert (result.returncode, "must be a pipe" in result.stderr) == (2, True)


def test_example_sender_consumes_a_burst_that_fills_its_input(line, command, tmp_path):
    burst_path = tmp_path / "burst.txt"
    burst_path.write_bytes(b"1000.25 1000.755\n" * 60000)  # 17 bytes each, so blocks end inside lines.
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 1)  # The kernel rounds it up to a page.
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
    "line_start, line_end", [(b"18", b"2 183\n"), (b"#" * 765, b"5 6\n")], ids=["valid_line", "long_line"])
def test_example_sender_that_restarts_inside_a_line_sends_no_part_of_it(line, command, line_start, line_end):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor) as input_file, open(write_descriptor, "wb", buffering=0) as output_file:
        output_file.write(b"1 2\n")
        with subprocess.Popen(command, stdin=input_file) as sender:
            try:
                assert wait_for_bids(line) == [1]
                output_file.write(line_start)
                # For a sender that would consume it. A correct one has no visible reaction.
                deadline = time.monotonic() + 0.2
                while select.select([input_file], [], [], 0)[0] and time.monotonic() < deadline:
                    time.sleep(0.01)
            finally:
                sender.kill()
        output_file.write(line_end)
        with subprocess.Popen(command, stdin=input_file, stderr=subprocess.PIPE) as sender, output_file:
            if line_start.startswith(b"#"):
                assert select.select([sender.stderr], [], [], TIMEOUT_SECONDS)[0], "the rest of the line is invalid"
                output_file.write(b"182 183\n")
            assert wait_for_bids(line) == [182]
