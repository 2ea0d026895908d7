"""A run of several streams on the same hosts, receivers and recovery servers. The checker judges each by itself."""

import asyncio
import os
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from itertools import chain
from pathlib import Path

import tomli_w

from .checker import run_checker
from .cluster import Cluster, RunOptions
from .configuration import Config
from .injector import FaultEvent, Injector, sleep_until
from .keys import add_key_file
from .link_faults import LinkFaults
from .measurements import measure_processes, sample_resource_usage
from .placement import Placement, place_processes
from .processes import Word
from .report import Report
from .run import (
    START_LEAD_NS,
    open_run_directory,
    start_forwarders,
    start_processes,
    stop_processes,
    wait_for_feed_end,
    wait_for_readers,
)
from .scenario import Scenario
from .schedule import Fault, schedule_faults
from .system import SECOND_NS, ScenarioError, get_time_ns, get_wall_clock_offset_ns
from .topology import ProcessPlan, Topology, plan_topology
from .trace import Trace, prepare_trace

IDLE_RATE = 10
SUMMED_KEYS = """
    violation_count published_count published_rate offered_rate gap_count snapshot_count reader_count
    data_path_allocation_count blind_reader_seconds
""".split()


def is_shared(plan: ProcessPlan) -> bool:
    return plan.role in ("receiver", "recovery")


