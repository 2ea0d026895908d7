"""Runs a scenario: real processes on emulated hosts, with injected faults, checked against an independent oracle.

Exit status: 0 without a violation, 1 with one, 2 if the run could not be set up or completed.
"""

import argparse
import dataclasses
import json
import math
import os
import sys
from pathlib import Path

from .report import Report, add_violation
from .cluster import RunOptions
from .html_report import format_html_report
from .partitions import count_partition_threads, run_partitions
from .run import run_scenario
from .sandbox import call_in_sandbox
from .scenario import SOURCE_DIRECTORY, Limit, Scenario, find_scenario_path, list_scenario_names, load_scenario
from .schedule import check_faults
from .streams import count_spinning_threads, run_streams
from .summary import format_summary, format_value, write_percentile_files
from .system import ScenarioError
from .topology import UNPINNED_CORE_COUNT, count_required_cores, plan_topology, scale_down

MIN_SUSTAINED_RATE_RATIO = 0.99


def parse_output_path(text: str) -> Path:
    path = Path(text).resolve()
    if not path.parent.is_dir() or path.is_dir():
        raise argparse.ArgumentTypeError(f"{text} is not a file name in an existing directory")
    return path


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="run-scenario", description=__doc__, epilog=f"scenarios: {', '.join(list_scenario_names())}"
    )
    add = parser.add_argument
    add("scenario", metavar="NAME_OR_TOML", help="a name from scenarios/, or a file (see docs/scenarios.md)")
    add("--seed", type=int, metavar="N", help="replaces the scenario's seed")
    add("--feed", type=Path, metavar="FILE", help="play this feed file (CSV, binary or DBN) instead of the generator")
    add("--report", type=parse_output_path, metavar="FILE", help="write the report as JSON")
    add("--final-state", type=parse_output_path, metavar="FILE", help="write a remote reader's last state as CSV")
    add("--html", type=parse_output_path, metavar="FILE", help="write the report as one HTML page")
    add("--histograms", type=Path, metavar="DIRECTORY", help="write each histogram in HdrHistogram's percentile format")
    add("--artifacts", type=Path, metavar="DIRECTORY", help="keep the logs, the configuration and the records")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="replace a key, as in workload.rate=5e6")
    add("--cores", type=int, metavar="N", help="scale down as on a machine with N cores")
    add("--no-pin", action="store_true", help="do not pin spinning threads, for a machine that others use")
    add("--verbose", action="store_true", help="print each fault as it starts, and the latency histograms")
    arguments = parser.parse_args()
    if arguments.cores is not None and arguments.cores < 1:
        parser.error(f"--cores {arguments.cores}: expected at least 1")
    return arguments


def read_scenario(arguments: argparse.Namespace) -> Scenario:
    path = find_scenario_path(arguments.scenario)
    scenario = load_scenario(path, arguments.set + [f"seed={arguments.seed}"] * (arguments.seed is not None))
    if arguments.feed is not None:
        scenario.workload.feed = str(arguments.feed.resolve())
    try:
        check_faults(scenario, plan_topology(scenario))
    except ScenarioError as error:
        raise ScenarioError(f"{path}: {error}") from None
    return scenario


def search_max_rate(scenario: Scenario, options: RunOptions) -> Report:
    """Bisect on a logarithmic scale. Return the report of the fastest run that held its rate without a gap."""
    search = scenario.rate_search
    assert search is not None
    low_rate, high_rate = search.min_rate, search.max_rate
    best_report, trials = None, []
    for _ in range(search.steps):
        rate = math.sqrt(low_rate * high_rate)
        trial = scenario.copy(deep=True)
        trial.workload.speed = rate / trial.workload.rate
        run = run_partitions if scenario.partitions else run_scenario
        report = call_in_sandbox(run, trial, dataclasses.replace(options, may_overload=True))
        is_held = (
            report["gap_count"] == 0
            and report["blind_reader_seconds"] == 0
            and report["published_rate"] >= MIN_SUSTAINED_RATE_RATIO * report["offered_rate"]
        )
        trials.append(
            {key: report[key] for key in ("offered_rate", "published_rate", "gap_count")} | {"is_held": is_held}
        )
        print("  " + ", ".join(f"{key} {format_value(key, value)}" for key, value in trials[-1].items()), flush=True)
        if report["violation_count"]:
            return report | {"rate_trials": trials}
        if is_held:
            low_rate, best_report = rate, report
        else:
            high_rate = rate
    return (best_report or report) | {
        "rate_trials": trials,
        "max_rate": best_report["published_rate"] if best_report else 0,
    }


