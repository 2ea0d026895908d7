"""Figures that the runner takes itself: resource use, the daemons' counters and bytes on the wire."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .report import Report
from .cluster import Cluster
from .hosts import get_receive_buffer_drop_count
from .link_faults import FEED_PORT_OFFSETS
from .processes import ResourceUsage, read_resource_usage
from .system import SECOND_NS, get_time_ns


@dataclass(frozen=True)
class UsageSample:
    time_ns: int
    usage_by_process: dict[str, ResourceUsage]


def sample_resource_usage(cluster: Cluster) -> UsageSample:
    sample = UsageSample(get_time_ns(), {})
    for name, process in cluster.processes.items():
        if process.process_id is not None:
            with suppress(OSError):  # It has just ended.
                sample.usage_by_process[name] = read_resource_usage(process.process_id)
    return sample


def count_socket_drops(process_id: int) -> Counter[int]:
    """Return the kernel's count of dropped receives by port, for the UDP sockets in the process's namespace."""
    drop_counts: Counter[int] = Counter()
    for row in map(str.split, Path(f"/proc/{process_id}/net/udp").read_text().splitlines()[1:]):
        drop_counts[int(row[1].partition(":")[2], 16)] += int(row[-1])
    return drop_counts


async def record_feed_overflows(cluster: Cluster, feed_end: asyncio.Event) -> None:
    """Only a scenario that sets the socket buffers' size counts an overflow as a feed fault."""
    drop_counts: Counter[tuple[int, int]] = Counter()  # By process id and port.
    is_running = "socket_buffer_bytes" in cluster.scenario.cluster.get("network", {})
    previous_sample_ns = 0
    while is_running:
        await asyncio.sleep(0.02)
        is_running = not feed_end.is_set()
        sample_ns = get_time_ns()
        for plan in cluster.topology.list_processes("publisher"):
            if (process_id := cluster.processes[plan.name].process_id) is None:
                continue
            with suppress(OSError):  # It has just ended.
                counts = count_socket_drops(process_id)
                for offset in FEED_PORT_OFFSETS:
                    port = cluster.base_port + offset
                    if counts[port] > drop_counts[process_id, port]:
                        drop_counts[process_id, port] = counts[port]
                        cluster.feed_overflows[plan.name, offset].append((previous_sample_ns, get_time_ns()))
        previous_sample_ns = sample_ns


def measure_processes(cluster: Cluster, first: UsageSample, last: UsageSample) -> Report:
    """Resident bytes include the mapped segment. CPU use covers the processes that were never restarted."""
    names_by_role = defaultdict(list)
    for name in last.usage_by_process:
        names_by_role[cluster.topology.processes[name].role].append(name)
    resources = {}
    for role, names in names_by_role.items():
        usages = [(first.usage_by_process.get(name), last.usage_by_process[name]) for name in names]
        cpu_seconds = [
            new.cpu_seconds - old.cpu_seconds for old, new in usages if old and old.process_id == new.process_id
        ]
        resources[role] = {
            "process_count": len(names),
            "mean_cores": sum(cpu_seconds) / max(len(cpu_seconds), 1) * SECOND_NS / (last.time_ns - first.time_ns),
            "first_max_resident_bytes": max((old.resident_bytes for old, _ in usages if old), default=0),
            "last_max_resident_bytes": max(new.resident_bytes for _, new in usages),
            "first_max_descriptor_count": max((old.descriptor_count for old, _ in usages if old), default=0),
            "last_max_descriptor_count": max(new.descriptor_count for _, new in usages),
        }
    report: Report = {"resources": resources}
    # A recovery host has a larger ring.
    plain_names = [name for name in names_by_role["receiver"] if not cluster.topology.hosts[name.split("/")[0]].roles]
    if plain_names:
        report["receiver_max_resident_bytes"] = max(last.usage_by_process[name].resident_bytes for name in plain_names)
    return report


def measure_network(cluster: Cluster, byte_counts: Mapping[str, int]) -> Report:
    counters = {name: cluster.read_counters(name) for name in cluster.topology.hosts}
    totals: Counter[str] = Counter()
    for counters_by_role in counters.values():
        for values in counters_by_role.values():
            totals.update(values)
    report: Report = {
        "counters": counters,
        "socket_buffer_drop_count": sum(get_receive_buffer_drop_count(host) for host in cluster.hosts.values()),
        "repair_request_count": totals["repair_requests_sent"],
        "network_snapshot_count": totals["snapshots_installed"],
    }
    if byte_counts:
        series_bytes = {name.removeprefix("series"): count for name, count in byte_counts.items() if "series" in name}
        report["impaired_bytes_by_fault"] = series_bytes
        report["min_impaired_bytes"] = min(series_bytes.values())
        report["distinct_lost_bytes"] = byte_counts["distinct_lost"]
        report["recovery_sent_bytes"] = byte_counts["recovery_sent"]
        if byte_counts["distinct_lost"]:
            report["repair_amplification"] = byte_counts["recovery_sent"] / byte_counts["distinct_lost"]
    return report
