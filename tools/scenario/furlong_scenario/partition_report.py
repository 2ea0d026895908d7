"""The figures of a run with partitions: freshness and CPU time in each peak, and what each host pays."""

import asyncio
import os
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import Cluster
from .injector import sleep_until
from .processes import read_resource_usage
from .report import Report
from .scenario import Peak, Scenario
from .system import MILLISECOND_NS, SECOND_NS, get_time_ns
from .traffic import read_interface_bytes

MIN_LIVE_PEAK_NS = 10 * MILLISECOND_NS  # A shorter peak may make readers stale.
SCAN_INTERVAL_NS = SECOND_NS  # A host keeps a partition for longer.
CURSOR_OFFSET = 384  # In a segment.
RESOURCE_KEYS = ("received_bytes", "receiver_cpu_ns", "receiver_resident_bytes")


def read_thread_times(process_id: int) -> tuple[int, int]:
    """Return how long the process's threads have run, and have waited for a CPU."""
    rows = [path.read_text().split() for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")]
    return sum(int(row[0]) for row in rows), sum(int(row[1]) for row in rows)


@dataclass
class Sample:
    time_ns: int
    thread_times_ns: dict[tuple[str, int], tuple[int, int]] = field(default_factory=dict)  # By name and process id.
    stage_ages: dict[str, Counter[int]] = field(default_factory=dict)  # Of partition 0, by HOST/STAGE and upper bound.


class HostMeter:
    """Samples the processes at the workload's start and end, and at those of each peak that is long enough."""

    def __init__(self, clusters: Sequence[Cluster]) -> None:
        self.clusters = clusters
        self.samples: dict[int, Sample] = {}  # By the time from the workload's start.
        self.hosts: dict[str, Counter[str]] = {}  # Those with a reader, and without a publisher.
        self.segments: dict[tuple[str, int], int] = {}  # A descriptor for each host and inode.

    def sample_processes(self) -> Sample:
        sample = Sample(get_time_ns())
        for cluster in self.clusters:
            for name, process in cluster.processes.items():
                process_id = getattr(process, "process", process).process_id
                if process_id is not None and (name, process_id) not in sample.thread_times_ns:
                    with suppress(OSError, IndexError):  # It has just ended.
                        sample.thread_times_ns[name, process_id] = read_thread_times(process_id)
        first = self.clusters[0]
        plans = first.topology.processes.values()
        for name in {plan.host_name for plan in plans if plan.role in ("publisher", "reader")}:
            for entry in first.read_statistics(name):
                for stage, histograms in entry.get("stages", {}).items():
                    ages = {int(bound_ns): count for bound_ns, count in histograms["ages"].items()}
                    sample.stage_ages[f"{name}/{stage}"] = Counter(ages)
        return sample

    def open_segments(self) -> None:
        """An open segment keeps its cursor when the host leaves the partition."""
        for name, host in self.clusters[0].hosts.items():
            for path in host.directory.glob("*.segment"):
                with suppress(FileNotFoundError):
                    if (key := (name, path.stat().st_ino)) not in self.segments:
                        self.segments[key] = os.open(path, os.O_RDONLY)

    def count_ring_positions(self, host_name: str) -> int:
        """An upper bound of the updates that the host has received, since heartbeats have positions too."""
        descriptors = [descriptor for (name, _), descriptor in self.segments.items() if name == host_name]
        return sum(int.from_bytes(os.pread(descriptor, 8, CURSOR_OFFSET), "little") for descriptor in descriptors)

    async def sample_hosts(self) -> None:
        first = self.clusters[0]
        workload = first.scenario.workload
        peaks = [peak for peak in workload.peaks if peak.duration_ns >= MIN_LIVE_PEAK_NS]
        first_bytes = read_interface_bytes()
        times_ns = {0, workload.duration_ns, *(time_ns for peak in peaks for time_ns in (peak.at_ns, peak.end_ns))}
        for time_ns in sorted(times_ns | set(range(0, workload.duration_ns, SCAN_INTERVAL_NS))):
            await sleep_until(first.start_time_ns + time_ns)
            if time_ns in times_ns:  # On a thread, so that it delays no fault.
                self.samples[time_ns] = await asyncio.to_thread(self.sample_processes)
            self.open_segments()
        last_bytes = read_interface_bytes()
        run_times_ns, _ = sum_thread_times(self.samples[0], self.samples[workload.duration_ns])
        for name, group in first.topology.hosts.items():
            if not group.readers or "publisher" in group.roles:
                continue
            port_name, process_id = first.hosts[name].port_name, first.processes[f"{name}/receiver"].process_id
            self.hosts[name] = Counter(
                ring_position_count=self.count_ring_positions(name),
                received_bytes=last_bytes[port_name].sent - first_bytes[port_name].sent,
                receiver_cpu_ns=run_times_ns[f"{name}/receiver"],
                receiver_resident_bytes=read_resource_usage(process_id).resident_bytes if process_id else 0,
            )


def sum_thread_times(first: Sample, last: Sample) -> tuple[Counter[str], Counter[str]]:
    """Return the run times and the waits for a CPU, by the name of a process in any partition."""
    totals: tuple[Counter[str], Counter[str]] = Counter(), Counter()
    for key, times_ns in last.thread_times_ns.items():
        for total, time_ns, first_ns in zip(totals, times_ns, first.thread_times_ns.get(key, (0, 0))):
            total[key[0]] += time_ns - first_ns
    return totals


def describe_cores(first: Sample, last: Sample) -> Report:
    def group_names(times_ns: Counter[str]) -> dict[str, float]:
        cores: dict[str, float] = {}
        for name, time_ns in times_ns.items():
            group = name if name.endswith("/publisher") else name.split("/")[1].rstrip("0123456789")
            cores[group] = cores.get(group, 0) + time_ns / (last.time_ns - first.time_ns)
        return cores

    return dict(zip(("running_cores", "waiting_cores"), map(group_names, sum_thread_times(first, last))))


def describe_stage_ages(first: Sample, last: Sample) -> Report:
    """Each figure is the upper bound of a bucket, and those double."""
    stages = {}
    for name, counts in sorted(last.stage_ages.items()):
        if ages_ns := sorted((counts - first.stage_ages.get(name, Counter())).elements()):
            stages[name] = {"p50_ns": ages_ns[len(ages_ns) // 2], "p99_ns": ages_ns[len(ages_ns) * 99 // 100]}
    return {"stage_ages": stages}


def sum_live_time(reader: Report, start_ns: int, end_ns: int) -> int:
    statuses = [(time_ns, kind) for time_ns, kind in reader["timeline"] if kind in ("live", "stale", "blind")]
    periods = zip(statuses, [*(time_ns for time_ns, _ in statuses[1:]), end_ns])
    live_periods = [(at_ns, until_ns) for (at_ns, kind), until_ns in periods if kind == "live"]
    return sum(max(min(until_ns, end_ns) - max(at_ns, start_ns), 0) for at_ns, until_ns in live_periods)


def measure_live_fraction(reader: Report, peak: Peak, duration_ns: int) -> float:
    """A lower bound: a long timeline leaves out the shortest stale periods, and they all count against the peak."""
    omitted_ns = max(sum_live_time(reader, 0, duration_ns) - (reader["live_fraction"] or 0) * duration_ns, 0)
    if sum(kind == "stale" for _, kind in reader["timeline"]) >= reader["stale_count"]:
        omitted_ns = 0
    return float(max(sum_live_time(reader, peak.at_ns, peak.end_ns) - omitted_ns, 0) / peak.duration_ns)


def describe_peak(scenario: Scenario, peak: Peak, readers: Sequence[Report], faults: Sequence[Report]) -> Report:
    fractions = {item["name"]: measure_live_fraction(item, peak, scenario.workload.duration_ns) for item in readers}
    return {
        "rate": peak.rate,
        "start_ns": peak.at_ns,
        "duration_ns": peak.duration_ns,
        "has_fault": any(peak.at_ns <= (fault["end_ns"] or fault["start_ns"]) < peak.end_ns for fault in faults),
        "live_fractions": fractions,
    }


def compare_hosts(clusters: Sequence[Cluster], hosts: dict[str, Counter[str]]) -> Report:
    """Compares a host that needs every partition with those that only ever need one, other than the hot one."""
    reader_hosts = [{plan.host_name for plan in cluster.topology.list_processes("reader")} for cluster in clusters]
    needs = {name: [index for index, names in enumerate(reader_hosts) if name in names] for name in hosts}
    whole = next((hosts[name] for name in hosts if len(needs[name]) == len(clusters) > 1), None)
    parts = [hosts[name] for name in hosts if len(needs[name]) == 1 and needs[name] != [0]]
    if whole is None or not parts:
        return {}
    return {f"{key}_ratio": max(part[key] for part in parts) / max(whole[key], 1) for key in RESOURCE_KEYS}


def measure_partitions(
    scenario: Scenario, clusters: Sequence[Cluster], reports: Sequence[Report], meter: HostMeter
) -> Report:
    report: Report = {"partition_count": len(clusters), "hosts": meter.hosts} | compare_hosts(clusters, meter.hosts)
    if meter.hosts:
        position_count = max(host["ring_position_count"] for host in meter.hosts.values())
        update_count = sum(cluster.trace.update_count for cluster in clusters)
        report["max_host_received_fraction"] = min(position_count / update_count, 1)
    for key in ("failover_max_ns", "recovery_max_ns"):
        if times_ns := [item[key] for item in reports if key in item]:
            report[key] = max(times_ns)
    faults = list({(fault["name"], fault["start_ns"]): fault for item in reports for fault in item["faults"]}.values())
    join_times_ns, steady_readers = [], []
    for cluster, item in zip(clusters, reports):
        incarnations = {one.name: one for reader in cluster.readers for one in reader.incarnations}
        for reader in item["readers"]:
            incarnation = incarnations[reader["name"]]
            if incarnation.start_ns:
                live_ns = next((time_ns for time_ns, kind in reader["timeline"] if kind == "live"), reader["end_ns"])
                join_times_ns.append(live_ns - (incarnation.start_ns - cluster.start_time_ns))
            elif not incarnation.is_killed:
                steady_readers.append(reader | {"name": f"{cluster.stream}/{reader['name']}"})
    peaks = [describe_peak(scenario, peak, steady_readers, faults) for peak in scenario.workload.peaks]
    long_peaks = [peak for peak in peaks if peak["duration_ns"] >= MIN_LIVE_PEAK_NS]
    for peak in long_peaks:
        samples = meter.samples[peak["start_ns"]], meter.samples[peak["start_ns"] + peak["duration_ns"]]
        peak |= describe_cores(*samples) | describe_stage_ages(*samples)
    for key, is_reader_host in (("peak_live_fraction", True), ("publisher_host_peak_live_fraction", False)):
        names = [reader["name"] for reader in steady_readers if (reader["host"] in meter.hosts) == is_reader_host]
        fractions = [peak["live_fractions"][name] for peak in long_peaks if not peak["has_fault"] for name in names]
        if fractions:
            report[key] = min(fractions)
    if join_times_ns:
        report["join_max_ns"] = max(join_times_ns)
    report |= {"faults": faults, "fault_count": len(faults), "peaks": peaks}
    return report | describe_cores(meter.samples[0], meter.samples[scenario.workload.duration_ns])
