"""A run of one stream with several partitions. The checker judges each partition by itself, as a stream."""

import asyncio
import os
import string
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import repeat
from pathlib import Path

import tomli_w

from .checker import run_checker
from .cluster import FEED_GROUPS, Cluster, RunOptions
from .configuration import STREAM, Config
from .injector import FaultEvent
from .keys import add_key_file, make_feeder_key_options
from .partition_report import HostMeter, measure_partitions
from .placement import Placement, place_processes
from .processes import Incarnation
from .report import Report
from .run import open_run_directory
from .scenario import Scenario
from .schedule import Fault, schedule_faults
from .spanning_reader import SpanningReader
from .streams import StreamCluster, merge_reports, merge_topologies, run_workload, select_shared_events
from .system import ScenarioError, run_command
from .topology import ProcessPlan, Topology, plan_topology
from .trace import Trace, prepare_trace

LINE_PORT_OFFSET = 2000  # Above the ports of every publisher.
SLEEPING_SEND_INTERVAL_NS = 100_000


def get_symbol_root(partition_index: int) -> str:
    """Each partition has the symbols of one root, and starts with it."""
    return "".join(string.ascii_uppercase[digit] for digit in divmod(partition_index, 26))


def check_scenario(scenario: Scenario) -> None:
    assert scenario.partitions is not None
    workload = scenario.workload
    if workload.input == "multicast" or workload.feed or scenario.streams or scenario.publisher_comparison:
        raise ScenarioError('partitions: requires the generator, workload.input = "api" or "udp", and one stream')
    for index, series in enumerate(scenario.faults):
        if series.kind in ("wipe", "overload") or "feed" in series.traffic or series.at_update is not None:
            raise ScenarioError(f"faults[{index}]: partitions allow no wipe, overload, at_update or feed traffic")
    indexes = [index for series in scenario.faults for index in series.partitions]
    indexes += [item.partition for host in scenario.hosts for group in host.readers for item in group.subscriptions]
    if max(indexes, default=0) >= scenario.partitions.count:
        raise ScenarioError(f"partition {max(indexes)}: expected an index below {scenario.partitions.count}")


