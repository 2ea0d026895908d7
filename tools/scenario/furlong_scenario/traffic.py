"""How many bytes an update takes on the wire, and how much of the stream a host receives."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster
from .report import Report


@dataclass(frozen=True)
class InterfaceBytes:
    """Ethernet bytes. A batch of datagrams counts its headers once."""

    received: int
    sent: int


def read_interface_bytes() -> dict[str, InterfaceBytes]:
    rows = (line.replace(":", " ").split() for line in Path("/proc/self/net/dev").read_text().splitlines()[2:])
    return {row[0]: InterfaceBytes(int(row[1]), int(row[9])) for row in rows}


@dataclass(frozen=True)
class PublisherSample:
    incarnation_count: int
    counters: Counter[str]
    sent_bytes: int  # By its whole host.


def sample_publishers(cluster: Cluster) -> dict[str, PublisherSample]:
    ports = read_interface_bytes()
    return {
        name: PublisherSample(
            len(cluster.processes[f"{name}/publisher"].incarnations),
            Counter(cluster.read_counters(name).get("publisher", {})),
            ports[cluster.hosts[name].port_name].received,
        )
        for name in cluster.topology.list_hosts("publisher")
    }


def get_live_bytes(cluster: Cluster, counters: Counter[str]) -> float:
    """Return the UDP payload of one copy of the stream, or 0 if the counters do not give it."""
    network = cluster.scenario.cluster.get("network", {})
    if "live_bytes_encoded" in counters or network.get("transport") == "unicast":
        return counters["live_bytes_encoded"]
    return counters["live_bytes_sent"] / (2 if "mirror_group" in network else 1)


def measure_publisher_traffic(cluster: Cluster, first: dict[str, PublisherSample], update_count: int) -> Report:
    """`first` is from the workload's start. After a failover, every publisher's host counts as active."""
    last = sample_publishers(cluster)
    totals: Counter[str] = Counter()
    for name, sample in last.items():
        totals.update(sample.counters)
        if sample.incarnation_count == first[name].incarnation_count:
            totals.subtract(first[name].counters)
    active_hosts = list(last) if totals["takeovers"] else [cluster.local_host]
    sent_bytes = sum(last[name].sent_bytes - first[name].sent_bytes for name in active_hosts)
    report: Report = {"publisher_sent_bytes_per_update": sent_bytes / max(update_count, 1)}
    if (live_bytes := get_live_bytes(cluster, totals)) and totals["updates_published"]:
        report["live_bytes_per_update"] = live_bytes / totals["updates_published"]
    return report


def measure_received_fraction(cluster: Cluster, update_count: int) -> Report:
    """An upper bound: a ring has a position for each update that its host received, and also for heartbeats."""
    hosts = {plan.host_name for plan in cluster.topology.list_processes("reader")}
    positions = [
        entry["counters"]["ring_position"]
        for name in hosts.difference(cluster.topology.list_hosts("publisher"))
        for entry in cluster.read_statistics(name)
        if entry["role"] == "reader"
    ]
    return {"max_host_received_fraction": min(max(positions) / max(update_count, 1), 1)} if positions else {}
