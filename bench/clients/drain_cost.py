#!/usr/bin/python3
"""Prints the nanoseconds that Python's interfaces take for each update of a backlog.

The arguments are those of clients_drain_cost, which writes it. Set PYTHONPATH to build/release/python.
"""

import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import furlong

BUILD_DIRECTORY = Path(os.environ.get("FURLONG_BUILD_DIRECTORY", Path(__file__).resolve().parents[2] / "build/release"))
ROUND_COUNT = 7
# Each reads once, and returns the number of updates.
INTERFACES: dict[str, Callable[[furlong.Subscriber], int]] = {
    "batch": lambda subscriber: len(subscriber.read_batch(0).updates),
    "callback": lambda subscriber: subscriber.poll(on_update=lambda update: None),
    "change_batch": lambda subscriber: int(subscriber.read_changes(0).changes["update_count"].sum()),
}


def main() -> None:
    command = [str(BUILD_DIRECTORY / "bin/clients_drain_cost"), "--write", *sys.argv[1:]]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as writer:
        assert writer.stdin is not None and writer.stdout is not None
        directory = writer.stdout.readline().strip()
        for name, read_updates in INTERFACES.items():
            costs_ns = []
            is_conflating = name == "change_batch"
            with furlong.Subscriber(
                "bench", directory=directory, replay_until_lapped=True, conflate=is_conflating
            ) as subscriber:
                subscriber.poll()
                for _ in range(ROUND_COUNT):
                    writer.stdin.write("\n")
                    remaining_count = update_count = int(writer.stdout.readline())
                    start_ns = time.perf_counter_ns()
                    while remaining_count > 0:
                        remaining_count -= read_updates(subscriber)
                    costs_ns.append((time.perf_counter_ns() - start_ns) / update_count)
            print(f"python_{name}_ns={statistics.median(costs_ns):.1f}", end=" ")
        print()


if __name__ == "__main__":
    main()
