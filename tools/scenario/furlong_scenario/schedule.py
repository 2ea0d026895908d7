"""Expands a scenario's fault tables into a timeline. The same scenario and seed give the same timeline."""

import itertools
import random
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatchcase

from .scenario import FaultSeries, Scenario
from .system import ScenarioError
from .topology import Topology

# Host names that are resolved when the fault starts.
ACTIVE_HOST, STANDBY_HOST = "@active", "@standby"
MAX_FAULT_COUNT = 100_000


@dataclass(frozen=True)
class Fault:
    series_index: int
    series: FaultSeries = field(compare=False)
    start_ns: int  # From the workload's start.
    targets: tuple[str, ...]  # Processes or hosts.
    peers: tuple[str, ...]  # Empty: every other host.

    @property
    def end_ns(self) -> int:
        return self.start_ns + self.series.duration_ns


def match_names(patterns: Sequence[str], names: Iterable[str]) -> list[str]:
    """A wildcard never matches ACTIVE_HOST or STANDBY_HOST."""
    return [
        name
        for name in names
        if any(fnmatchcase(name, pattern) and name.startswith("@") == pattern.startswith("@") for pattern in patterns)
    ]


def list_candidates(series: FaultSeries, topology: Topology) -> list[str]:
    aliases = [] if series.is_link_fault or series.kind == "start_late" else [ACTIVE_HOST, STANDBY_HOST]
    if series.processes:
        return [*topology.processes, *(f"{alias}/{role}" for alias in aliases for role in ("publisher", "recovery"))]
    return [*topology.hosts, *aliases]


def check_faults(scenario: Scenario, topology: Topology) -> None:
    for index, series in enumerate(scenario.faults):
        candidates = list_candidates(series, topology)
        for key, patterns in (("processes", series.processes), ("hosts", series.hosts), ("peers", series.peers)):
            for pattern in patterns:
                if not match_names([pattern], candidates):
                    raise ScenarioError(
                        f"faults[{index}].{key}: {pattern!r} matches nothing; the names are "
                        f"{', '.join(candidates[:24])}{', ...' if len(candidates) > 24 else ''}"
                    )
        if series.at_ns >= scenario.workload.duration_ns and scenario.workload.feed is None:
            raise ScenarioError(
                f"faults[{index}].at: {series.at_ns} ns is not below workload.duration, "
                f"{scenario.workload.duration_ns} ns"
            )
        if "feed" in series.traffic and scenario.workload.input == "api":
            raise ScenarioError(f'faults[{index}].traffic: "feed" requires workload.input = "udp" or "multicast"')
        if series.at_update is not None and scenario.workload.unpaced:
            raise ScenarioError(f"faults[{index}].at_update: an unpaced workload has no schedule; use the key at")
        if series.update_delay_ns and any("/reader" not in name for name in match_names(series.processes, candidates)):
            raise ScenarioError(f"faults[{index}].update_delay applies to readers only; use run_fraction")


def generate_start_times(series: FaultSeries, first_ns: int, end_ns: int, generator: random.Random) -> Iterator[int]:
    start_ns = first_ns
    for index in range(series.count) if series.count else itertools.count():
        if series.every_ns and series.random:
            start_ns += int(generator.expovariate(1 / series.every_ns)) + (series.duration_ns if index else 0)
        elif series.every_ns and index:
            start_ns += series.every_ns
        if start_ns >= end_ns or (index and not series.every_ns):
            return
        yield start_ns


def schedule_faults(
    scenario: Scenario, topology: Topology, duration_ns: int, update_times_ns: Mapping[int, int]
) -> list[Fault]:
    """No fault starts after `duration_ns`. `update_times_ns` maps each at_update to its scheduled time."""
    faults: list[Fault] = []
    for index, series in enumerate(scenario.faults):
        generator = random.Random(f"{scenario.seed} faults {index}")
        first_ns = series.at_ns if series.at_update is None else update_times_ns[series.at_update]
        names = match_names(series.processes or series.hosts, list_candidates(series, topology))
        peers = tuple(match_names(series.peers, topology.hosts))
        if ((series.processes or series.hosts) and not names) or (series.peers and not peers):
            continue  # Scaling down removed them.
        for start_ns in generate_start_times(
            series, first_ns, min(series.until_ns or duration_ns, duration_ns), generator
        ):
            targets = sorted(generator.sample(names, min(series.choose, len(names)))) if series.choose else names
            faults.append(Fault(index, series, start_ns, tuple(targets), peers))
            if len(faults) > MAX_FAULT_COUNT:
                raise ScenarioError(f"faults[{index}]: a scenario has at most {MAX_FAULT_COUNT} faults")
    return sorted(faults, key=lambda fault: fault.start_ns)
