"""What the feeder's machine and each host's machine run."""

import asyncio
import json
import statistics
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from ..configuration import Config, get_mtu, make_subscriber_options
from ..keys import make_feeder_key_options
from ..placement import Placement, choose_nice_increment
from ..processes import FEEDER_FINISHED, Incarnation, Process, Word
from ..scenario import ReaderGroup
from ..system import SECOND_NS, ScenarioError, get_time_ns, get_wall_clock_offset_ns, run_command
from ..topology import get_site_max_age_ns
from .shared_clock import ClockReading, sample_clock, select_best, serve_clock
from .usage import Usage, get_rates, read_traffic, read_usage

SETTLE_NS = 4 * SECOND_NS  # After the last update.
# A further reader on each host, which shows when updates reach the ring, because it hardly sleeps.
OBSERVER_NAME = "observer"
OBSERVER = ReaderGroup.parse_obj({"wait": "sleep", "sleep_interval": "200us", "min_symbols": 400, "max_symbols": 400})


@dataclass(frozen=True)
class MachineOptions:
    binary_directory: Path
    config_path: Path
    output_directory: Path
    trace_options: Sequence[str]  # The feeder's options that select its feed file and how that is repeated.
    clock_port: int

    @cached_property
    def config(self) -> Config:
        return tomllib.loads(self.config_path.read_text())

    @property
    def clock_address(self) -> tuple[str, int]:
        return self.config["feed"]["sender_addresses"][0], self.clock_port

    def make_feeder_command(self) -> list[str]:
        return [str(self.binary_directory / "furlong_scenario_feeder"), *self.trace_options]


@dataclass(frozen=True)
class FeedPlan:
    duration_ns: int
    start_delay_seconds: int
    max_age_ns: int
    min_send_interval_ns: int
    linked_host: str | None = None
    cpu: int = -1


@dataclass(frozen=True)
class HostPlan:
    name: str
    readers: Sequence[ReaderGroup]
    seed: int = 1
    is_linked: bool = False


def find_interface_name(address: str) -> str | None:
    interfaces = json.loads(run_command(["ip", "-json", "address", "show", "to", address]))
    return next((str(interface["ifname"]) for interface in interfaces if "ifname" in interface), None)


async def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(0.05)


async def stop_processes(processes: list[Process]) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        await process.wait_for_exit()


async def measure_usage(processes: Sequence[Process], address: str, start_ns: int, end_ns: int) -> Usage:
    """Return the rates between two times of this machine's clock."""
    interface_name = find_interface_name(address) or "lo"
    samples = []
    for time_ns in (start_ns, end_ns):
        await asyncio.sleep(max((time_ns - get_time_ns()) / SECOND_NS, 0.1))
        roles = {
            process.process_id: "reader" if process.name.startswith(("reader", OBSERVER_NAME)) else process.name
            for process in processes
            if process.process_id
        }
        samples.append(read_usage(roles) | read_traffic(interface_name))
    return get_rates(*samples)


def make_udp_options(config: Config, plan: FeedPlan) -> list[str]:
    ports = [config["feed"][line].rpartition(":")[2] for line in ("line_a", "line_b") if line in config["feed"]]
    publishers = [host for host in config["hosts"] if "publisher" in host.get("roles", [])]
    return [
        f"--stream={config['stream']}",
        f"--source-address={config['feed']['sender_addresses'][0]}",
        f"--mtu={get_mtu(config)}",
        *make_feeder_key_options(config),
        "--answer-clock-probes",
        f"--min-send-interval-ns={plan.min_send_interval_ns}",
        f"--idle-sleep-ns={plan.min_send_interval_ns or plan.max_age_ns // 100}",
        *(f"--udp={host['address']}:{port}" for host in publishers for port in ports),
    ]