def divide_scenario(scenario: Scenario) -> list[Scenario]:
    """Return a scenario for each stream."""
    streams = scenario.streams
    assert streams is not None
    if scenario.workload.input != "api" or scenario.workload.feed or scenario.rate_search:
        raise ScenarioError('streams: requires the generator, workload.input = "api" and no rate_search')
    busy_count = streams.count - streams.idle_count
    parts = [scenario.copy(deep=True) for _ in range(streams.count)]
    for index, part in enumerate(parts):
        part.seed += index
        workload = part.workload
        workload.instruments = max(workload.instruments // (busy_count if index < busy_count else streams.count), 1)
        workload.rate /= busy_count
        workload.burst_rate /= busy_count
        if index >= busy_count:
            workload.rate, workload.burst_rate = IDLE_RATE, 0
            workload.trace_duration_ns = workload.duration_ns  # Each repetition restates every instrument.
        for group in part.hosts if index >= streams.spinning_count else ():
            if "publisher" in group.roles:
                group.idle = "sleep"
            for reader in group.readers:
                reader.wait = "sleep"
    return parts


def merge_topologies(topologies: Sequence[Topology]) -> Topology:
    """A process's name gets its stream's index as a prefix. The shared daemons count as the first stream's."""
    return Topology(
        topologies[0].hosts,
        {
            f"{index}:{name}": plan
            for index, topology in enumerate(topologies)
            for name, plan in topology.processes.items()
            if index == 0 or not is_shared(plan)
        },
    )


def count_spinning_threads(scenario: Scenario) -> int:
    return merge_topologies([plan_topology(part) for part in divide_scenario(scenario)]).count_spinning_threads()


class StreamCluster(Cluster):
    """One stream's publishers and readers. The first stream also creates the hosts and the shared daemons."""

    def __init__(
        self,
        scenario: Scenario,
        topology: Topology,
        trace: Trace,
        options: RunOptions,
        directory: Path,
        earlier: Sequence["StreamCluster"],
        placements: dict[str, Placement],
    ) -> None:
        self.number = len(earlier) + 1
        self.stream = f"stream{self.number}"
        self.first = earlier[0] if earlier else self
        prefix = f"{len(earlier)}:"
        self.placements = defaultdict(
            Placement, {name.removeprefix(prefix): item for name, item in placements.items() if name.startswith(prefix)}
        )
        self.config_path = directory / "cluster.toml"
        super().__init__(scenario, topology, trace, options, trace.path.parent)
        self.processes |= {
            name: self.first.processes[name] for name, plan in self.topology.processes.items() if is_shared(plan)
        }

    def set_up_hosts(self) -> None:
        self.hosts = self.create_hosts() if self.first is self else self.first.hosts

    def make_stream_table(self) -> Config:
        hosts = {
            name: {"idle": self.topology.hosts[name].idle}
            | dict(zip(("writer_cpu", "sender_cpu", "mirror_cpu"), self.placements[f"{name}/publisher"].own_cpus))
            for name in self.topology.list_hosts("publisher")
        }
        return {"name": self.stream, "number": self.number, "hosts": hosts}


def write_config(clusters: Sequence[StreamCluster], directory: Path) -> None:
    config = add_key_file(clusters[0].make_config(), directory)
    del config["stream"]
    for host in config["hosts"]:
        for key in ("writer_cpu", "sender_cpu", "mirror_cpu") if "publisher" in host["roles"] else ():
            host.pop(key, None)
    config["streams"] = [cluster.make_stream_table() for cluster in clusters]
    clusters[0].config_path.write_text(tomli_w.dumps(config))


def count_received_datagrams(clusters: Sequence[StreamCluster]) -> Counter[str]:
    """By host, for its receiver."""
    counts: Counter[str] = Counter()
    for cluster in clusters:
        for plan in cluster.topology.list_processes("receiver"):
            counts[plan.host_name] += cluster.read_counters(plan.host_name).get("receiver", {}).get(
                "datagrams_received", 0
            )
    return counts


async def run_workload(
    clusters: Sequence[StreamCluster],
    faults: Sequence[Sequence[Fault]],
    sample_hosts: Callable[[], Awaitable[None]] | None = None,
) -> tuple[list[list[FaultEvent]], Report]:
    """Each cluster has its own faults, and the first also those of links. sample_hosts runs during the workload."""
    first = clusters[0]
    link_faults = LinkFaults(
        [fault for fault in faults[0] if fault.series.is_link_fault], first.hosts, first.base_port, first.scenario.seed
    )
    start_forwarders(first, link_faults)
    await asyncio.gather(*map(start_processes, clusters, faults))
    link_faults.load_ruleset()
    first_counts = count_received_datagrams(clusters)
    first_usage = sample_resource_usage(first)
    wall_clock_offset_ns = get_wall_clock_offset_ns()
    injectors = [Injector(cluster, wall_clock_offset_ns) for cluster in clusters]
    start_time_ns = get_time_ns() + START_LEAD_NS
    for cluster in clusters:
        cluster.start_time_ns = start_time_ns
        for feeder in cluster.feeders:
            feeder.write_word(Word.START_TIME_NS, start_time_ns)
    link_faults.start_schedule(start_time_ns + wall_clock_offset_ns)
    await asyncio.gather(*map(Injector.inject_faults, injectors, faults), *([sample_hosts()] if sample_hosts else []))
    await sleep_until(start_time_ns + max((fault.end_ns for fault in chain(*faults)), default=0))
    for cluster, injector in zip(clusters, injectors):
        await wait_for_feed_end(cluster)
        if cluster.options.may_overload:
            injector.log_event(FaultEvent("overload", (), start_time_ns, get_time_ns()))
        await wait_for_readers(cluster)
    last_usage = sample_resource_usage(first)
    datagram_count = max((count_received_datagrams(clusters) - first_counts).values(), default=0)
    await stop_processes(first, [reader for cluster in clusters for reader in cluster.readers])
    await stop_processes(first, list({process for cluster in clusters for process in cluster.processes.values()}))
    report = measure_processes(first, first_usage, last_usage)
    report["receiver_datagram_rate"] = datagram_count * SECOND_NS / (last_usage.time_ns - first_usage.time_ns)
    return [injector.events for injector in injectors], report


def select_shared_events(first: Cluster, events: Sequence[FaultEvent]) -> list[FaultEvent]:
    """Those of hosts and of shared daemons. No other excuses anything in a further stream."""
    plans = first.topology.processes
    return [event for event in events if any(name not in plans or is_shared(plans[name]) for name in event.targets)]


def merge_histograms(histograms: Sequence[Report]) -> Report:
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update(dict(histogram["buckets"]))
    merged: Report = {"count": counts.total(), "buckets": sorted(counts.items())}
    fractions = {"p50_ns": 0.5, "p90_ns": 0.9, "p99_ns": 0.99, "p999_ns": 0.999, "p9999_ns": 0.9999, "max_ns": 1.0}
    total = 0
    for upper_bound_ns, count in merged["buckets"]:
        total += count
        merged |= {
            key: upper_bound_ns
            for key, fraction in fractions.items()
            if key not in merged and total >= fraction * merged["count"]
        }
    return merged


def merge_reports(clusters: Sequence[StreamCluster], reports: Sequence[Report], measured_count: int) -> Report:
    """Latencies are those of the first measured_count streams together."""
    merged = {key: reports[0][key] for key in ("host_count", "duration_ns", "bursts", "faults", "fault_count")}
    merged |= {key: sum(report.get(key, 0) for report in reports) for key in SUMMED_KEYS}
    merged |= {key: max(report[key] for report in reports) for key in ("max_fresh_age_ns", "max_age_ns", "epoch_count")}
    merged |= {"stream_count": len(reports), "start_time_ns": reports[0]["start_time_ns"], "histograms": {}}
    merged["min_live_fraction"] = min(report.get("min_live_fraction", 1) for report in reports)
    for key, name_key in (("violations", "reader"), ("readers", "name")):
        merged[key] = [
            item | {name_key: f"{cluster.stream}/{item[name_key]}"}
            for cluster, report in zip(clusters, reports)
            for item in report[key]
        ]
    for name in ("local", "local_burst", "remote", "remote_burst"):
        measured = [report for report in reports[:measured_count] if report["histograms"].get(name, {}).get("count")]
        if measured:
            histogram = merged["histograms"][name] = merge_histograms([item["histograms"][name] for item in measured])
            merged |= {f"{name}_{key}": histogram[key] for key in ("p50_ns", "p99_ns", "p999_ns")}
            merged[f"{name}_worst_p999_ns"] = max(report.get(f"{name}_worst_p999_ns", 0) for report in measured)
    return merged


def run_streams(scenario: Scenario, options: RunOptions) -> Report:
    assert scenario.streams is not None
    cpus = os.sched_getaffinity(0)
    parts = divide_scenario(scenario)
    with open_run_directory(options) as directory:
        topology = merge_topologies([plan_topology(part) for part in parts])
        placements = place_processes(topology) if options.is_pinned else {}
        clusters: list[StreamCluster] = []
        for part in parts:
            part_directory = directory / f"stream{len(clusters) + 1}"
            part_directory.mkdir()
            trace = prepare_trace(part, options.binary_directory, part_directory)
            clusters.append(StreamCluster(part, plan_topology(part), trace, options, directory, clusters, placements))
        write_config(clusters, directory)
        first = clusters[0]
        faults = schedule_faults(first.scenario, first.topology, first.trace.duration_ns, first.trace.update_times_ns)
        # A fault of a publisher or a reader is the first stream's.
        cluster_faults = [faults if cluster is first else [] for cluster in clusters]
        cluster_events, measurements = asyncio.run(run_workload(clusters, cluster_faults))
        events = cluster_events[0]
        os.sched_setaffinity(0, cpus)
        shared_events = select_shared_events(first, events)
        reports = [run_checker(cluster, events if cluster is first else shared_events) for cluster in clusters]
        busy_count = scenario.streams.count - scenario.streams.idle_count
        measured_count = min(scenario.streams.spinning_count or busy_count, busy_count)
        return merge_reports(clusters, reports, measured_count) | measurements