def divide_scenario(scenario: Scenario) -> list[Scenario]:
    """Return a scenario for each partition."""
    check_scenario(scenario)
    assert scenario.partitions is not None
    count, hot_share = scenario.partitions.count, scenario.partitions.hot_share
    parts = [scenario.copy(deep=True) for _ in range(count)]
    for index, part in enumerate(parts):
        part.seed += index
        workload = part.workload
        workload.symbol_root = get_symbol_root(index)
        workload.instruments = max(workload.instruments // count, 1)
        workload.rate /= count
        share = 1 / count if hot_share is None or count == 1 else (1 - hot_share) / (count - 1) if index else hot_share
        workload.burst_rate *= share
        for peak in workload.peaks:
            peak.rate *= share
        if index >= scenario.partitions.udp_count:
            workload.input = "api"
        if index >= scenario.partitions.standby_count:
            last = [group for group in part.hosts if "publisher" in group.roles][-1]
            last.count = last.count and 1
            part.hosts = [group for group in part.hosts if group is last or "publisher" not in group.roles]
        for group in part.hosts if index >= scenario.partitions.spinning_count else ():
            if "publisher" in group.roles:
                group.idle = "sleep"
            for reader in group.readers:
                reader.wait = reader.wait if reader.subscriptions else "sleep"
    return parts


def plan_partition(scenario: Scenario, index: int) -> Topology:
    """It lacks the readers of other partitions. A reader's CPU counts for its first one."""
    assert scenario.partitions is not None
    topology = plan_topology(scenario)
    for name, plan in list(topology.processes.items()):
        indexes = [item.partition for item in plan.reader.subscriptions] if plan.reader else []
        is_sleeping_feeder = plan.role == "feeder" and index >= scenario.partitions.spinning_count
        if indexes and index not in indexes:
            del topology.processes[name]
        elif (indexes and index != min(indexes)) or is_sleeping_feeder:
            topology.processes[name] = replace(plan, spinning_thread_count=0)
        elif plan.role == "receiver":
            thread_count = plan.spinning_thread_count * topology.hosts[plan.host_name].writer_threads
            topology.processes[name] = replace(plan, spinning_thread_count=thread_count)
    if not topology.list_processes("reader"):
        raise ScenarioError(f"hosts: partition {index} has no reader, so nothing would check it")
    return topology


def plan_partitions(parts: Sequence[Scenario]) -> list[Topology]:
    return [plan_partition(part, index) for index, part in enumerate(parts)]


def count_partition_threads(scenario: Scenario) -> int:
    return merge_topologies(plan_partitions(divide_scenario(scenario))).count_spinning_threads()


class PartitionCluster(StreamCluster):
    def __init__(
        self,
        scenario: Scenario,
        options: RunOptions,
        directory: Path,
        earlier: Sequence["PartitionCluster"],
        placements: dict[str, Placement],
        trace: Trace,
    ) -> None:
        assert scenario.partitions is not None
        self.index = len(earlier)
        self.boundaries = [get_symbol_root(index) for index in range(1, scenario.partitions.count)]
        self.spanning_readers: dict[str, SpanningReader] = earlier[0].spanning_readers if earlier else {}
        topology = plan_partition(scenario, self.index)
        super().__init__(scenario, topology, trace, options, directory, earlier, placements)
        self.stream = f"{STREAM}+{self.index}" if self.boundaries else STREAM
        port = self.base_port + LINE_PORT_OFFSET + 2 * self.index
        self.lines = [f"{group}:{port + offset}" for offset, group in enumerate(FEED_GROUPS)]
        for plan in topology.list_processes("reader"):
            subscriptions = plan.reader.subscriptions if plan.reader else []
            if len(subscriptions) > 1 or any(item.is_timed for item in subscriptions):
                reader = self.spanning_readers.setdefault(plan.name, SpanningReader(self, plan))
                self.processes[plan.name] = reader.add_partition(self, self.index, get_symbol_root(self.index))
        self.readers = [self.processes[plan.name] for plan in topology.list_processes("reader")]

    def samples_delivery_times(self, plan: ProcessPlan) -> bool:
        return False  # A tap for each partition would take the CPUs of the daemons.

    def make_command(self, plan: ProcessPlan, incarnation: Incarnation) -> list[str]:
        is_daemon = plan.role == "publisher" and self.is_udp_feed
        return super().make_command(plan, incarnation) + [f"--stream={self.stream}"] * is_daemon

    def make_feeder_command(self, plan: ProcessPlan) -> list[str]:
        command = super().make_feeder_command(plan)
        if not plan.spinning_thread_count:  # Otherwise it would send a few updates at a time, and never sleep.
            command.append(f"--min-send-interval-ns={SLEEPING_SEND_INTERVAL_NS}")
        if not self.is_udp_feed:
            return command
        return [
            *(argument for argument in command if not argument.startswith("--udp=")),
            *(f"--udp={line}" for line in self.lines),
            *(f"--partition-boundary={boundary}" for boundary in self.boundaries),
        ]


def make_config(clusters: Sequence[PartitionCluster], directory: Path) -> Config:
    first = clusters[0]
    config = add_key_file(first.make_config(), directory)
    del config["stream"]
    if "max_instruments" not in first.scenario.cluster:
        config["max_instruments"] = max(cluster.trace.max_instrument_id for cluster in clusters) + 1
    for host in config["hosts"]:
        for key in ("writer_cpu", "sender_cpu", "mirror_cpu"):
            host.pop(key, None)
        group = first.topology.hosts[host["name"]]
        if "publisher" not in group.roles:
            host["writer_threads"] = group.writer_threads
            if cpus := first.placements[f"{host['name']}/receiver"].own_cpus:
                host["writer_cpu"] = list(cpus)
    publishers = {str(cluster.index): cluster.make_stream_table()["hosts"] for cluster in clusters}
    partitions: Config = {index: {"publishers": list(hosts), "hosts": hosts} for index, hosts in publishers.items()}
    for cluster in clusters:
        if first.is_udp_feed and not cluster.is_udp_feed:
            partitions[str(cluster.index)]["feed"] = {"source": "linked"}
    stream = {"name": STREAM, "number": 1, "partition_boundaries": first.boundaries, "partition": partitions}
    return config | {"streams": [stream]}


def enable_multicast_snooping(cluster: Cluster) -> None:
    """The bridge then forwards a group only to the hosts that have joined it, as a switch does."""
    # A new querier forwards by membership only after one response interval, which is in units of 10 ms.
    for settings in ("mcast_igmp_version 3 mcast_query_response_interval 10", "mcast_snooping 1 mcast_querier 1"):
        run_command(f"ip link set switch type bridge {settings}".split())
    ports = "".join(f"link set dev {host.port_name} fastleave on mcast_flood off\n" for host in cluster.hosts.values())
    run_command(["bridge", "-batch", "-"], ports)


def schedule_partition_faults(cluster: PartitionCluster, seed: int) -> list[Fault]:
    """The first partition also gets the faults of hosts and of the shared daemons."""
    scenario = cluster.scenario.copy(update={"seed": seed})
    faults = []
    for fault in schedule_faults(scenario, cluster.topology, cluster.trace.duration_ns, {}):
        is_selected = cluster.index in (fault.series.partitions or [cluster.index])
        if fault.series.is_link_fault or not fault.targets:
            faults += [fault] * (cluster.index == 0 if fault.series.is_link_fault else is_selected)
            continue
        if any(name in cluster.spanning_readers for name in fault.targets):
            raise ScenarioError(f"faults[{fault.series_index}]: a reader of several partitions cannot be a target")
        targets = [
            name
            for name in fault.targets
            if (cluster.index == 0 if name.endswith(("/receiver", "/recovery")) else is_selected)
        ]
        faults += [replace(fault, targets=tuple(targets))] * bool(targets)
    return faults


def adapt_event(cluster: Cluster, event: FaultEvent) -> FaultEvent:
    """Return a fault of a host or of a shared daemon with the readers that those hosts have in this partition."""
    hosts = {name.split("/")[0] for name in event.targets}
    names = {plan.name for plan in cluster.topology.list_processes("reader") if plan.host_name in hosts}
    is_link_fault = hosts == set(event.targets)
    own_names = names if is_link_fault or any(name.endswith("/receiver") for name in event.targets) else set()
    return replace(
        event,
        readers=None if event.readers is None else own_names,
        targeted_readers=own_names if len(hosts) < len(cluster.topology.hosts) else set(),
        frozen_readers=own_names if not is_link_fault else set(),
    )


def run_partitions(scenario: Scenario, options: RunOptions) -> Report:
    cpus = os.sched_getaffinity(0)
    parts = divide_scenario(scenario)
    with open_run_directory(options) as directory:
        directories = [directory / f"stream{index + 1}" for index in range(len(parts))]
        for path in directories:
            path.mkdir()
        with ThreadPoolExecutor(len(cpus)) as executor:
            traces = list(executor.map(prepare_trace, parts, repeat(options.binary_directory), directories))
        while len(os.listdir("/proc/self/task")) > 1:  # A joined thread can still exist, and create_host allows none.
            os.sched_yield()
        placements = place_processes(merge_topologies(plan_partitions(parts))) if options.is_pinned else {}
        clusters: list[PartitionCluster] = []
        for part, trace in zip(parts, traces):
            clusters.append(PartitionCluster(part, options, directory, clusters, placements, trace))
        first = clusters[0]
        config = make_config(clusters, directory)
        first.config_path.write_text(tomli_w.dumps(config))
        for cluster in clusters:
            cluster.feeder_key_options = make_feeder_key_options(config)
        enable_multicast_snooping(first)
        faults = [schedule_partition_faults(cluster, scenario.seed) for cluster in clusters]
        meter = HostMeter(clusters)
        events, measurements = asyncio.run(run_workload(clusters, faults, meter.sample_hosts))
        os.sched_setaffinity(0, cpus)
        shared_events = select_shared_events(first, events[0])
        for cluster, own_events in zip(clusters, events):
            if cluster is not first:
                own_events += [adapt_event(cluster, event) for event in shared_events]
            for reader in first.spanning_readers.values():
                own_events += reader.list_events(cluster)
        with ThreadPoolExecutor(len(cpus)) as executor:
            reports = list(executor.map(run_checker, clusters, events))
        report = merge_reports(clusters, reports, len(clusters)) | measurements
        del report["stream_count"]
        return report | measure_partitions(scenario, clusters, reports, meter)
