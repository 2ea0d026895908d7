"""The hosts and processes that a scenario describes, and how it scales down to a small machine."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from .scenario import MAX_HOST_COUNT, HostGroup, ReaderGroup, Scenario, Table, parse_duration_ns
from .system import MILLISECOND_NS, ScenarioError

FEED_HOST = "feed"
FEEDER_NAMES: dict[str, list[str]] = {"api": [], "udp": ["feeder"], "multicast": ["feeder-a", "feeder-b"]}  # By input.
UNPINNED_CORE_COUNT = 2  # For the runner, the kernel and every sleeping process.
SCALED_RATE_PER_CORE = 100_000
SCALED_MAX_AGE_NS = 50 * MILLISECOND_NS
SCALED_INSTRUMENTS_PER_CORE = 5000
MIN_DEFAULT_TAKEOVER_TIMEOUT_NS = 20 * MILLISECOND_NS  # A shorter timeout needs isolated CPUs.
Role = Literal["publisher", "receiver", "recovery", "reader", "feeder"]


@dataclass(frozen=True)
class ProcessPlan:
    name: str  # HOST/publisher, HOST/receiver, HOST/recovery, HOST/readerINDEX or feed/feeder*.
    host_name: str
    role: Role
    spinning_thread_count: int
    reader: ReaderGroup | None = field(default=None, compare=False)


@dataclass
class Topology:
    hosts: dict[str, HostGroup]  # Without the feed's host.
    processes: dict[str, ProcessPlan]

    def list_hosts(self, role: str) -> list[str]:
        return [name for name, group in self.hosts.items() if role in group.roles]

    def list_remote_hosts(self) -> list[str]:
        """Those of the sites without a publisher."""
        home_site = self.hosts[self.list_hosts("publisher")[0]].site
        return [name for name, group in self.hosts.items() if group.site != home_site]

    def list_processes(self, role: Role) -> list[ProcessPlan]:
        return [process for process in self.processes.values() if process.role == role]

    def count_spinning_threads(self) -> int:
        return sum(process.spinning_thread_count for process in self.processes.values())


def is_server_spinning(host_name: str, hosts: Mapping[str, HostGroup]) -> bool:
    """The product's rule: a recovery server spins if its host does, and a host that it normally serves."""
    group = hosts[host_name]
    return group.idle == "spin" and any(
        other.idle == "spin" and ("publisher" in group.roles or not {"publisher", "recovery"} & set(other.roles))
        for name, other in hosts.items()
        if name != host_name
    )


def list_writer_cpu_keys(group: HostGroup) -> list[str]:
    """One for each polling thread of the host's publisher or receiver."""
    return ["writer_cpu"] + ["sender_cpu"] * ("publisher" in group.roles) + ["mirror_cpu"] * bool(group.mirror_thread)


def plan_processes(host_name: str, group: HostGroup, has_spinning_server: bool) -> list[ProcessPlan]:
    spin_count = int(group.idle == "spin")
    role: Role = "publisher" if "publisher" in group.roles else "receiver"
    processes = [ProcessPlan(f"{host_name}/{role}", host_name, role, len(list_writer_cpu_keys(group)) * spin_count)]
    if "publisher" in group.roles or "recovery" in group.roles:
        processes.append(ProcessPlan(f"{host_name}/recovery", host_name, "recovery", int(has_spinning_server)))
    readers = [reader for reader in group.readers for _ in range(reader.count)]
    return processes + [
        ProcessPlan(f"{host_name}/reader{index}", host_name, "reader", int(reader.wait == "spin"), reader)
        for index, reader in enumerate(readers)
    ]


