"""What the feeder's machine and each host's machine run."""

import argparse
import asyncio
import json
import random
import threading
import time
import tomllib
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from ..processes import FEEDER_FINISHED, Incarnation, Process, Word
from ..system import SECOND_NS, ScenarioError, get_time_ns, get_wall_clock_offset_ns, run_command
from .shared_clock import ClockReading, sample_clock, select_best, serve_clock

SETTLE_NS = 4 * SECOND_NS  # After the last update.
MAX_SYMBOL_COUNT = 4000
MAX_CLOCK_ERROR_NS = SECOND_NS // 200  # A reading with a larger error does not replace the previous one.


def load_config(arguments: argparse.Namespace) -> dict[str, Any]:
    return tomllib.loads(Path(arguments.config).read_text())


def get_clock_address(arguments: argparse.Namespace) -> tuple[str, int]:
    return load_config(arguments)["feed"]["sender_addresses"][0], arguments.clock_port


def make_feeder_command(arguments: argparse.Namespace) -> list[str]:
    return [str(arguments.binary_directory / "furlong_scenario_feeder"), f"--feed={arguments.feed}"]


async def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(0.05)


async def stop_processes(processes: list[Process]) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        await process.wait_for_exit()


def make_udp_options(arguments: argparse.Namespace) -> list[str]:
    config = load_config(arguments)
    ports = [config["feed"][line].rpartition(":")[2] for line in ("line_a", "line_b") if line in config["feed"]]
    publishers = [host for host in config["hosts"] if "publisher" in host.get("roles", [])]
    return [
        f"--stream={config['stream']}",
        f"--source-address={config['feed']['sender_addresses'][0]}",
        f"--mtu={config.get('network', {}).get('mtu', 1500)}",
        f"--min-send-interval-ns={arguments.min_send_interval_ns}",
        f"--idle-sleep-ns={arguments.max_age_ns // 100}",
        *(f"--udp={host['address']}:{port}" for host in publishers for port in ports),
    ]


async def run_feeder(arguments: argparse.Namespace) -> None:
    start_ns: int = get_time_ns() + arguments.start_delay * SECOND_NS
    end_ns: int = start_ns + arguments.duration * SECOND_NS + SETTLE_NS
    threading.Thread(target=serve_clock, args=(get_clock_address(arguments), start_ns, end_ns), daemon=True).start()
    command = make_feeder_command(arguments) + [
        f"--duration-ns={arguments.duration * SECOND_NS}",
        f"--start-time-ns={start_ns}",
        f"--max-age-ns={arguments.max_age_ns}",
        f"--cpu={arguments.cpu}",
    ]
    linked_options = [f"--config={arguments.config}", f"--host={arguments.linked_host}"]
    command += linked_options if arguments.linked_host else make_udp_options(arguments)
    feeder = Process("feeder", arguments.output, lambda item: [*command, f"--record={item.record_path}"], print)
    feeder.start()
    summary = {"wall_clock_offset_ns": get_wall_clock_offset_ns(), "max_age_ns": arguments.max_age_ns}
    summary |= {"start_time_ns": start_ns, "duration_ns": arguments.duration * SECOND_NS}
    (arguments.output / "feeder.json").write_text(json.dumps(summary))
    await wait_until(lambda: feeder.read_word(Word.STATE) == FEEDER_FINISHED or not feeder.is_running)
    await wait_until(lambda: get_time_ns() > end_ns + SETTLE_NS)  # The readers stop while the feed is still alive.
    await stop_processes([feeder])


