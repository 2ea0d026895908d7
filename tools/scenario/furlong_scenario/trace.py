"""Prepares the binary feed file that the feeder replays."""

import json
from dataclasses import dataclass
from pathlib import Path

from .scenario import Scenario, Workload
from .symbol_moves import MOVING_SYMBOL, insert_symbol_moves
from .system import ScenarioError, run_command

BINARY_FEED_MAGIC = b"FURLFEED"
FIXED_RECORD_MAGIC = BINARY_FEED_MAGIC + b"\x01"


@dataclass(frozen=True)
class Trace:
    path: Path
    schedule_path: Path
    feeder_options: list[str]  # Without the schedule file.
    duration_ns: int
    update_count: int
    max_instrument_id: int
    symbols: list[str]
    bursts: list[list[int]]
    update_times_ns: dict[int, int]  # For the indexes that faults name.


def has_prefix(path: str, prefix: bytes) -> bool:
    try:
        with open(path, "rb") as file:
            return file.read(len(prefix)) == prefix
    except OSError as error:
        raise ScenarioError(f"feed={path}: {error.strerror}") from None


def list_retiming_points(workload: Workload) -> list[tuple[int, int]]:
    """Return the times of a feed at the constant rate, with the times that make the peaks of it. Empty without any."""
    points_ns, excess_ns = [], 0
    for peak in workload.peaks:
        points_ns.append((peak.at_ns + excess_ns, peak.at_ns))
        excess_ns += round(peak.duration_ns * (peak.rate / workload.rate - 1))
        points_ns.append((peak.end_ns + excess_ns, peak.end_ns))
    return points_ns and [*points_ns, (workload.trace_duration_ns + excess_ns, workload.trace_duration_ns)]


def write_feed_file(scenario: Scenario, binary_directory: Path, path: Path) -> None:
    workload = scenario.workload
    convert = [str(binary_directory / "furlong"), "convert", "--fixed-records"]
    if book_depth := scenario.cluster.get("book_depth"):
        convert.append(f"--book-depth={book_depth}")
    if workload.refresh_cycle_ns and not (workload.feed and has_prefix(workload.feed, BINARY_FEED_MAGIC)):
        convert.append(f"--refresh-cycle={workload.refresh_cycle_ns}ns")
    if workload.feed is None:
        points_ns = list_retiming_points(workload)
        generator_options = {
            "seed": scenario.seed,
            "instrument-count": workload.instruments,
            "symbol-root": workload.symbol_root,
            "duration": f"{points_ns[-1][0] if points_ns else workload.trace_duration_ns}ns",
            "rate": workload.rate,
            "min-opening-rate": workload.min_opening_rate,
            "burst-rate": workload.burst_rate,
            "burst-period": f"{workload.burst_period_ns}ns",
            "burst-duration": f"{workload.burst_duration_ns}ns",
            "burstiness": workload.burstiness,
            "zipf-exponent": workload.zipf_exponent,
            "updates-per-instant": workload.updates_per_instant,
        }
        run_command(
            [*convert, "--generate", str(path), *(f"--{key}={value}" for key, value in generator_options.items())]
        )
        edit = [str(binary_directory / "furlong_scenario_feeder"), f"--feed={path}"]
        if points_ns:
            run_command([*edit, *(f"--retime={time_ns}" for point in points_ns for time_ns in point)])
        if workload.traffic != "market":
            run_command([*edit, f"--replace-traffic={workload.traffic}"])
        if workload.symbol_moves_per_second:
            insert_symbol_moves(path, workload)
    elif has_prefix(workload.feed, FIXED_RECORD_MAGIC):
        path.symlink_to(workload.feed)
    else:
        run_command([*convert, workload.feed, str(path)])


def prepare_trace(scenario: Scenario, binary_directory: Path, directory: Path) -> Trace:
    """A generated trace repeats for the workload's duration. A given file is played once."""
    workload = scenario.workload
    path = directory / "trace.feed"
    write_feed_file(scenario, binary_directory, path)
    describe = [str(binary_directory / "furlong_scenario_feeder"), "--describe"]
    options = [f"--feed={path}"]
    speed = workload.speed
    if workload.feed is None:
        options += [f"--duration-ns={workload.duration_ns}", f"--period-ns={workload.trace_duration_ns}"]
    elif workload.fit_feed:
        speed = json.loads(run_command([*describe, *options]))["duration_ns"] / workload.duration_ns or 1
    options.append(f"--speed={speed}")
    burst_rate = min((peak.rate for peak in workload.peaks), default=workload.burst_rate)
    if burst_rate > workload.rate and workload.feed is None:
        options.append(f"--burst-min-rate={(workload.rate + burst_rate) / 2 * workload.speed}")
    indexes = [series.at_update for series in scenario.faults if series.at_update is not None]
    schedule_path = directory / "trace.schedule"
    describe += [f"--schedule={schedule_path}", *(f"--update-index={index}" for index in indexes)]
    description = json.loads(run_command([*describe, *options]))
    if workload.symbol_moves_per_second:
        description["symbols"] = [symbol for symbol in description["symbols"] if symbol != MOVING_SYMBOL]
    for index in indexes:
        if index >= description["update_count"]:
            raise ScenarioError(f"at_update = {index}: the workload has {description['update_count']} updates")
    return Trace(
        path,
        schedule_path,
        options,
        update_times_ns=dict(zip(indexes, description.get("update_times_ns", []))),
        **{key: description[key] for key in ("duration_ns", "update_count", "max_instrument_id", "symbols", "bursts")},
    )