async def run_feeder(options: MachineOptions, plan: FeedPlan) -> None:
    start_ns = get_time_ns() + plan.start_delay_seconds * SECOND_NS
    end_ns = start_ns + plan.duration_ns
    threading.Thread(target=serve_clock, args=(options.clock_address, start_ns, end_ns), daemon=True).start()
    command = options.make_feeder_command()
    command += [f"--start-time-ns={start_ns}", f"--max-age-ns={plan.max_age_ns}", f"--cpu={plan.cpu}"]
    linked_options = [f"--config={options.config_path}", f"--host={plan.linked_host}"]
    command += linked_options if plan.linked_host else make_udp_options(options.config, plan)
    feeder = Process("feeder", options.output_directory, lambda item: [*command, f"--record={item.record_path}"], print)
    feeder.start()
    summary = {
        "wall_clock_offset_ns": get_wall_clock_offset_ns(),
        "max_age_ns": plan.max_age_ns,
        "start_time_ns": start_ns,
        "duration_ns": plan.duration_ns,
        "hosts": [host["name"] for host in options.config["hosts"]],
        "usage": await measure_usage([feeder], options.clock_address[0], start_ns, end_ns),
    }
    (options.output_directory / "feeder.json").write_text(json.dumps(summary))
    await wait_until(lambda: feeder.read_word(Word.STATE) == FEEDER_FINISHED or not feeder.is_running)
    await wait_until(lambda: get_time_ns() > end_ns + SETTLE_NS * 3 // 2)  # The readers stop while the feed is alive.
    await stop_processes([feeder])


class HostRun:
    """One boot of a host. Its daemons are restarted when they die; any such death is reported."""

    def __init__(self, options: MachineOptions, plan: HostPlan, clock: ClockReading, schedule_path: Path) -> None:
        self.options = options
        self.plan = plan
        self.clock = clock
        self.schedule_path = schedule_path
        hosts = [host for host in options.config["hosts"] if host["name"] == plan.name]
        if not hosts:
            raise ScenarioError(f"host={plan.name} is not in config={options.config_path}")
        self.address: str = hosts[0]["address"]
        self.segment_options = [f"--stream={options.config['stream']}"]
        self.segment_options.append(f"--directory={hosts[0].get('directory', '/dev/shm')}")
        self.directory = options.output_directory / f"{plan.name}-{time.time_ns()}"
        self.directory.mkdir()
        self.summary: dict[str, Any] = {"host": plan.name, "clock_error_ns": clock.error_ns, "feed_delay_ns": 0}
        self.summary |= {"crashes": [], "idle_round_trip_ns": 2 * clock.error_ns}
        self.summary["max_age_ns"] = get_site_max_age_ns(options.config, hosts[0].get("site"))
        home_site = next(host.get("site") for host in options.config["hosts"] if "publisher" in host.get("roles", []))
        self.summary["is_at_remote_site"] = hosts[0].get("site") != home_site
        self.idle_round_trips_ns: list[int] = []
        describe = ["--describe", f"--schedule={schedule_path}", f"--start-time-ns={clock.start_ns}"]
        self.symbols = json.loads(run_command([*options.make_feeder_command(), *describe]))["symbols"]

        roles = hosts[0].get("roles", [])
        self.is_publisher = "publisher" in roles and not plan.is_linked
        daemon_roles = [] if plan.is_linked else ["publisher" if self.is_publisher else "receiver"]
        daemon_roles += ["recovery"] * bool({"publisher", "recovery", "gateway"} & set(roles))
        self.daemons = [self.make_process(role, partial(self.make_daemon_command, role)) for role in daemon_roles]
        groups = [group for group in plan.readers for _ in range(group.count)]
        self.readers = [
            self.make_process(f"reader{index}", partial(self.make_reader_command, group), choose_nice_increment(group))
            for index, group in enumerate(groups)
        ]
        self.readers.append(self.make_process(OBSERVER_NAME, partial(self.make_reader_command, OBSERVER)))

    def make_process(
        self, name: str, make_command: Callable[[Incarnation], list[str]], nice_increment: int = 0
    ) -> Process:
        return Process(name, self.directory, make_command, self.handle_crash, Placement(nice_increment=nice_increment))

    def handle_crash(self, process: Process, exit_status: int) -> None:
        self.summary["crashes"].append(f"{process.name}: exit_status={exit_status}: {process.read_log_tail()}")
        if process in self.daemons:
            asyncio.get_running_loop().call_later(0.1, process.start)

    def get_program(self, name: str) -> str:
        return str(self.options.binary_directory / name)

    def make_daemon_command(self, role: str, _: Incarnation) -> list[str]:
        return [self.get_program("furlong"), role, str(self.options.config_path), f"--host={self.plan.name}"]

    def make_reader_command(self, reader: ReaderGroup, incarnation: Incarnation) -> list[str]:
        command = [self.get_program("furlong_scenario_reader"), *self.segment_options, "--remote"]
        command += [f"--record={incarnation.record_path}", f"--clock-offset-ns={self.clock.offset_ns}"]
        command += [f"--checkpoint-interval-ns={SECOND_NS}", f"--schedule={self.schedule_path}"]
        seed = f"{self.plan.seed} {self.plan.name}/{incarnation.name}"
        symbols_path = incarnation.record_path.with_suffix(".symbols")
        return command + make_subscriber_options(reader, self.symbols, seed, symbols_path)

    def save_summary(self) -> None:
        (self.directory / "host.json").write_text(json.dumps(self.summary))

    def apply_readings(self, readings: list[ClockReading]) -> None:
        if self.is_publisher:
            self.summary["feed_delay_ns"] = max(self.summary["feed_delay_ns"], *(2 * r.error_ns for r in readings))
        self.idle_round_trips_ns += [2 * r.error_ns for r in readings if r.time_ns - r.offset_ns < r.start_ns]
        if self.idle_round_trips_ns:
            self.summary["idle_round_trip_ns"] = statistics.median_high(self.idle_round_trips_ns)
        error_ns = self.clock.get_error_ns(get_time_ns())
        self.summary["clock_error_ns"] = max(self.summary["clock_error_ns"], error_ns)
        reading = select_best(readings)
        if reading.error_ns < error_ns or abs(reading.offset_ns - self.clock.offset_ns) > reading.error_ns + error_ns:
            self.clock = reading
        for reader in self.readers:
            reader.write_word(Word.CLOCK_OFFSET_NS, self.clock.offset_ns)

    async def follow_clock(self) -> None:
        while True:
            self.save_summary()
            # On a publisher's host, frequent probes also bound the delay of the feed, which takes the same path.
            # A stall of that path is understated by as much of it as precedes the next probe.
            count, interval_seconds = (300, 0.001) if self.is_publisher else (8, 0.125)
            samples = sample_clock(self.options.clock_address, count, interval_seconds)
            if readings := await asyncio.to_thread(lambda: list(samples)):
                self.apply_readings(readings)

    async def execute(self) -> None:
        processes = self.daemons + self.readers
        for process in processes:
            process.start()
        follower = asyncio.create_task(self.follow_clock())
        start_ns, end_ns = (time_ns + self.clock.offset_ns for time_ns in (self.clock.start_ns, self.clock.end_ns))
        self.summary["usage"] = await measure_usage(processes, self.address, start_ns, end_ns)
        await wait_until(lambda: get_time_ns() > end_ns + SETTLE_NS)
        follower.cancel()
        await stop_processes(self.readers)
        top_command = [self.get_program("furlong"), "top", "--json", *self.segment_options]
        self.summary["counters"] = json.loads(run_command(top_command))
        self.summary["is_finished"] = True
        self.save_summary()
        await asyncio.sleep(2)  # Other hosts' readers may still need this host's daemons.
        await stop_processes(self.daemons)


async def run_host(options: MachineOptions, plan: HostPlan) -> None:
    for _ in range(60):
        if readings := list(sample_clock(options.clock_address, 8, 0)):
            with tempfile.NamedTemporaryFile(prefix="furlong-schedule-", dir="/dev/shm") as schedule_file:
                run = HostRun(options, plan, select_best(readings), Path(schedule_file.name))
                try:
                    return await run.execute()
                finally:
                    for process in run.daemons + run.readers:
                        process.hold_count += 1
                        process.kill()
    raise ScenarioError(f"the feeder's machine does not answer: clock_address={options.clock_address}")