class HostRun:
    """One boot of a host. Its daemons are restarted when they die; any such death is reported."""

    def __init__(self, arguments: argparse.Namespace, clock: ClockReading) -> None:
        self.arguments = arguments
        self.clock = clock
        self.config = load_config(arguments)
        hosts = [host for host in self.config["hosts"] if host["name"] == arguments.host]
        if not hosts:
            raise ScenarioError(f"host={arguments.host} is not in config={arguments.config}")
        self.segment_directory: str = hosts[0].get("directory", "/dev/shm")
        self.directory: Path = arguments.output / f"{arguments.host}-{time.time_ns()}"
        self.directory.mkdir()
        self.summary: dict[str, Any] = {"host": arguments.host, "clock_error_ns": clock.error_ns, "crashes": []}
        self.summary["feed_delay_ns"] = 0
        self.schedule_option = f"--schedule={self.directory / 'trace.schedule'}"
        describe = ["--describe", self.schedule_option, f"--start-time-ns={clock.start_ns}"]
        self.symbols = json.loads(run_command([*make_feeder_command(arguments), *describe]))["symbols"]

        roles = hosts[0].get("roles", [])
        self.is_publisher = "publisher" in roles and not arguments.linked
        daemon_roles = [] if arguments.linked else ["publisher" if self.is_publisher else "receiver"]
        daemon_roles += ["recovery"] * bool({"publisher", "recovery"} & set(roles))
        self.daemons = [self.make_process(role, partial(self.make_daemon_command, role)) for role in daemon_roles]
        self.readers = [
            self.make_process(f"reader{index}", partial(self.make_reader_command, index))
            for index in range(arguments.readers)
        ]

    def make_process(self, name: str, make_command: Callable[[Incarnation], list[str]]) -> Process:
        return Process(name, self.directory, make_command, self.handle_crash)

    def handle_crash(self, process: Process, exit_status: int) -> None:
        self.summary["crashes"].append(f"{process.name}: exit_status={exit_status}: {process.read_log_tail()}")
        if process in self.daemons:
            asyncio.get_running_loop().call_later(0.1, process.start)

    def make_daemon_command(self, role: str, _: Incarnation) -> list[str]:
        program = str(self.arguments.binary_directory / "furlong")
        return [program, role, str(self.arguments.config), f"--host={self.arguments.host}"]

    def make_reader_command(self, index: int, incarnation: Incarnation) -> list[str]:
        """The first reader subscribes to everything, and each other one to 10 to 4,000 symbols."""
        command = [str(self.arguments.binary_directory / "furlong_scenario_reader"), "--wait=sleep", "--remote"]
        command += [f"--stream={self.config['stream']}", f"--directory={self.segment_directory}"]
        command += [f"--record={incarnation.record_path}", f"--clock-offset-ns={self.clock.offset_ns}"]
        command += [f"--checkpoint-interval-ns={SECOND_NS}", self.schedule_option]
        if index == 0:
            return command
        generator = random.Random(f"{self.arguments.host} {index}")
        count = min(len(self.symbols), round(10 * (MAX_SYMBOL_COUNT / 10) ** generator.random()))
        symbols_path = incarnation.record_path.with_suffix(".symbols")
        symbols_path.write_text("".join(f"{symbol}\n" for symbol in generator.sample(self.symbols, count)))
        return [*command, f"--symbols-file={symbols_path}"]

    def save_summary(self) -> None:
        (self.directory / "host.json").write_text(json.dumps(self.summary))

    async def follow_clock(self) -> None:
        while True:
            self.save_summary()
            # On a publisher's host, frequent probes also bound the delay of the feed, which takes the same path.
            # A stall of that path is understated by as much of it as precedes the next probe.
            count, interval_seconds = (300, 0.001) if self.is_publisher else (8, 0.125)
            samples = sample_clock(get_clock_address(self.arguments), count, interval_seconds)
            readings = await asyncio.to_thread(lambda: list(samples))
            if not readings:
                continue
            if self.is_publisher:
                self.summary["feed_delay_ns"] = max(self.summary["feed_delay_ns"], *(2 * r.error_ns for r in readings))
            reading = select_best(readings)
            if reading.error_ns > max(MAX_CLOCK_ERROR_NS, self.clock.error_ns):
                continue
            self.clock = reading
            self.summary["clock_error_ns"] = max(self.summary["clock_error_ns"], reading.error_ns)
            for reader in self.readers:
                reader.write_word(Word.CLOCK_OFFSET_NS, reading.offset_ns)

    async def execute(self) -> None:
        for process in self.daemons + self.readers:
            process.start()
        follower = asyncio.create_task(self.follow_clock())
        await wait_until(lambda: get_time_ns() - self.clock.offset_ns > self.clock.end_ns)
        follower.cancel()
        await stop_processes(self.readers)
        top = [str(self.arguments.binary_directory / "furlong"), "top", "--json", f"--stream={self.config['stream']}"]
        self.summary["counters"] = json.loads(run_command([*top, f"--directory={self.segment_directory}"]))
        self.summary["is_finished"] = True
        self.save_summary()
        await asyncio.sleep(2)  # Other hosts' readers may still need this host's daemons.
        await stop_processes(self.daemons)


async def run_host(arguments: argparse.Namespace) -> None:
    address = get_clock_address(arguments)
    for _ in range(60):
        if readings := list(sample_clock(address, 8, 0)):
            await HostRun(arguments, select_best(readings)).execute()
            return
    raise ScenarioError(f"the feeder's machine does not answer: clock_address={address}")