def plan_topology(scenario: Scenario) -> Topology:
    hosts: dict[str, HostGroup] = {}
    has_mirror = "mirror_group" in scenario.cluster.get("network", {})
    for group in scenario.hosts:
        if has_mirror and group.idle == "spin" and group.mirror_thread is None and not scenario.streams:
            group = group.copy(update={"mirror_thread": True})  # The product's default.
        for name in [group.name] if group.count is None else [f"{group.name}{index}" for index in range(group.count)]:
            if name in hosts:
                raise ScenarioError(f"hosts: two hosts have the name {name!r}")
            hosts[name] = group
        if len(hosts) > MAX_HOST_COUNT:
            raise ScenarioError(f"hosts: expected at most {MAX_HOST_COUNT} hosts, found {len(hosts)} or more")
    processes = [
        process for name in hosts for process in plan_processes(name, hosts[name], is_server_spinning(name, hosts))
    ]
    is_spinning = any(group.idle == "spin" for group in scenario.hosts)
    for name in FEEDER_NAMES[scenario.workload.input]:
        processes.append(ProcessPlan(f"{FEED_HOST}/{name}", FEED_HOST, "feeder", int(is_spinning)))
    topology = Topology(hosts, {process.name: process for process in processes})
    if not topology.list_hosts("publisher"):
        raise ScenarioError('hosts: at least one [[hosts]] table needs roles = ["publisher"]')
    if scenario.workload.unpaced and len(topology.list_hosts("publisher")) > 1:
        raise ScenarioError("workload.unpaced: two unpaced handlers have different feed times; use one publisher")
    if not topology.list_processes("reader"):
        raise ScenarioError("hosts: at least one [[hosts.readers]] table is required")
    return topology


def get_takeover_timeout_ns(scenario: Scenario) -> int:
    if timeout := scenario.cluster.get("failover", {}).get("takeover_timeout"):
        return parse_duration_ns("cluster.failover.takeover_timeout", timeout)
    return min(max(get_max_age_ns(scenario) // 2, MIN_DEFAULT_TAKEOVER_TIMEOUT_NS), 50 * MILLISECOND_NS)


def get_site_max_age_ns(cluster: Table, site: str | None) -> int:
    """`cluster` has the keys of a configuration file."""
    table: Table = next((entry for entry in cluster.get("sites", []) if entry.get("name") == site), {})
    return parse_duration_ns("cluster.max_age", table.get("max_age", cluster.get("max_age", "1ms")))


def get_max_age_ns(scenario: Scenario, site: str | None = None) -> int:
    try:
        return get_site_max_age_ns(scenario.cluster, site)
    except ValueError as error:
        raise ScenarioError(str(error)) from None


def count_required_cores(scenario: Scenario) -> int:
    return max(scenario.cores or 0, plan_topology(scenario).count_spinning_threads() + UNPINNED_CORE_COUNT)


def scale_down(scenario: Scenario, core_count: int) -> tuple[Scenario, str]:
    """Return a variant with the same faults that `core_count` shared cores can run, and a description of it."""
    scaled = scenario.copy(deep=True)
    for group in scaled.hosts:
        group.idle = "sleep"
        group.mirror_thread = None
        if group.count is not None:
            group.count = min(group.count, 2 * core_count)
        for reader in group.readers:
            reader.wait = "sleep"
            reader.count = min(reader.count, 2 * core_count)
    workload = scaled.workload
    peak_rates = [peak.rate for peak in workload.peaks if peak.duration_ns >= SCALED_MAX_AGE_NS]
    rate_factor = min(1.0, SCALED_RATE_PER_CORE * core_count / max(workload.rate, workload.burst_rate, *peak_rates))
    for peak in workload.peaks:
        peak.rate *= rate_factor
    workload.rate *= rate_factor
    workload.burst_rate *= rate_factor
    workload.instruments = min(workload.instruments, SCALED_INSTRUMENTS_PER_CORE * core_count)
    for series in scaled.faults:
        if series.at_update is not None and workload.feed is None:
            series.at_update = int(series.at_update * rate_factor)
    max_age_ns = max(get_max_age_ns(scenario), SCALED_MAX_AGE_NS)
    scaled.cluster["max_age"] = f"{max_age_ns}ns"
    if get_takeover_timeout_ns(scaled) < MIN_DEFAULT_TAKEOVER_TIMEOUT_NS:
        del scaled.cluster["failover"]["takeover_timeout"]
    scaled.cluster.setdefault("network", {})["idle_sleep"] = "1ms"
    scaled.cluster.setdefault("recovery", {})["request_timeout"] = "20ms"
    topology = plan_topology(scaled)
    return scaled, (
        f"scaled down, because the scenario needs {count_required_cores(scenario)} cores and has {core_count}: "
        f"{len(topology.hosts)} hosts, {len(topology.list_processes('reader'))} readers, sleeping waits, "
        f"max_age {max_age_ns / MILLISECOND_NS:g} ms, generated rates x{rate_factor:.3g}; targets do not apply"
    )
