"""The test exchange, two ITCH handlers and three readers, on emulated hosts. The exchange runs while a case waits."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import product
from pathlib import Path

from furlong_scenario.hosts import connect_hosts, create_host
from furlong_scenario.system import CLONE_NEWNET, MILLISECOND_NS, SECOND_NS, ScenarioError, call_libc
from support.envelope import write_key_file

from .checker import Record
from .exchange import HEARTBEAT_INTERVAL_SECONDS, PASSWORD, REQUEST_PORT, SNAPSHOT_PORT, USERNAME, Exchange, Link
from .market import SYMBOLS, History

PUBLISHER_HOSTS = ("alpha", "beta")
REMOTE_HOST = "gamma"
READER_HOSTS = (*PUBLISHER_HOSTS, REMOTE_HOST)
MAX_AGE_NS = 50 * MILLISECOND_NS
DECLARED_CLOCK = 'max_clock_error = "0s"'  # The emulated hosts share one wall clock.
ARRIVAL_AGES = 'age_from = "arrival"'
TIMEOUT_SECONDS = 20
CONFIG = f"""
stream = "itch"
max_instruments = 64
max_age = "{MAX_AGE_NS}ns"
[network]
key_file = "cluster.key"
idle_sleep = "500us"
socket_buffer_bytes = 200_000
[failover]
takeover_timeout = "200ms"
retained_feed_updates = 65536
[feed]
"""
HOST_CONFIG = """
[[hosts]]
name = "{host.name}"
address = "{host.address}"
roles = {roles}
directory = "{host.directory}"
ring_slots = {ring_slots}
idle = "sleep"
"""


@dataclass
class Result:
    history: History
    records: dict[str, list[Record]]  # By the reader's host.
    request_count: int
    snapshot_count: int
    max_true_age_ns: int


class Cluster:
    book_depth = 0
    ring_slots = 65536
    reader_name = "reader.py"

    def __init__(self, furlong_binary: Path, handler_binary: Path, directory: Path, feed_keys: str) -> None:
        self.counts_from_arrival = feed_keys == ARRIVAL_AGES
        self.furlong_binary = furlong_binary
        self.handler_binary = handler_binary
        self.handler_prefix: list[str] = []  # A command that runs the handler.
        self.directory = directory
        self.hosts = {
            name: create_host(name, index, True, index * 1000 * SECOND_NS, directory / name)
            for index, name in enumerate((*READER_HOSTS, "exchange"))
        }
        connect_hosts(list(self.hosts.values()))
        self.config_path = directory / "cluster.toml"
        write_key_file(directory / "cluster.key")
        host_tables = (
            HOST_CONFIG.format(
                host=self.hosts[name], roles=["publisher"] * (name in PUBLISHER_HOSTS), ring_slots=self.ring_slots
            )
            for name in READER_HOSTS
        )
        self.config_path.write_text(f"book_depth = {self.book_depth}" + CONFIG + feed_keys + "".join(host_tables))
        self.links = {
            name: Link(((f"239.80.{index}.1", 26400), (f"239.80.{index}.2", 26400)))
            for index, name in enumerate(PUBLISHER_HOSTS)
        }
        midnight_hour = int(time.time()) // 3600 - 12  # It is noon in the exchange's time zone.
        self.time_zone = f"TEST+{midnight_hour % 24}"
        with open("/proc/self/ns/net") as own_network, open(self.hosts["exchange"].network_namespace) as network:
            call_libc("setns", network.fileno(), CLONE_NEWNET)
            links = {self.hosts[name].address: link for name, link in self.links.items()}
            self.exchange = Exchange(self.hosts["exchange"].address, links, midnight_hour * 3600 * SECOND_NS)
            call_libc("setns", own_network.fileno(), CLONE_NEWNET)
        self.handlers: dict[str, subprocess.Popen[bytes]] = {}
        self.readers: dict[str, subprocess.Popen[bytes]] = {}
        for name in READER_HOSTS:
            role = "recovery" if name in PUBLISHER_HOSTS else "receiver"
            self.start_process(name, role, [furlong_binary, role, self.config_path, "--host", name])
            reader_path = Path(__file__).with_name(self.reader_name)
            reader_command = [sys.executable, reader_path, "itch", self.hosts[name].directory]
            self.readers[name] = self.start_process(name, "reader", reader_command)
        self.records: dict[str, list[Record]] = {name: [] for name in READER_HOSTS}
        self.record_offsets = dict.fromkeys(READER_HOSTS, 0)
        self.fresh_times_ns: dict[tuple[str, str, str], int] = {}  # The latest, by host, symbol and field.
        self.wait_until(lambda: all(self.records.values()), "the readers run")

    def get_output_path(self, host_name: str, role: str) -> Path:
        return self.directory / f"{host_name}-{role}.out"

    def start_process(self, host_name: str, role: str, command: Sequence[object]) -> subprocess.Popen[bytes]:
        path = self.get_output_path(host_name, role)
        with path.open("w") as output_file, path.with_suffix(".log").open("a") as log_file:
            return subprocess.Popen(
                self.hosts[host_name].wrap_command([str(argument) for argument in command]),
                stdout=output_file,
                stderr=log_file,
                env=os.environ | {"GLIMPSE_USERNAME": USERNAME, "GLIMPSE_PASSWORD": PASSWORD},
            )

    def start_handler(self, name: str, uses_snapshot: bool = False) -> None:
        server_address = self.hosts["exchange"].address
        command = [self.handler_binary, self.config_path, "--host", name, "--sleep", "--time-zone", self.time_zone]
        command += ["--local-address", self.hosts[name].address, "--request-server", f"{server_address}:{REQUEST_PORT}"]
        for option, (group, port) in zip(("--line-a", "--line-b"), self.links[name].lines):
            command += [option, f"{group}:{port}"]
        if uses_snapshot:
            command += ["--snapshot-server", f"{server_address}:{SNAPSHOT_PORT}"]
        self.handlers[name] = self.start_process(name, "handler", [*self.handler_prefix, *command])
        self.wait_until(lambda: self.list_roles(name), f"the handler of host={name} runs")

    def kill_handler(self, name: str) -> None:
        assert self.handlers[name].poll() is None, f"the handler of host={name} has exited"
        self.handlers[name].kill()
        self.wait_for_exit(name)

    def wait_for_exit(self, name: str) -> int:
        self.wait_until(lambda: self.handlers[name].poll() is not None, f"the handler of host={name} exits")
        return self.handlers.pop(name).returncode

    def open_market(self, host_names: Sequence[str] = PUBLISHER_HOSTS) -> None:
        """The first host becomes active, and any other one ready. Every reader is attached before the first trade."""
        for name in host_names:
            self.start_handler(name)
        self.exchange.start_session(self.exchange.session_name)
        self.exchange.market.allows_trades = False
        self.wait_for_role(host_names[0], "active")
        for name in host_names[1:]:
            self.wait_for_role(name, "ready")
        self.wait_until_fresh()
        self.exchange.market.allows_trades = True
        self.run_for(0.5)

    def list_roles(self, name: str) -> list[str]:
        """Return the roles that the host's latest handler has had."""
        return [line.removeprefix("role: ") for line in self.get_output_path(name, "handler").read_text().splitlines()]

    def wait_for_role(self, name: str, role: str) -> None:
        self.wait_until(lambda: self.list_roles(name)[-1] == role, f"host={name} has role={role!r}")

    def wait_for_standby(self) -> None:
        def has_standby() -> bool:
            return {self.list_roles(name)[-1] for name in PUBLISHER_HOSTS} == {"active", "ready"}

        self.wait_until(has_standby, "one handler is active and the other is ready")

    def wait_until_fresh(self, fields: Sequence[str] = ("quote", "status", "volume")) -> float:
        """Return the seconds until each symbol's fields have been fresh on each host that has a writer."""
        start_ns = time.time_ns()
        keys = list(product((*self.handlers, REMOTE_HOST), SYMBOLS, fields))
        self.wait_until(lambda: all(self.fresh_times_ns.get(key, 0) > start_ns for key in keys), f"{fields} are fresh")
        return (time.time_ns() - start_ns) / SECOND_NS

    def check_heartbeat_freshness(self) -> None:
        """A heartbeat of MoldUDP64 has no time, so it keeps prices fresh only if ages count from the arrival."""
        if self.counts_from_arrival:
            self.wait_until_fresh()
        else:
            self.check_nothing_fresh(HEARTBEAT_INTERVAL_SECONDS + 0.2)

    def check_nothing_fresh(self, duration_seconds: float) -> None:
        """From MAX_AGE_NS after this call."""
        start_ns = time.time_ns() + MAX_AGE_NS
        self.run_for(duration_seconds)
        assert max(self.fresh_times_ns.values()) < start_ns

    def run_for(self, duration_seconds: float) -> None:
        end_time = time.monotonic() + duration_seconds
        self.wait_until(lambda: time.monotonic() >= end_time, f"duration_seconds={duration_seconds} has passed")

    def wait_until(self, condition: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                roles = {name: self.list_roles(name)[-5:] for name in self.handlers}
                raise ScenarioError(f"timeout while waiting until {description}: roles={roles}")
            self.exchange.poll_once()
            for name in READER_HOSTS:
                self.read_records(name)

    def read_records(self, name: str) -> None:
        with self.get_output_path(name, "reader").open("rb") as file:
            file.seek(self.record_offsets[name])
            lines = file.read().split(b"\n")[:-1]
        for line in lines:
            self.record_offsets[name] += len(line) + 1
            record = json.loads(line)
            self.records[name].append(record)
            for field in record.get("values", ()):
                self.fresh_times_ns[name, record["symbol"], field] = record["time_ns"]


def run_case(
    case: Callable[[Cluster], None], furlong_binary: Path, handler_binary: Path, directory: Path, feed_keys: str
) -> Result:
    """Call it in a sandbox, whose end stops every process. After `case`, the readers must catch up."""
    cluster = Cluster(furlong_binary, handler_binary, directory, feed_keys)
    case(cluster)
    exchange = cluster.exchange
    cluster.run_for(0.3)
    exchange.market.allows_trades = False
    cluster.run_for(2 * MAX_AGE_NS / SECOND_NS)
    cluster.wait_until_fresh(("quote", "status"))
    # An age from the arrival excludes the time until a retransmission.
    max_true_age_ns = TIMEOUT_SECONDS * SECOND_NS if cluster.counts_from_arrival else MAX_AGE_NS
    return Result(exchange.history, cluster.records, exchange.request_count, exchange.snapshot_count, max_true_age_ns)
