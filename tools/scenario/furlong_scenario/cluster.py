"""A running cluster: its hosts, its configuration file and the command line of each process."""

import json
import random
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import tomli_w

from .configuration import (
    STREAM,
    Config,
    get_base_port,
    get_mtu,
    make_cluster_config,
    make_host_config,
    make_subscriber_options,
    select_listed_hosts,
)
from .hosts import SUBNET, Host, connect_hosts, create_host, limit_link
from .keys import add_key_file, make_feeder_key_options
from .link_faults import FEED_PORT_OFFSETS
from .placement import Placement, place_processes
from .processes import Incarnation, Process, Word
from .scenario import Scenario
from .system import MILLISECOND_NS, SECOND_NS, ScenarioError, get_wall_clock_offset_ns, run_command
from .topology import FEED_HOST, ProcessPlan, Topology, list_writer_cpu_keys, get_max_age_ns
from .trace import Trace

MAX_CLOCK_OFFSET_NS = 1000 * SECOND_NS
NOISE_FLOOR_DURATION_NS = 500 * MILLISECOND_NS
MANY_READERS_COUNT = 100
FEED_GROUPS = ("239.255.71.1", "239.255.71.2")


@dataclass(frozen=True)
class RunOptions:
    binary_directory: Path
    is_pinned: bool
    is_scaled_down: bool
    is_verbose: bool = False
    may_overload: bool = False  # Declares an overload from the start until the feed has ended.
    final_state_path: Path | None = None
    artifact_directory: Path | None = None


def make_recording_options(host: Host, incarnation: Incarnation) -> list[str]:
    return [f"--record={incarnation.record_path}", f"--clock-offset-ns={host.clock_offset_ns}"]


