"""Describes a finished run to furlong_scenario_checker and returns its result."""

import json
import subprocess
from collections.abc import Iterable, Sequence

from .cluster import Cluster
from .injector import FAILOVER_LIMIT_NS, FaultEvent
from .link_faults import FEED_PORT_OFFSETS
from .report import Report, add_violation
from .system import MILLISECOND_NS, SECOND_NS, ScenarioError, get_time_ns
from .topology import get_max_age_ns, get_takeover_timeout_ns

MIN_STALL_FREE_TIMEOUT_NS = 50 * MILLISECOND_NS
RESUME_TIME_NS = 5 * MILLISECOND_NS  # After a pause, until a publisher's full socket accepts the feed again.


def list_incarnations(cluster: Cluster, reader_names: Iterable[str]) -> list[str]:
    return [
        incarnation.name
        for name in sorted(reader_names)
        for incarnation in cluster.processes[name].incarnations
        if incarnation.record_path.exists()
    ]


def describe_failover(cluster: Cluster, event: FaultEvent, events: Sequence[FaultEvent]) -> Report:
    """The time limit does not apply to a reader that another fault affects meanwhile."""
    excused_readers = set(event.frozen_readers)
    is_required = not cluster.options.is_scaled_down
    for other in events:
        is_over = other.end_ns is not None and other.end_ns < event.start_ns
        if other is not event and not is_over and other.start_ns < event.start_ns + FAILOVER_LIMIT_NS:
            excused_readers |= other.readers or set()
            is_required &= other.readers is not None and not other.disturbs_publisher
    readers = list_incarnations(cluster, {reader.name for reader in cluster.readers} - excused_readers)
    return {"failover": "required" if is_required else "possible", "failover_readers": readers} if readers else {}


def describe_fault(cluster: Cluster, event: FaultEvent, events: Sequence[FaultEvent]) -> Report:
    fault: Report = {"name": event.name, "start_ns": event.start_ns}
    if event.end_ns is not None:
        fault["end_ns"] = event.end_ns
    if event.readers is not None:
        fault["readers"] = list_incarnations(cluster, event.readers)
    if event.kind == "pause":
        fault["paused_readers"] = list_incarnations(cluster, event.targeted_readers.intersection(event.targets))
    if event.failed_host:
        fault["failed_host"] = event.failed_host
    return fault | (describe_failover(cluster, event, events) if event.stops_active_publisher else {})


def split_at_overflows(start_ns: int, overflows: Iterable[tuple[int, int]]) -> list[Report]:
    """Return the intervals from start_ns on that contain no overflow. The last one has no end."""
    intervals: list[Report] = []
    for before_ns, after_ns in overflows:
        if before_ns > start_ns:
            intervals.append({"start_ns": start_ns, "end_ns": before_ns})
        start_ns = max(start_ns, after_ns)
    return [*intervals, {"start_ns": start_ns}]


def list_complete_feed_intervals(cluster: Cluster, events: Sequence[FaultEvent]) -> list[Report]:
    """Return the intervals after the last fault on a publisher or on its feed in which one line lost nothing."""
    if any("feed" in series.traffic for series in cluster.scenario.faults):
        return []
    intervals = []
    for plan in cluster.topology.list_processes("publisher"):
        names = {plan.name, plan.host_name, *(feeder.name for feeder in cluster.topology.list_processes("feeder"))}
        own_events = [event for event in events if event.kind in ("feed_gap", "overload") or names & {*event.targets}]
        end_times_ns = [
            event.end_ns + (RESUME_TIME_NS if event.kind in ("pause", "pause_thread") else SECOND_NS)
            for event in own_events
            if event.end_ns is not None
        ]
        if len(end_times_ns) == len(own_events):
            for offset in FEED_PORT_OFFSETS:
                intervals += split_at_overflows(max(end_times_ns, default=0), cluster.feed_overflows[plan.name, offset])
    return intervals


def list_publisher_intervals(cluster: Cluster) -> list[Report]:
    comparison = cluster.scenario.publisher_comparison
    return comparison.list_intervals(cluster.start_time_ns, cluster.trace.duration_ns) if comparison else []


