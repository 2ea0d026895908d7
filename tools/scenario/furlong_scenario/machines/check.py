"""Checks the output directories of all machines, copied under one directory."""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

from ..report import Report, add_violation
from ..scenario import PublisherComparison
from ..site_link import summarize_sites
from ..system import SECOND_NS, ScenarioError
from .time_table import format_time_table, list_host_times


def convert_fault(fault: dict[str, Any], readers: list[Report], wall_clock_offset_ns: int) -> Report:
    def list_readers(is_on_hosts: bool) -> list[str]:
        return [reader["name"] for reader in readers if (reader["host"] in fault["hosts"]) == is_on_hosts]

    result: Report = {"name": fault["name"]}
    for key in ("start", "end"):
        result[f"{key}_ns"] = round(fault[key] * SECOND_NS) - wall_clock_offset_ns
    if fault.get("failover"):
        return result | {"failover": "required", "failover_readers": list_readers(False)}
    return result | ({"readers": list_readers(True)} if "hosts" in fault else {})


def list_publisher_intervals(durations: list[str] | None, feeder: Report) -> list[Report]:
    if durations is None:
        return []
    try:
        keys = ("baseline_at", "faulted_at", "duration", "every")
        comparison = PublisherComparison.parse_obj(dict(zip(keys, durations)))
    except ValueError as error:
        raise ScenarioError(f"--publisher-comparison: {error}") from None
    return comparison.list_intervals(feeder["start_time_ns"], feeder["duration_ns"])


def check_run(arguments: argparse.Namespace) -> int:
    directory: Path = arguments.directory.resolve()
    feeder_paths = list(directory.rglob("feeder.json"))
    if len(feeder_paths) != 1:
        raise ScenarioError(f"expected one feeder.json under directory={directory}, found {len(feeder_paths)}")
    feeder = json.loads(feeder_paths[0].read_text())
    boots = {path.parent: json.loads(path.read_text()) for path in sorted(directory.rglob("host.json"))}
    if not boots:
        raise ScenarioError(f"expected a host.json under directory={directory}")
    readers = [
        {
            "name": f"{boot_directory.name}/{path.stem}",
            "host": boot["host"],
            "record": str(path),
            "is_killed": not boot.get("is_finished"),
            **{key: boot[key] for key in ("max_age_ns", "is_at_remote_site") if key in boot},
        }
        for boot_directory, boot in boots.items()
        for path in sorted(boot_directory.glob("*.record"))
    ]
    faults = json.loads(arguments.faults.read_text()) if arguments.faults else []
    run = {
        "feed": str((arguments.feed or feeder_paths[0].with_name("trace.feed")).resolve()),
        "feeders": [str(path) for path in feeder_paths[0].parent.glob("feeder*.record")],
        "max_age_ns": feeder["max_age_ns"],
        "clock_error_ns": max(boot["clock_error_ns"] for boot in boots.values()),
        "feed_delay_ns": max(boot["feed_delay_ns"] for boot in boots.values()),
        "readers": readers,
        "publisher_intervals": list_publisher_intervals(arguments.publisher_comparison, feeder),
        "faults": [convert_fault(fault, readers, feeder["wall_clock_offset_ns"]) for fault in faults],
    }
    run_path, report_path = directory / "run.json", directory / "report.json"
    run_path.write_text(json.dumps(run, indent=1))
    checker = [str(arguments.binary_directory / "furlong_scenario_checker"), str(run_path), f"--output={report_path}"]
    if subprocess.run(checker).returncode not in (0, 1):
        raise ScenarioError("the checker failed")

    report: Report = json.loads(report_path.read_text())
    report |= {key: run[key] for key in ("clock_error_ns", "feed_delay_ns")}
    remote_hosts = [boot["host"] for boot in boots.values() if boot.get("is_at_remote_site")]
    report |= summarize_sites(report["readers"], remote_hosts)
    for boot in boots.values():
        for crash in boot["crashes"]:
            add_violation(report, "process_crash", f"{boot['host']}: {crash}")
    for host in set(feeder["hosts"]) - {boot["host"] for boot in boots.values() if boot.get("is_finished")}:
        add_violation(report, "host_unfinished", f"host={host} did not run to the end")
    report_path.write_text(json.dumps(report))
    for key, value in report.items():
        if isinstance(value, int | float):
            print(f"{key}={value}")
    for violation in report["violations"][:20]:
        print(violation)
    faulted_hosts = {host for fault in faults for host in fault.get("hosts", [])}
    hosts = list_host_times(report, {path.name: boot for path, boot in boots.items()}, faulted_hosts)
    time_table = format_time_table(report, feeder["usage"], hosts)
    (directory / "time-table.md").write_text(time_table, encoding="utf-8")
    print(f"\n{time_table}")
    return int(report["violation_count"] > 0)