class Cluster:
    stream = STREAM

    def __init__(self, scenario: Scenario, topology: Topology, trace: Trace, options: RunOptions, directory: Path):
        self.scenario = scenario
        self.topology = topology
        self.trace = trace
        self.options = options
        self.directory = directory
        self.start_time_ns = 0
        self.session_options = [
            f"--session-start-ns={time.time_ns()}",
            f"--wall-clock-offset-ns={get_wall_clock_offset_ns()}",
        ]
        self.local_host = topology.list_hosts("publisher")[0]  # The active publisher's, when the workload starts.
        self.crashes: list[str] = []
        self.upgraded_processes: set[str] = set()
        # By publisher and feed port: the times of two consecutive samples between which the kernel dropped feed.
        self.feed_overflows: dict[tuple[str, int], list[tuple[int, int]]] = defaultdict(list)
        self.base_port = get_base_port(scenario.cluster)
        self.is_udp_feed = scenario.workload.input != "api"
        self.is_multicast_feed = scenario.workload.input == "multicast"
        addresses = FEED_GROUPS if self.is_multicast_feed else ("0.0.0.0", "0.0.0.0")
        self.lines = [f"{address}:{self.base_port + offset}" for address, offset in zip(addresses, FEED_PORT_OFFSETS)]
        self.set_up_hosts()
        self.processes = {
            name: Process(name, directory, partial(self.make_command, plan), self.record_crash, self.placements[name])
            for name, plan in topology.processes.items()
        }
        self.readers = [self.processes[plan.name] for plan in topology.list_processes("reader")]
        self.feeders = [
            self.processes[plan.name] for plan in topology.list_processes("feeder" if self.is_udp_feed else "publisher")
        ]
        self.taps = [
            Process(f"{name}/tap", directory, partial(self.make_tap_command, name), self.record_crash)
            for name in topology.list_hosts("publisher")
            if any(self.samples_delivery_times(plan) for plan in topology.list_processes("reader"))
        ]

    def set_up_hosts(self) -> None:
        """Set placements, hosts and config_path."""
        self.placements = defaultdict(Placement, place_processes(self.topology) if self.options.is_pinned else {})
        self.hosts = self.create_hosts()
        self.config_path = self.directory / "cluster.toml"
        config = add_key_file(self.make_config(), self.directory)
        self.feeder_key_options = make_feeder_key_options(config)
        joining_names = [name for name, group in self.topology.hosts.items() if group.joins]
        for name in ["", *joining_names]:
            listed = select_listed_hosts(config, joining_names, name, SUBNET)
            self.get_config_path(name).write_text(tomli_w.dumps(listed))

    def get_config_path(self, host_name: str) -> Path:
        group = self.topology.hosts.get(host_name)
        return self.directory / f"cluster-{host_name}.toml" if group and group.joins else self.config_path

    def create_hosts(self) -> dict[str, Host]:
        generator = random.Random(f"{self.scenario.seed} clocks")
        hosts = {
            name: create_host(
                name,
                index,
                name == FEED_HOST or bool(self.topology.hosts[name].roles),
                generator.randrange(MAX_CLOCK_OFFSET_NS),
                self.directory / "hosts" / name,
                get_mtu(self.scenario.cluster),
            )
            for index, name in enumerate([*self.topology.hosts, *([FEED_HOST] if self.is_udp_feed else [])])
        }
        connect_hosts(list(hosts.values()))
        for name, group in self.topology.hosts.items():
            limit_link(hosts[name], group.send_bytes_per_second, group.receive_bytes_per_second)
        return hosts

    def samples_delivery_times(self, plan: ProcessPlan) -> bool:
        """The samples cost each reader 2 MB and some CPU time, which hundreds of sleeping readers cannot spare."""
        is_affordable = len(self.readers) <= MANY_READERS_COUNT or plan.spinning_thread_count > 0
        return self.is_multicast_feed or (self.is_udp_feed and is_affordable)

    def get_program(self, name: str) -> str:
        return str(self.options.binary_directory / name)

    def record_crash(self, process: Process, exit_status: int) -> None:
        self.crashes.append(f"{process.name} ended with exit_status={exit_status}:\n{process.read_log_tail()}")

    def make_pinned_host_config(self, name: str) -> Config:
        host = self.hosts[name]
        config = make_host_config(name, self.topology.hosts[name], host.address, host.directory)
        writer_cpus = self.placements[f"{name}/publisher"].own_cpus + self.placements[f"{name}/receiver"].own_cpus
        config.update(zip(list_writer_cpu_keys(self.topology.hosts[name]), writer_cpus))
        config.update(zip(("recovery_cpu",), self.placements[f"{name}/recovery"].own_cpus))
        return config

    def make_config(self) -> Config:
        hosts = [self.make_pinned_host_config(name) for name in self.topology.hosts]
        sender_address = self.hosts[FEED_HOST].address if self.is_udp_feed else None
        config = make_cluster_config(self.scenario, self.trace, hosts, self.lines, sender_address)
        if "age_from" not in config.setdefault("feed", {}):
            config["feed"].setdefault("max_clock_error", "0s")  # The hosts share one wall clock.
        return config

    def make_command(self, plan: ProcessPlan, incarnation: Incarnation) -> list[str]:
        host = self.hosts[plan.host_name]
        recording = make_recording_options(host, incarnation)
        if plan.role == "reader":
            command = [*self.make_reader_command(plan, incarnation), *recording]
        elif plan.role == "feeder" or (plan.role == "publisher" and not self.is_udp_feed):
            command = [*self.make_feeder_command(plan), *recording]
        else:
            program = self.get_program("furlong_later" if plan.name in self.upgraded_processes else "furlong")
            command = [program, plan.role, str(self.get_config_path(plan.host_name)), f"--host={plan.host_name}"]
        return host.wrap_command(command)

    def make_tap_command(self, host_name: str, incarnation: Incarnation) -> list[str]:
        host = self.hosts[host_name]
        command = [self.get_program("furlong_scenario_tap"), *(f"--line={line}" for line in self.lines)]
        return host.wrap_command(command + make_recording_options(host, incarnation))

    def make_feeder_command(self, plan: ProcessPlan) -> list[str]:
        command = [self.get_program("furlong_scenario_feeder"), *self.trace.feeder_options, *self.session_options]
        command.append(f"--schedule={self.trace.schedule_path}")
        # Each step of the feed time ends a batch, and a send costs more than a linked call.
        resolution_ns = min(get_max_age_ns(self.scenario) // (10 if self.is_udp_feed else 50), MILLISECOND_NS)
        command.append(f"--feed-time-resolution-ns={resolution_ns - resolution_ns % 2}")
        if not self.is_udp_feed and len(self.topology.list_hosts("publisher")) > 1:
            command.append(f"--handover-timeout-ns={SECOND_NS}")
        if self.start_time_ns:
            command.append(f"--start-time-ns={self.start_time_ns}")
        if not plan.spinning_thread_count:
            command.append(f"--idle-sleep-ns={get_max_age_ns(self.scenario) // 50}")
        if not self.is_udp_feed:
            command += [f"--config={self.config_path}", f"--host={plan.host_name}", f"--stream={self.stream}"]
            return command + ["--unpaced"] * self.scenario.workload.unpaced
        command += [f"--stream={self.stream}", *(f"--cpu={cpu}" for cpu in self.placements[plan.name].own_cpus)]
        command += [
            f"--source-address={self.hosts[FEED_HOST].address}",
            f"--mtu={get_mtu(self.scenario.cluster)}",
            f"--max-age-ns={get_max_age_ns(self.scenario)}",
            *self.feeder_key_options,
            *([] if self.scenario.workload.feed_repair else ["--no-repair"]),
        ]
        if self.is_multicast_feed:
            line_index = self.topology.list_processes("feeder").index(plan)
            return [*command, f"--line-index={line_index}", f"--udp={self.lines[line_index]}"]
        return command + [
            f"--udp={self.hosts[name].address}:{self.base_port + offset}"
            for offset in FEED_PORT_OFFSETS
            for name in self.topology.list_hosts("publisher")
        ]

    def make_reader_command(self, plan: ProcessPlan, incarnation: Incarnation) -> list[str]:
        assert plan.reader is not None
        command = [self.get_program("furlong_scenario_reader"), f"--stream={self.stream}"]
        command += [f"--directory={self.hosts[plan.host_name].directory}", f"--name={incarnation.name}"]
        command.append(f"--schedule={self.trace.schedule_path}")
        seed, symbols_path = f"{self.scenario.seed} {plan.name}", incarnation.record_path.with_suffix(".symbols")
        command += make_subscriber_options(plan.reader, self.trace.symbols, seed, symbols_path)
        for cpu in self.placements[plan.name].own_cpus:
            command += [f"--cpu={cpu}", f"--noise-floor-ns={NOISE_FLOOR_DURATION_NS}"]
        if plan.host_name != self.local_host:
            command.append("--remote")
        if self.samples_delivery_times(plan):
            command.append("--sample-delivery-times")
        if self.scenario.cluster.get("book_depth"):  # One update in 256 adds a record of 48 bytes.
            command.append(f"--reserved-record-bytes={self.trace.update_count // 4}")
        if self.trace.duration_ns > 30 * SECOND_NS or len(self.readers) > MANY_READERS_COUNT:
            command.append(f"--checkpoint-interval-ns={SECOND_NS}")
        if self.options.final_state_path is not None and plan is self.choose_final_state_reader():
            command.append(f"--final-state={self.options.final_state_path}")
        return command

    def choose_final_state_reader(self) -> ProcessPlan:
        """Prefer a reader of every instrument, then one on a host without a publisher."""
        publisher_hosts = self.topology.list_hosts("publisher")
        return min(
            self.topology.list_processes("reader"),
            key=lambda plan: (
                bool(plan.reader and plan.reader.is_filtered),
                plan.host_name in publisher_hosts,
            ),
        )

    def read_statistics(self, host_name: str) -> list[dict[str, Any]]:
        command = [self.get_program("furlong"), "top", "--json", f"--stream={self.stream}"]
        try:
            return list(json.loads(run_command([*command, f"--directory={self.hosts[host_name].directory}"])))
        except ScenarioError:
            return []  # The host has no segment yet.

    def read_counters(self, host_name: str) -> dict[str, dict[str, int]]:
        """Return the counters of the host's daemons, by role."""
        entries = self.read_statistics(host_name)
        return {entry["role"]: entry["counters"] for entry in entries if entry["role"] != "reader"}

    def read_epoch_counter(self) -> int:
        """Return the highest one among a sample of the readers."""
        sample = self.readers[:: 1 + len(self.readers) // 16]
        return max((reader.read_word(Word.EPOCH_COUNTER) or 0 for reader in sample), default=0)

    def update_local_host(self) -> None:
        self.local_host = self.find_active_host() or self.local_host
        for plan in self.topology.list_processes("reader"):
            self.processes[plan.name].write_word(Word.IS_REMOTE, int(plan.host_name != self.local_host))

    def find_active_host(self) -> str | None:
        names = [
            name for name in self.topology.list_hosts("publisher") if self.processes[f"{name}/publisher"].is_running
        ]
        for name in names:
            if self.is_udp_feed:
                is_active = self.read_counters(name).get("publisher", {}).get("is_active")
            else:
                is_active = self.processes[f"{name}/publisher"].read_word(Word.IS_ACTIVE)
            if is_active:
                return name
        return None