def add_violations(report: Report, other: Report, run_name: str) -> None:
    report["violation_count"] += other["violation_count"]
    report["violations"] += [item | {"message": f"{run_name}: {item['message']}"} for item in other["violations"]]


def add_unpaced_ratio(report: Report, scenario: Scenario, options: RunOptions) -> None:
    unpaced = scenario.copy(deep=True)
    unpaced.workload.unpaced = True
    options = dataclasses.replace(options, may_overload=True, final_state_path=None, artifact_directory=None)
    result = call_in_sandbox(run_scenario, unpaced, options)
    report["publisher_unpaced_rate_ratio"] = result["publisher_unpaced_rate_ratio"]
    report["unpaced_rate"] = result["published_rate"]
    add_violations(report, result, "unpaced run")


def measure_streams(scenario: Scenario, options: RunOptions) -> Report:
    report: Report = call_in_sandbox(run_streams, scenario, options)
    if not (scenario.streams and scenario.streams.compare_with_one) or options.is_scaled_down:
        return report
    result = call_in_sandbox(run_scenario, scenario, dataclasses.replace(options, artifact_directory=None))
    report |= {f"one_stream_{key}": result[key] for key in ("remote_p50_ns", "remote_p999_ns")}
    report["stream_p999_ratio"] = report["remote_p999_ns"] / result["remote_p999_ns"]
    add_violations(report, result, "run with one stream")
    return report


def evaluate_limits(report: Report, limits: dict[str, Limit]) -> list[Report]:
    results = []
    for key, limit in limits.items():
        value = report.get(key)
        is_met = (
            isinstance(value, (int, float))
            and (limit.min is None or value >= limit.min)
            and (limit.max is None or value <= limit.max)
        )
        results.append({"key": key, "value": value, "min": limit.min, "max": limit.max, "is_met": is_met})
    return results


def measure_scenario(arguments: argparse.Namespace) -> Report:
    scenario = read_scenario(arguments)
    available_core_count = len(os.sched_getaffinity(0))
    core_count = min(arguments.cores or available_core_count, available_core_count)
    scaling = None
    if scenario.streams:
        scenario.cores = max(scenario.cores or 0, count_spinning_threads(scenario) + UNPINNED_CORE_COUNT)
    if scenario.partitions:
        scenario.cores = max(scenario.cores or 0, count_partition_threads(scenario) + UNPINNED_CORE_COUNT)
    if count_required_cores(scenario) > core_count:
        scenario, scaling = scale_down(scenario, core_count)
    build_directory = Path(os.environ.get("FURLONG_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build/release")).resolve()
    options = RunOptions(
        binary_directory=build_directory / "bin",
        is_pinned=scaling is None and not arguments.no_pin,
        is_scaled_down=scaling is not None,
        is_verbose=arguments.verbose,
        final_state_path=arguments.final_state,
        artifact_directory=arguments.artifacts and arguments.artifacts.resolve(),
    )
    name = Path(arguments.scenario).stem
    print(f"{name}: {scenario.description}" + (f"\n{scaling}" if scaling else ""), flush=True)
    if scenario.streams:
        report = measure_streams(scenario, options)
    elif scenario.rate_search:
        report = search_max_rate(scenario, options)
    else:
        report = call_in_sandbox(run_partitions if scenario.partitions else run_scenario, scenario, options)
    if scenario.publisher_comparison and scenario.publisher_comparison.repeat_unpaced and scaling is None:
        add_unpaced_ratio(report, scenario, options)
    for result in evaluate_limits(report, scenario.requirements):
        if not result["is_met"]:
            add_violation(report, "requirement", "{key} = {value}; required min = {min}, max = {max}".format(**result))
    return {
        "report_version": 1,
        "scenario": name,
        "description": scenario.description,
        "seed": scenario.seed,
        "core_count": core_count,
        "is_pinned": options.is_pinned,
        "scaling": scaling,
        "targets": [] if scaling else evaluate_limits(report, scenario.targets),
    } | report


def main() -> int:
    arguments = parse_arguments()
    try:
        report = measure_scenario(arguments)
        print(format_summary(report, arguments.verbose))
        if arguments.report:
            arguments.report.write_text(json.dumps(report) + "\n")
        if arguments.html:
            arguments.html.write_text(format_html_report(report), encoding="utf-8")
        if arguments.histograms:
            write_percentile_files(report, arguments.histograms)
    except (ScenarioError, OSError) as error:
        print(f"run-scenario: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130
    return 1 if report["violation_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