def describe_site(cluster: Cluster, host_name: str) -> Report:
    site = cluster.topology.hosts[host_name].site
    if site is None:
        return {}
    is_remote = host_name in cluster.topology.list_remote_hosts()
    return {"max_age_ns": get_max_age_ns(cluster.scenario, site), "is_at_remote_site": is_remote}


def describe_run(cluster: Cluster, events: Sequence[FaultEvent]) -> Report:
    targeted_readers = {name for event in events for name in event.targeted_readers}
    feed_series = [series for series in cluster.scenario.faults if "feed" in series.traffic]
    run: Report = {
        "feed": cluster.trace.path.name,
        "feeders": [
            incarnation.record_path.name
            for feeder in cluster.feeders
            for incarnation in feeder.incarnations
            if incarnation.record_path.exists()
        ],
        "taps": [tap.incarnations[0].record_path.name for tap in cluster.taps],
        "max_age_ns": get_max_age_ns(cluster.scenario),
        "feed_delay_ns": max(
            (series.delay_ns for series in feed_series if series.kind in ("delay", "reorder")), default=0
        ),
        "readers": [
            {
                "name": incarnation.name,
                "host": cluster.topology.processes[reader.name].host_name,
                "record": incarnation.record_path.name,
                "is_targeted": reader.name in targeted_readers,
                "is_killed": incarnation.is_killed,
                "start_ns": incarnation.start_ns,
                **describe_site(cluster, cluster.topology.processes[reader.name].host_name),
            }
            for reader in cluster.readers
            for incarnation in reader.incarnations
            if incarnation.record_path.exists()
        ],
        "faults": [describe_fault(cluster, event, events) for event in events],
        "complete_feed_intervals": list_complete_feed_intervals(cluster, events),
        "checks_epoch_stability": not cluster.options.is_scaled_down,
        "publisher_intervals": list_publisher_intervals(cluster),
    }
    # On shared cores a publisher can really stall for the takeover timeout, and on any for a short one.
    has_short_timeout = get_takeover_timeout_ns(cluster.scenario) < MIN_STALL_FREE_TIMEOUT_NS
    has_standby = len(cluster.topology.list_hosts("publisher")) > 1
    may_stall = cluster.options.is_scaled_down or (has_short_timeout and has_standby)
    if not may_stall and not any(event.disturbs_publisher for event in events):
        run["max_epoch_count"] = 1
    return run


def run_checker(cluster: Cluster, events: Sequence[FaultEvent]) -> Report:
    run_path, result_path = cluster.directory / "run.json", cluster.directory / "result.json"
    run_path.write_text(json.dumps(describe_run(cluster, events), indent=1))
    command = [cluster.get_program("furlong_scenario_checker"), str(run_path), f"--output={result_path}"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode not in (0, 1):
        message = f"the checker ended with exit_status={result.returncode}: {result.stderr.strip()}"
        raise ScenarioError("\n".join([*cluster.crashes, message]))
    report: Report = json.loads(result_path.read_text())
    for crash in cluster.crashes:
        add_violation(report, "process_crash", crash)
    end_times_ns = {item.name: item.end_ns for reader in cluster.readers for item in reader.incarnations}
    for reader in report["readers"]:
        reader["end_ns"] = (end_times_ns[reader["name"]] or get_time_ns()) - cluster.start_time_ns
    report["host_count"] = len(cluster.topology.hosts)
    report["reader_count"] = len(cluster.readers)
    report["duration_ns"] = cluster.trace.duration_ns
    report["offered_rate"] = cluster.trace.update_count * 1e9 / max(cluster.trace.duration_ns, 1)
    report["bursts"] = cluster.trace.bursts
    report["fault_count"] = len(events)
    report["faults"] = [
        {
            "name": event.name,
            "kind": event.kind,
            "start_ns": max(event.start_ns - cluster.start_time_ns, 0),
            "end_ns": None if event.end_ns is None else event.end_ns - cluster.start_time_ns,
        }
        for event in events
    ]
    return report
