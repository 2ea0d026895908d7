#!/usr/bin/python3
"""Measures whether the C and Python clients keep up with a publisher, and their latency from the scheduled time.

Build first with scripts/build --tests --benchmarks. Exits with 1 if an update is wrong, or missing without a gap.
"""

import argparse
import contextlib
import itertools
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import numpy as np

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = Path(os.environ.get("FURLONG_BUILD_DIRECTORY", SCRIPT_DIRECTORY.parent.parent / "build/release"))
INSTRUMENT_COUNT = 40_000  # As in instruments.hpp.
TOP_CPU = max(os.sched_getaffinity(0))  # The others do not use it, so that top never preempts them.
PYTHON_READER = [sys.executable, str(SCRIPT_DIRECTORY / "python_reader.py")]
CPP_READER = str(BUILD_DIRECTORY / "bin/clients_cpp_reader")
C_READER = str(BUILD_DIRECTORY / "bin/clients_c_reader")
# Their latency is that of an addition to the subscription, so they cannot subscribe to every instrument.
SUBSCRIBING_COMMANDS = {
    "cpp-subscribe": [CPP_READER, "subscribe"],
    "cpp-prefix": [CPP_READER, "prefix"],
    "c-subscribe": [C_READER, "subscribe"],
    "python-subscribe": [*PYTHON_READER, "subscribe", "spin"],
}
READER_COMMANDS = {
    "cpp": [CPP_READER, "update"],
    "c": [C_READER, "update"],
    "python-batch": [*PYTHON_READER, "batch", "spin"],
    "python-batch-sleep": [*PYTHON_READER, "batch", "sleep"],
    "python-callback": [*PYTHON_READER, "callback", "spin"],
    "cpp-change": [CPP_READER, "change"],
    "c-change": [C_READER, "change"],
    "python-change": [*PYTHON_READER, "change", "spin"],
    "python-change-batch": [*PYTHON_READER, "change-batch", "spin"],
    **SUBSCRIBING_COMMANDS,
}
OPENING_SIZE = 1 + 2 * INSTRUMENT_COUNT  # The session's initial feed gap, the definitions and the statuses.
CONFIG_TEMPLATE = """
stream = "clients"
[network]
transport = "unicast"
[feed]
age_from = "arrival"
[[hosts]]
name = "local"
address = "127.74.0.1"
roles = ["publisher"]
directory = "{directory}"
"""


def select_symbols(symbol_count: int) -> list[str]:
    """Evenly spaced popularity ranks from the tenth. Empty means every instrument."""
    if symbol_count == INSTRUMENT_COUNT:
        return []
    return [str((9 + index * INSTRUMENT_COUNT // symbol_count) % INSTRUMENT_COUNT) for index in range(symbol_count)]


def read_until(process: subprocess.Popen[bytes], expected_line: bytes) -> IO[bytes]:
    if process.stdout is None or not any(line == expected_line for line in process.stdout):
        sys.exit(f"process {process.pid} exited before printing {expected_line!r}")
    return process.stdout


@contextlib.contextmanager
def run_top(directory: str) -> Iterator[None]:
    """Runs `furlong top` at its shortest interval."""
    command = [str(BUILD_DIRECTORY / "bin/furlong"), "top", "--directory", directory, "--interval", "10ms"]
    with subprocess.Popen(["taskset", "--cpu-list", str(TOP_CPU), *command], stdout=subprocess.DEVNULL) as top:
        try:
            time.sleep(0.2)  # Its start is not part of the measurement.
            yield
            if top.poll() is not None:
                sys.exit(f"furlong top exited with status {top.returncode}")
        finally:
            top.terminate()


def run_processes(
    reader_name: str, symbols: list[str], rate: float, seconds: float, has_top: bool
) -> tuple[int, list[int]]:
    """Returns the number of updates that the reader should get, and the numbers that it printed."""
    update_count = int(rate * seconds)
    environment = {**os.environ, "PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    timeout = ["timeout", str(10 * seconds + 30)]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        config_path = Path(directory, "cluster.toml")
        config_path.write_text(CONFIG_TEMPLATE.format(directory=directory))
        writer_arguments = [BUILD_DIRECTORY / "bin/clients_writer", config_path, rate, update_count, *symbols]
        reader_arguments = [*READER_COMMANDS[reader_name], directory, OPENING_SIZE + update_count, *symbols]
        pipe = subprocess.PIPE
        with subprocess.Popen([*timeout, *map(str, writer_arguments)], stdin=pipe, stdout=pipe) as writer:
            read_until(writer, b"defined\n")
            with subprocess.Popen([*timeout, *map(str, reader_arguments)], stdout=pipe, env=environment) as reader:
                reader_output = read_until(reader, b"live\n")
                with run_top(directory) if has_top else contextlib.nullcontext():
                    expected_count = int(re.findall(rb"subscribed_count=(\d+)", writer.communicate()[0])[0])
                return expected_count, [int(word) for word in reader_output.read().split()]


def measure_reader(reader_name: str, symbol_count: int, rate: float, seconds: float, has_top: bool) -> bool:
    expected_count, numbers = run_processes(reader_name, select_symbols(symbol_count), rate, seconds, has_top)
    update_count, wrong_count, gap_count, *latencies_ns = numbers
    percentiles = " ".join(f"{value / 1000:9.1f}" for value in np.percentile(latencies_ns or [0], [50, 90, 99]))
    print(
        f"{reader_name:19} {symbol_count:7} {rate:11,.0f} {update_count / seconds:11,.0f} "
        f"{expected_count - update_count:9} {gap_count:4} {wrong_count:5} {percentiles}",
        flush=True,
    )
    return wrong_count == 0 and (update_count == expected_count or (update_count < expected_count and gap_count > 0))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", nargs="+", choices=READER_COMMANDS, default=list(READER_COMMANDS))
    parser.add_argument("--symbol-counts", nargs="+", type=int, default=[10, 1000, INSTRUMENT_COUNT])
    parser.add_argument("--rates", nargs="+", type=float, default=[10e6], help="published updates per second")
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--top", action="store_true", help="run `furlong top` beside the reader")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {TOP_CPU} or {TOP_CPU})
    print("reader              symbols published/s delivered/s   missing gaps wrong    p50_us    p90_us    p99_us")
    cases = itertools.product(arguments.readers, arguments.symbol_counts, arguments.rates)
    results = [
        measure_reader(name, count, rate, arguments.seconds, arguments.top)
        for name, count, rate in cases
        if name not in SUBSCRIBING_COMMANDS or count != INSTRUMENT_COUNT
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
