"""Where the time of a run on separate machines went, as Markdown."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from ..report import Report
from ..summary import format_duration
from .roles import OBSERVER_NAME
from .usage import Usage

HOP_COUNT = 3  # From the feed to the publisher, to a forwarding host, and to the reader's host.
MACHINE_STATES = ("user", "system", "disk", "stolen", "idle")
DAEMON_ROLES = ("publisher", "receiver", "recovery")
OUTLIER_SHARE = 0.1  # Of a machine's CPUs, above the median machine's.


@dataclass(frozen=True)
class HostTimes:
    name: str
    is_active_publisher: bool
    has_fault: bool
    round_trip_ns: int
    usage: Usage
    counters: Counter[str]
    observer: Report  # Histograms.
    readers: list[Report]
    live_fraction: float
    gap_counts_by_cause: Counter[str]  # Of all its readers.

    def get_callback_ns(self, key: str) -> int:
        return int(statistics.median_high(reader[key] for reader in self.readers))


def get_share(usage: Usage, *keys: str) -> float:
    """Return the share of the machine's CPUs."""
    return sum(usage.get(f"{key}_cores", 0) for key in keys) / sum(usage[f"{state}_cores"] for state in MACHINE_STATES)


def get_daemon_queued_cores(usage: Usage) -> float:
    return sum(usage.get(f"{role}_queued_cores", 0) for role in DAEMON_ROLES)


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def format_table(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    lines = ["| " + " | ".join(row) + " |" for row in (header, *rows)]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])


def list_host_times(report: Report, boots: dict[str, dict[str, Any]], faulted_hosts: set[str]) -> list[HostTimes]:
    """`boots` maps a directory's name to its host.json. A host is described by the boot that ran to the end."""
    hosts = []
    for directory_name, boot in boots.items():
        readers = {
            reader["name"].partition("/")[2]: reader
            for reader in report["readers"]
            if reader["name"].startswith(f"{directory_name}/")
        }
        observer = readers.pop(f"{OBSERVER_NAME}.0", None)
        if not boot.get("is_finished") or "usage" not in boot or observer is None:
            continue
        counters: Counter[str] = Counter()
        for entry in boot["counters"]:
            counters.update(entry["counters"] if entry["role"] != "reader" else {})
        measured = [reader for reader in readers.values() if reader["latency"]["count"]] or [observer]
        hosts.append(
            HostTimes(
                boot["host"],
                is_active_publisher=counters["is_active"] > 0,
                has_fault=bool(boot["crashes"]) or boot["host"] in faulted_hosts,
                round_trip_ns=boot["idle_round_trip_ns"],
                usage=boot["usage"],
                counters=counters,
                observer=observer["latency"],
                readers=[reader["latency"] for reader in measured],
                live_fraction=statistics.median_low(reader["live_fraction"] or 0 for reader in measured),
                gap_counts_by_cause=sum((Counter(reader["gap_counts_by_cause"]) for reader in measured), Counter()),
            )
        )
    return hosts


def format_limit(report: Report, hosts: Sequence[HostTimes]) -> str:
    round_trip_ns = statistics.median_high(host.round_trip_ns for host in hosts)
    limit_ns = HOP_COUNT * round_trip_ns / 2
    typical_ns = statistics.median_high(host.get_callback_ns("p50_ns") for host in hosts)
    return (
        f"The typical update took {format_duration(typical_ns)} to the median host's readers. The limit is "
        f"{format_duration(limit_ns)}: {HOP_COUNT} hops (feed, publisher, forwarding host), each half of the median "
        f"round trip to the feeder's machine before the load, {format_duration(round_trip_ns)}. "
        f"Clocks agree within {format_duration(report['clock_error_ns'])}."
    )


def format_phases(report: Report, publishers: Sequence[HostTimes], others: Sequence[HostTimes]) -> str:
    callbacks = [{key: host.get_callback_ns(key) for key in ("p50_ns", "p99_ns")} for host in others]
    phases = {
        "Sent by the feed": [report["histograms"][name] for name in ("feeder",) if name in report["histograms"]],
        "In the publisher's ring": [host.observer for host in publishers],
        "In another host's ring": [host.observer for host in others],
        "In its median reader's callback": callbacks,
    }
    rows = [
        [phase]
        + [
            format_duration(get_percentile([histogram[key] for histogram in histograms], fraction))
            for key in ("p50_ns", "p99_ns")
            for fraction in (0.5, 0.9, 1)
        ]
        for phase, histograms in phases.items()
        if histograms
    ]
    header = ["From the scheduled time until", "Typical: median host", "90%", "Last"]
    return format_table([*header, "Slowest 1%: median host", "90%", "Last"], rows)


def format_usage_row(name: str, usages: Sequence[Usage], live_fraction: float) -> list[str]:
    usage = {key: statistics.mean(item.get(key, 0) for item in usages) for key in set().union(*usages)}
    roles = (*DAEMON_ROLES, "reader", "feeder")
    own_user, own_system = (get_share(usage, *(f"{role}_{mode}" for role in roles)) for mode in ("user", "system"))
    other_share = max(get_share(usage, "user", "system") - own_user - own_system, 0)
    idle = get_share(usage, "idle")
    shares = [own_user, own_system, other_share, get_share(usage, "disk"), get_share(usage, "stolen")]
    shares += [idle * live_fraction, idle * (1 - live_fraction)]
    rates = [f"{usage[key] / 1e6:.0f}" for key in ("sent_bytes", "received_bytes")]
    return [name, *(f"{share:.0%}" for share in shares), *rates]


def format_usage(feeder_usage: Usage, groups: dict[str, Sequence[HostTimes]]) -> str:
    rows = [format_usage_row("The feed's", [feeder_usage], 1)] + [
        format_usage_row(name, [host.usage for host in hosts], statistics.mean(host.live_fraction for host in hosts))
        for name, hosts in groups.items()
        if hosts
    ]
    header = ["Machine, share of its CPUs", "Computing", "System calls", "Kernel and other programs", "Disk", "Stolen"]
    return format_table([*header, "Idle, readers live", "Idle, readers not live", "MB/s out", "MB/s in"], rows)


def find_delay_cause(host: HostTimes, hosts: Sequence[HostTimes]) -> str:
    def get_excess_share(*keys: str) -> float:
        return get_share(host.usage, *keys) - statistics.median(get_share(other.usage, *keys) for other in hosts)

    if host.has_fault:
        return "A fault"
    if get_excess_share("stolen") > OUTLIER_SHARE:
        return "A slower machine"
    if host.usage["sent_bytes"] > 1e6 + 2 * statistics.median(other.usage["sent_bytes"] for other in hosts):
        return "More work"
    if get_excess_share("user", "system") > OUTLIER_SHARE:
        return "A slower machine"  # It needs more CPU time for the same work.
    return "Waiting for repairs" if host.counters["updates_missed"] else "Waiting for the network"


def format_last_hosts(hosts: Sequence[HostTimes], last_count: int) -> str:
    """`hosts` is sorted by latency."""
    median = hosts[(len(hosts) - 1) // 2]
    labeled_hosts = [(host, host.name, find_delay_cause(host, hosts)) for host in reversed(hosts[-last_count:])]
    rows = [
        [
            label,
            format_duration(host.get_callback_ns("p99_ns")),
            f"{host.live_fraction:.1%}",
            f"{get_share(host.usage, 'user', 'system'):.0%}",
            f"{get_share(host.usage, 'stolen'):.0%}",
            f"{get_daemon_queued_cores(host.usage):.2f}",
            f"{host.usage['sent_bytes'] / 1e6:.0f}",
            f"{host.counters['updates_missed']:,}",
            f"{host.counters['snapshots_installed']:,}",
            ", ".join(f"{count} {name}" for name, count in host.gap_counts_by_cause.most_common()) or "0",
            cause,
        ]
        for host, label, cause in [*labeled_hosts, (median, f"{median.name}, the median", "")]
    ]
    header = ["Last hosts", "Slowest 1%", "Time live", "Busy", "Stolen", "Daemon threads queued", "MB/s out"]
    return format_table([*header, "Updates missed", "Snapshots", "Readers' gaps", "Probable cause"], rows)


def format_time_table(report: Report, feeder_usage: Usage, hosts: Sequence[HostTimes]) -> str:
    publishers = [host for host in hosts if host.is_active_publisher]
    others = sorted((host for host in hosts if host not in publishers), key=lambda host: host.get_callback_ns("p99_ns"))
    if not others:
        return "No host without the active publisher ran to the end.\n"
    last_count = max(len(others) // 10, 1)
    groups: dict[str, Sequence[HostTimes]] = {
        "The active publisher's": publishers,
        "The fastest 90% of the others": others[:-last_count],
        "The last 10%": others[-last_count:],
    }
    sections = [
        format_limit(report, others),
        format_phases(report, publishers, others),
        format_usage(feeder_usage, groups),
        format_last_hosts(others, last_count),
    ]
    return "\n\n".join(sections) + "\n"
